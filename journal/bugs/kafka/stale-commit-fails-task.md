# After a slow commit, a stop moved an offset back, and every task failed as "expired"

Status: fixed.

**Found by** an independent tester (a model), on 0.4.0. The stop moved a revoked partition's offset from 1100 to 100. Those stored records had expired, so the next start reported them as lost.

The cause, the fix, its cost and the tests are those of [stale-commit-skips-records](stale-commit-skips-records.md).
