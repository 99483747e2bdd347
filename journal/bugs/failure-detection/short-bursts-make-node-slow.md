# Short bursts made healthy nodes `SLOW`

Status: fixed.

**Found by** an independent tester (a model). Bursts saturated all homes for 1 s in every 15 s. A node with 68% of their CPU was `SLOW_CPU` after 35 to 60 s, and in two of five runs so was one with the full quota.

**Cause.** A co-replica counted as saturated only if senders waited for over half of a 3 s window. Its queue can also absorb most of a burst before any sender waits.

**Fix.** [Saturation is a share of the copies](../../decisions/measured-verdicts.md), not of the time, and is checked again over the whole evidence. A home also reports it whenever its own disk or event loop is at a limit.

**Tests.** `FalseVerdictTest.shortBurstsMakeNoNodeSlow`, whose first case fails without the fix, and `VerdictPhase`. The tester's script exited with 0 in its one run, in which the slower node received 90% of its copies.
