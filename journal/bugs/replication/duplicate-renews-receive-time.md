# A duplicate during a join renewed the receive time

Status: fixed.

**Found by** an independent tester of the core (a model). It sent saved readings again while three nodes joined. Afterwards one node's silent
list omitted up to 33% of the keys.

**Cause.** A new home that lacked the key stamped the duplicate with its present time. The copy skipped the key, since versions and
digests omit the time.

**Fix.** A home's copy with an earlier time replaces an equal version (`Records.compareCopies`), and the copy of a ring change lists all versions to both
sources instead of comparing digests. Two homes stamped a saved reading before its acknowledgement, and two sources include one of them.
The time stays out of the digests, because homes stamp independently and would always differ.

**Cost.** A copy sends 24 bytes and the key of each record to its second source, and to both after a restart. The second source resends a
record whose time is earlier there, so a clock that is a second behind can double the traffic of a copy.

**Tests.** `RepeatedSequenceTest.duplicateDuringAJoinKeepsTheReceiveTime`, which fails on the old code. The random seeds check that no home
has a later time than all homes had when the change began. With `COPY_BY_DIGESTS`, seed 117 was the first to fail, so `MutationTest` uses a
script for it. The tester's script and its control each passed three times.
