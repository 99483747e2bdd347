# One delete defeated a late `--moved` beside a dead home

Status: fixed.

**Found by** an independent tester of the storage fixes (a model), in 2 of 2 runs. The shared keys stayed unavailable. 0.2.0 is not affected.

**Cause.** The erasure on a waiting replacement commits, and a late move needed the commit number of the clean stop. [The first fix](late-move-fails-after-delete.md)
delayed the erasure beside a replacement, but not beside a home that is `DOWN`. That delay was a bug too: a copied home kept a deleted value for over 600 s.

**Fix.** The delay is deleted. Until its disk is verified, a copy marks each commit in its metadata (`LateMove`). It has cast no vote, and has stored only what repair could have stored.
A late move accepts marked commits. Witnesses get the commit number of the clean stop until the first unmarked commit, so they still expose a copy whose original has run since.
Any commit without the mark, also one of 0.2.0, rules the move out.

**Places checked.** Of the metadata, an unverified copy changes only the ring, the erasure state and the seals. It removed its seals, because its new disk ID is no home, and an erasure
would have made that durable. It now keeps them as its original would, and removes them when it is verified. It drops a partition only if its original has left the ring too.

**Rejected.** A flag in `identity`: clearing it needs space and a blocking write, and is not atomic with the commit.

**Cost.** One metadata key.

**Tests.** `CopiedHomeErasureTest` (beside a dead home, a copied one and an empty replacement), and `DamagedDirectoryTest.unverifiedCommitsAreNotPublishedBeforeOrAfterALateMove`.
`erasureDoesNotHideThatTheOriginalHasRunSinceTheCopy` fails if witnesses get the marked numbers, and `ResetSealTest.copyKeepsASealOnlyForALateMove` if the copy removes its seals.

**On processes.** The tester's script, that of the first fix and their controls each passed 3 of 3 runs. The script with an empty replacement and its control passed once.

**Without the fix**, run by an independent reviewer (a model): with no commit marked, five of the eight cases of `CopiedHomeErasureTest` fail, among them those beside a dead, a copied and an empty home, and so does the `DamagedDirectoryTest` case.
With the erasure delayed on every copy that can declare a move, four fail.
