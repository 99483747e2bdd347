# Commands exited 0 with incomplete output

Status: fixed.

**Found by** an independent backup tester (a model). `silent` wrote 468 of 5,000 keys to a full volume, and exited 0.

**Cause.** `PrintWriter` and `System.out` swallow `IOException`.

**Fix.** `LumenCommand.main` checks the stream after every command, and exits 1 with a message. A closed pipe counts too.

**Places checked.** Every command prints through that stream, except `export`, which already reported the failure.

**Test.** `ArgumentsIT.failsIfItsOutputCannotBeWritten`. It failed on 0beeb8a, and passes now. The tester's script and its control
each exited 0 in 3 of 3 runs.
