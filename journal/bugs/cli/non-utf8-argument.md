# An argument that is not UTF-8 named another key

Status: fixed.

**Found by** an independent backup tester (a model). Two Latin-1 keys were stored as one, and `delete` reported `SAVED` and
deleted nothing.

**Cause.** The JVM decodes each invalid byte as U+FFFD.

**Fix.** If an argument has U+FFFD, `main` checks the raw command line, and exits 2 if that is not UTF-8. Refusing the character
itself would have left no way to delete the keys that this bug created.

**Test.** `ArgumentsIT.refusesAnArgumentThatIsNotUtf8ButNotTheReplacementCharacter`. It failed on 0beeb8a, and passes now. The
tester's script and its control each exited 0 in 3 of 3 runs.
