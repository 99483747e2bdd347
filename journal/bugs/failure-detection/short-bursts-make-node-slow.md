# Short bursts make healthy nodes `SLOW`

Status: open.

**Found by** an independent tester (a model). Bursts saturated all homes for 1 s in every 15 s. A node with 68% of their CPU was `SLOW_CPU` after 35 to 60 s, and in two of five runs so was one with the full quota.

**Cause, by reading.** `CopyWindow.computeBetween` counts a co-replica as saturated only for over half of a 3 s window, and [the time between bursts counts](idle-time-makes-node-slow.md).

**Test.** `OpenVerdictBugsTest.shortBurstsMakeANodeSlow`, expected to fail. The simulator showed it only with bursts of 1.7 s and 60% of the CPU.
