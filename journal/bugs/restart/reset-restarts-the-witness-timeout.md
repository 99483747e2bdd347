# A connection reset restarts the timeout for a missing witness

Status: fixed.

**Found by** seed 130492 at 0f35e788 (`AVAILABILITY`). A joining node restarted while one of its witnesses had lost its disk. Its connections were reset 1.98 s later, and were back after 40 ms.
One tick fell into that gap, so the node began its 2 s wait again. An old home was then killed, the joint quorum needed the new one, and writes got `UNAVAILABLE` 3.4 s after the restart. Nothing was lost.

**Cause.** `StartupCheck.pollWitnesses` cleared every witness's timer when no home is connected, because the node may be cut off, and must not then give up a witness that knows of a rollback.
A temporary log showed the timer at 1,998 ms, and then at 0.

**Fix.** Each witness has a sum of the time for which it was silent while a home was connected. A gap suspends that sum.

Many short connections could exhaust it although the witness is reachable in each. That does not endanger records: the catch-up waits for a live co-replica whatever this timeout has decided,
and a witness that gossip shows a rolled-back run connects by itself.

**Test.** `UnreachableWitnessTest.connectionResetsOnlySuspendTheWitnessTimeout` fails without the fix. It allows 2.3 to 3.3 s for 2 s and a gap of 0.5 s; the expected-to-fail test had allowed 2.5 s, which a suspended timeout misses. The seed was not run again, because later commits have changed its execution.

**A regression of the first version**, which two developers (models) found with seeds 700016 and 570103: the checks of a copy poll other witnesses through the same method. Each caller discarded the other's sums, so a restarted receiver never voted.
They also shared one time of the last poll, so by reading one could take the other's elapsed time. Each witness now has its own; no test shows that hazard.
