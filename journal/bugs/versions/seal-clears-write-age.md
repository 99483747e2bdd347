# A write that met a seal lost its age, and undid the reset

Status: superseded by [versions](../../decisions/versions.md).

**Found by** two independent testers, of the core and of the connectors (models). A partitioned gateway held the old meter's 9001 for over 1 s, and the partition healed during the resets.
Up to 6 of 600 keys then had `1:9001`. The cause is in no release.

**Cause.** A sealed home answers with a generation mismatch, and `Restamper` writes the record again. Each rewrite had its own start as its arrival time.

**Fix.** A rewrite copies the arrival time of the attempt before it. The Java client, RESP and HTTP share this code, and `RestampQueue` already copied it.

**Test.** `ResetSealTest.writeThatMeetsASealKeepsItsArrivalTime` fails without the fix. The core tester's script and its control passed 3 of 3 runs each.
