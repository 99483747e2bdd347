# A coordinator with a congested uplink made healthy homes SLOW

Status: fixed.

**Found by** an independent tester of the ring fixes (a model). All writes went through one of six nodes, whose uplink was limited to 4 Mbit/s. In 2 of 3 runs, two healthy nodes became `SLOW`, and
the limited one stayed `ALIVE`. The developer's 3 runs all showed it, and one evicted a healthy node. With writes through all nodes, only the limited node was `SLOW`.

**Cause,** by reading. The sender's connections get unequal shares of its uplink. A home then misses copies that its co-replicas receive, and the sender's drop reports confirm that.

**Fix.** Only the sender can tell that all its paths are delayed, and its `CHECK_PATH` probes already use them. It now marks its drop reports in that case,
and a home whose drops are mostly marked does not report `SLOW_NETWORK`. The mark is an optional last byte, which 0.2.0 ignores. `SLOW_DISK` and `SLOW_CPU` do not depend on it.

| The mark lasts for | Runs of the tester's script in which a healthy node was `SLOW` |
|---|---|
| No mark | 3 of 3 |
| One probe round, in two variants | 1 of 4, and 3 of 6. Up to five rounds in a row had a prompt answer. |
| **Five rounds** | 0 of 6 |

With the limit on one home's inbound link instead, only that home was `SLOW`: in 3 of 3 runs with the fix, and 2 of 2 without it.

**Cost.** A home's slow link [is not reported](delayed-probes-hide-slow-home.md) while most of its drops come from nodes whose other peers answer late too. The congested sender itself was `SLOW` in only 1 of the 6 runs.

**Test.** `SlowStateLoadTest.senderWithACongestedUplinkMakesNoHomeSlow` fails without the fix.

**Second fix.** If only the path from the sole sender to one home is congested, the counts and reports are the same as for a slow link of that home. So from feature level 4 on, the home ignores the mark, and
measures: after 9 s behind, it downloads a quarter of a second's copies as padding from each co-replica in turn (`InboundProbe`). If two arrive at the rate of the copies, its link is not the cause.
Requests double from 16 KiB, so a full link gets little more load. This ran only in the simulator (`SlowStateLoadTest.congestedPathFromTheOnlySenderMakesNoHomeSlow`).

`SLOW` as the time since the last complete pull was rejected by argument: repair waits 15 to 35 s after a gap, so it could not name a node within 45 s.
