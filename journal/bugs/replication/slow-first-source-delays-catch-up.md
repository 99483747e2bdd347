# A restarted home caught up from a slow home beside a healthy one

Status: fixed.

**Found by** an independent tester of the core (a model), on processes. With 100 ms per fdatasync on the first rack's home, a restarted node did not vote after 120 s. With that disk in the second rack, it voted after 4 s.

**Cause.** Sources were used in the order of their racks, and the next began only after 300 ms without progress. Steps of 40 to 300 ms never stall, but get only the minimum rate.

**Fix.** A pull counts its slow steps, less its fast ones. At 8, a catch-up or a copy discards that pull, and swaps its source with an unused one that votes and is not being evicted.
The state is then that of a task which began with the other order, so the conditions for completion are unchanged. A task swaps once, because its own node may be the slow one. A recovery needs every source, and never swaps.

**Failed attempt.** Counting only successive slow steps passed the script, but not the simulator test: about every fourth step arrives just before the source's commit ends, and is fast.
Pulling from both sources at once was rejected by argument: a receiver with a slow link would fetch every record twice.

**Cost.** A copy lists the versions of the discarded pull again. A catch-up still compares with the slow home at the end, at the minimum rate, which takes long if that home lags on most keys.

**Test.** `RepairRateTest.catchUpReplacesASlowFirstSource` fails without the fix. The tester's script and its control each passed 3 of 3 runs.
