# `recover` gave up a home that was live when the command began

Status: fixed.

**Found by** the developer (a model) who fixed [the rebooting survivor](recover-gives-up-rebooting-survivor.md), by reading.

**Cause.** That fix compared epochs. While the command waited, such as for a verdict or a replacement, the last intact home could become `DOWN` in the same epoch.

**Fix.** The command asks its seed which members are live, and names them in every request. A node refuses to give up one of them, unless another disk has taken its place.
The topology's usual flag would not do, because it also marks a restarted home that cannot vote.

**Cost.** The command must be repeated if a lost home was still `ALIVE` or `BUSY` at its start.

**Test.** `RecoveryAbortTest.commandDoesNotGiveUpAHomeThatWasLiveAtItsStart` fails without the fix.

**On processes.** A script that stops the last home while the command waits for a replacement lost the keys in 1 of 1 runs. With the fix it passed 3 of 3, and its control 1 of 1.
