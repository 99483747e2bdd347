# `verify` listed equal readings with a writer's time as different

Status: fixed.

**Found by** an independent tester (a model): 156 to 191 of 105,000 keys in 5 of 5 runs under load, and none without times or without load.

**Cause.** It compared the bytes of version entries without the time field. A timed reading also has each home's arrival in its trailer. Digests ignore that, so only keys that were listed beside a write in flight showed it.

**Fix.** It compares the fields that digests cover, with `Records.compareVersions`.

**Test.** `ReplicaSetComparisonTest.ignoresTheArrivalOfAReadingWithAWritersTime`.
