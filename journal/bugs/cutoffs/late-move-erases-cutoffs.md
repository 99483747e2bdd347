# The documented repair of moved directories erased their cut-offs

Status: fixed.

Found by an independent tester (a model). Two homes were moved and started without `--moved`, and then with it. Their live records returned, but an open cut-off failed.

**Cause.** `LocalCutoffs.adoptRing` dropped all spaces as soon as the disk ID was no member, although the move could still be declared.

**Fix.** While `--moved` would restore a member's disk ID, the copy keeps its spaces and their write hook, serves nothing from them, and drops only those that the ring drops. It drops all once it joins under its new ID, because its answers may be rolled back.

**Tests.** `CutoffMoveTest`. The report's script exits with 0.

**Cost.** A copy that cannot join keeps that memory.

**Still open.** `recover` does not merge the closed cut-offs of directories with new disk IDs. That loses one if none of a partition's three homes keeps its ID (`CutoffMoveTest.recoveryLosesTheClosedCutoffOfAnIntactCopy`).
A final result cannot be rolled back, so the successor of a member's disk could keep it, unless its log is damaged.
