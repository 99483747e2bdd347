# `DBSIZE` answered without a quorum

Status: fixed; [a count at a quorum](../history/dbsize-omits-saved-keys.md) has replaced this fix.

**Found by** an independent gateway tester (a model). A node that was cut off answered 1,000 while the cluster had 3,000 keys.

**Cause.** `ClusterMonitor.countKeys` checked that each partition was counted once, which a lone home does.

**Fix.** It also requires that the same survey shows a quorum for every partition, and otherwise fails with `UNAVAILABLE`.

One home counts each partition, so the count still omits writes that this home has missed, until repair. An exact count would need a
scan. The manual now says so. The totals of the status stand beside its count of unavailable partitions, and are unchanged.

**Test.** `KeyCountTest` fails on the old code. The bug's script and its control passed three times each.

**Cost.** `DBSIZE` fails while any partition is unavailable.
