# A catch-up with slow steps took more than 10 minutes

Status: fixed.

**Found by** an independent tester of the core (a model), on processes. A home missed 100 MB of new keys, and restarted. With 50 ms per fdatasync and 10 writes per second,
it had 89 of 200 sampled keys 600 s after the partition healed. The same tester saw repair under one hash tag reach that limit.

**Cause.** The minimum rate followed from the bytes that the node already had. Only repair [extrapolated the missed bytes](repair-exceeds-ten-minutes.md), and it assumed that they are spread over all partitions.

**Fix.** The extrapolation is deleted. A pull that finds missed writes asks its source for the size of the replica set with `GET_USAGE`, which 0.2.0 answers too.
Repair handles its sets in turn, and scales that size to all of its partitions. Catch-ups and copies run concurrently, and use the largest set's size.

**Failed attempt.** At exactly that size in 8 minutes, the catch-up ended at the sample of 511 to 513 s, and 150 MB under one hash tag at that of 602 s. Steps achieve less than their nominal rate,
probably because nothing compensates for one that is slower than its predecessor. So the bytes that the node lacks count a quarter more.

**Cost.** A nearly empty node takes from the start up to 1.25 times the rate that it used to reach at the end. The size is capped by its memory limit. No format changes.

**Limits**, by reading. `GET_USAGE` multiplies by the source's average record size, so a catch-up underestimates a set whose records are much larger than those of the source's other sets.
A source that is catching up gives no size, but then the catch-up runs at full speed.

**Tests.** The cases of `RepairRateTest.homeConvergesInTime` with a restart and with hash tags fail without the fix.

**On processes.** The tester's script converged at the sample of 451 s in 3 of 3 runs. Its control passed 3 of 3, before the margin was added. With 150 MB under one hash tag, repair had all 200 sampled keys
after 481 s, and 60 without the fix (one run each).
