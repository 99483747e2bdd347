# `DBSIZE` was a third too low while all homes were full

Status: fixed; [a count at a quorum](../history/dbsize-omits-saved-keys.md) has replaced this fix.

**Found by** an independent tester (a model). With limits of 16, 24 and 24 MB, `DBSIZE` returned 14,220 for 21,407 saved keys.

**Cause.** Without a healthy home, the first voting one counted. It had filled first.

**Fix.** No full home is known to hold every key, so the highest count would be only a closer guess. `DBSIZE` is now an error while all homes of a partition are full.
The status page's total is still that home's.
