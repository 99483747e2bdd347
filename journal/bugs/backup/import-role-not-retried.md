# An import did not retry its role lookup

Status: superseded by [import-of-versions](../../decisions/import-of-versions.md).

**Found by** an independent backup tester (a model). A pause of 12 s ended an import after 5 s, although `--timeout` was 60 s.

**Cause.** The lookup was made once, at the first row with a generation, and its exception bypassed the retry loop.

**Fix.** The import fetches its role before the first write, from the homes of a random partition, until the timeout. A
`LumenException` from a batch is now that batch's outcome, and is retried.

**Test.** `JavaClientIT.importRetriesItsRoleLookup`. It uses the new constructor, so only the script was seen to fail on 0beeb8a.
The tester's script and its control each exited 0 in 3 of 3 runs.
