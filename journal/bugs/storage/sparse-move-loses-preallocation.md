# A sparse copy of a data directory lost its preallocation

Status: fixed.

**Found by** an independent disk tester (a model), by reading. After `cp --sparse=always`, the unwritten blocks were holes, so a commit on a full volume could fail and stop the node.

**Fix.** A start allocates every segment again, as far as the space allows, with one `posix_fallocate` each. A copy whose holes do not fit [refuses to start](sparse-copy-crash-loop.md).

**Test.** `EnvironmentIT.directoryMovesFromAFullXfsVolumeWithoutAReserve` checks the allocated size of a sparse copy. The exit itself was not reproduced.
