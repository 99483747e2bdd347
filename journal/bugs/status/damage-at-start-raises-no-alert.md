# Damage that a start finds raises no alert

Status: open.

**Found by** an independent tester (a model). The node logged one warning, and copied its partitions. `lumen_log_damage_total` was 0.

**Cause, by reading.** `NodeMetrics` reads only the scrubber's count, and not `LogRecovery.getDamage`.

**Test.** `lumen-tests/open-bugs/damage-at-start-raises-no-alert.py`, expected to fail.
