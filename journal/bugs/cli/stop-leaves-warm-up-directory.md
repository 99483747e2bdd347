# A stop during the warm-up left its directory for good

Status: fixed.

**Found by** an independent tester (a model). After SIGTERM, `warm-up.tmp` kept 137 MB if the next start skipped the warm-up.

**Cause.** Only a warm-up deleted it.

**Fix.** Every start does.

**Test.** `WarmUpIT.onlyANewNodeWarmsUpAndKeepsNothingOfIt`, whose restart now finds such a directory.
