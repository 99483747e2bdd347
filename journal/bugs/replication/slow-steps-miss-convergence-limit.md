# Repair of large overwrites took over 10 minutes on a long round trip

Status: fixed.

**Found by** an independent tester (a model). A home missed one overwrite of 60,000 values of 4,000 bytes. With a round trip of 80 ms, 13% were stale after 607 s.

**Cause.** Each step exceeded the target latency, so repair ran at its minimum rate: all records in 8 minutes. The window allowed exactly that, but a step fills only 80% of it. A margin for that existed only for bytes that the node did not store yet.

**Fix.** The window allows that rate in partial steps, for all bytes. The margin for new bytes is deleted.

**Tried, and failed.**

| Change | Result |
|---|---|
| Not counting the link's minimum round trip as load, with a window that is a quarter larger for every minimum rate | It converged within 180 s in the simulator, but `RecoveryLatencyTest` failed for a restart on a link at 75%. |
| The same with a higher minimum rate instead of the larger window | That test failed again, and `BackgroundBudgetTest` did too. So the round trip is the likely cause; it is first measured by a connection's handshake, which may queue. |

**What remains.** A long round trip still counts as load, so such a repair takes about 8 minutes where the link would allow less than one.

**Test.** `RepairRateTest.missedOverwritesConvergeOnALongRoundTrip`; without the fix, 755 of 12,000 records are stale after 540 s.
