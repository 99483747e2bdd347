# Damage that a start finds raises no alert

Status: fixed.

**Found by** an independent tester (a model). The node logged one warning, and copied its partitions. `lumen_log_damage_total` was 0.

**Cause.** `NodeMetrics` reads only the scrubber's count, and not `LogRecovery.getDamage`.

**Fix.** The count begins at 1 if the start found new damage, or a missing identity file. The alert's `increase` misses a counter's first sample, so it also fires for a process that is under a day old.

**Test.** `DamagedDirectoryTest.startCountsOnlyNewDamage` and `alerts-test.yml`. The script that showed it on processes passes.
