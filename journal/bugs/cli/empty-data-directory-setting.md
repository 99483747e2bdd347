# An empty data-directory selected the working directory

Status: fixed.

**Found by** an independent tester of the operator's tools (a model). With `LUMEN_DATA_DIRECTORY=""` a node replaced its own disk
by a new one in its working directory.

**Cause.** `Path.of("")` is the working directory.

**Fix.** One converter refuses an empty path for every option of every command, with exit code 2.

**Test.** `ArgumentsIT.refusesAnEmptyDataDirectory`. It failed on 0beeb8a, and passes now. The tester's script and its control
each exited 0 in 3 of 3 runs.
