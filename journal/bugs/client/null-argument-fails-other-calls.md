# A null argument failed all callers of a client

Status: fixed.

**Found by** an independent client tester (a model). `locate(null)` and `scan(0, null, 10)` ended every open call as `TIMEOUT`.

**Cause.** The arguments were first used on the I/O thread, where an exception stops the worker.

**Fix.** Both are checked on the caller's thread, and `locate` copies its key.

**Places checked.** Every public method of `LumenClient`. The others encode or copy their arguments before they submit.

**Test.** `JavaClientIT.nullArgumentFailsOnlyItsOwnCall`. It failed on 0beeb8a, and passes now. The tester's script and its
control each exited 0 in 3 of 3 runs.
