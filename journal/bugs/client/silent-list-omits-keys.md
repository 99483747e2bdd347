# The silent list omitted two kinds of key

Status: fixed.

**Found by** the simulator (seeds 195, 7385 and 8233) and by the author of [the listing](../../decisions/life-cycle.md).

**A key whose sequence got a second value: fixed.** A home that had missed the first value stored the second with a new receive time, and the higher hash
won. [Keeping the value that was received first](../replication/conflict-replaces-saved-value.md) had already removed the cause, but the checker still exempted such keys.
That exemption is deleted. `LifeCycleTest.keyWhoseSequenceGotASecondValueStaysSilent` fails with the mutation `ANY_RECEIVE_TIME`. Seeds 1 to 500 pass the stricter checker.

**A key with an unacknowledged reading: no wrong answer**, by argument. One listing home has no version of the key, and the other lists nothing.

- If the other has none either, no write of the key was ever acknowledged. A read of these homes finds no reading, and a timed-out write may never appear.
- Otherwise it holds a reading that it received within the duration, so the meter is not silent. A read of these homes returns that reading.

Such an omission writes nothing back, so a later listing of other homes may show the earlier reading until repair has run, as a read may.
Writing back would require every home to list all its recent keys, which is a full scan.
