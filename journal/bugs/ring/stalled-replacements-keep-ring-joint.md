# Two stalled replacements kept the ring joint

Status: fixed.

**Found by:** the simulator, with seed 5188 at commit 19dbbe2.

**Symptom.** With all nodes at their memory limit, the ring was joint for four of five minutes.

**Cause.** A replay showed that both changes replaced lost disks, and that their copies stalled in turn. A replacement was exempt from the stable period after
a stall, so one began 0.1 s after the other's abort, and ahead of every other change. In the one stable minute the trace has no request, so the service check
failed earlier, on a node that did not vote. It does not name that node; the proposers logged a change that waited for the stable period.

**Fix.** Only a replacement that has not stalled before is exempt. Any other waits until 70 s after the latest stall, which is 10 s longer than other changes wait.

**Cost.** The retry of a replacement can be 70 s later, and can then find another change in progress.

**Test.** `StalledChangeTest.replacementsThatStallInTurnDoNotStarveJoiner` fails without the fix. The seed itself takes another course on later commits.
