# A switch that was given twice was off

Status: fixed.

**Found by** an independent tester of the operator's tools (a model). `--moved` with `LUMEN_MOVED=true` gave a new disk ID, and
`--plaintext` with the same setting in the file required TLS.

**Cause.** picocli sets a switch to the opposite of its default, which here comes from the environment or the file.

**Fix.** Both switches that have such a default always mean true.

**Test.** `ArgumentsIT.switchThatIsAlsoInTheFileIsOn`. It failed on 0beeb8a, and passes now. The tester's script and its control
each exited 0 in 3 of 3 runs.
