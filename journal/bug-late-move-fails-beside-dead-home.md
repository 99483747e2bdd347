# One delete defeats a late `--moved` beside a dead home

**Open; no fix was tried. Found by** an independent tester of the storage fixes (a model), in 2 of 2 runs. The shared keys stayed unavailable. 0.2.0 is not affected.

**Cause.** The erasure on a waiting replacement commits, and a late move needs the commit number of the clean stop. `BackgroundRepair.canErase` [waits](bug-late-move-fails-after-delete.md) for a co-replica with a replacement, but not for one that is `DOWN`.

That wait has a cost too: beside an empty replacement, a copied home kept a deleted value for over 600 s in one run (`copy-beside-empty-replacement-skips-erasure`). A late move that accepts the commits of an erasure would end both bugs.
The erasure was not undone, because without it every waiting replacement keeps deleted values.

**Test.** `CopiedHomeErasureTest.erasureBesideADeadHomeDefeatsALateMove`, expected to fail.
