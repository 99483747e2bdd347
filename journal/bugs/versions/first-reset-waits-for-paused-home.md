# A reset timed out with one home paused

Status: superseded by [versions](../../decisions/versions.md).

**Found by** a developer (a model), whose test of [a cancelled reset](cancelled-reset-reports-success.md) timed out. On three new processes with one paused,
`lumen reset` then failed with `TIMEOUT` in one run. No release is affected.

**Cause.** A proposer asks only the homes whose link is established. A node that has coordinated nothing has not opened the link to itself, so it asked
the other two, waited for the paused one, and refused further requests for the key. The next home did the same.

**Fix.** A round that omitted a home checks its link every 250 ms, and fails the attempt once that is established. The next attempt asks that home.

**Cost.** Such a round is also repeated once if it is merely slow.

**Test.** `ResetSealTest.firstResetOfTwoHomesDoesNotWaitForThePausedThird`, which fails with the mutation `SEAL_ROUND_OMITS_HOMES`. The case on processes and its
control passed 3 of 3 runs each.
