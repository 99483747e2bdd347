# On a slow link, a lost disk's replacement never copies the closed cut-offs

Status: open.

**Found by** an independent tester (a model). At 4 Mbit/s it received 77 MiB, and stored 3 to 6 MiB. As many bytes of live records take 60 s.

**Cause, by reading.** `CutoffReplica.tick` runs all transfers at once. After 2 s each discards the replies in transit, and asks again.

**Test.** `lumen-tests/open-bugs/slow-link-blocks-replacement.py`, expected to fail.
