# The documented repair of moved directories erased their cut-offs

Status: fixed.

Found by an independent tester (a model). Two homes were moved and started without `--moved`, and then with it. Their live records returned, but an open cut-off failed.

**Cause.** `LocalCutoffs.adoptRing` dropped all spaces as soon as the disk ID was no member, although the move could still be declared.

**Fix.** While `--moved` would restore a member's disk ID, the copy keeps its spaces and their write hook, serves nothing from them, and drops only those that the ring drops. It drops the open ones once it joins under its new ID, because its answers may be rolled back.

**Tests.** `CutoffMoveTest`. The report's script exits with 0.

**Cost.** A copy that cannot join keeps that memory.

The same drop [lost closed cut-offs in a recovery](recover-discards-closed-cutoffs.md).
