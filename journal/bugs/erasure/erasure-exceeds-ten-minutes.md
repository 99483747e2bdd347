# The erasure of a large node took more than 10 minutes

Status: fixed.

**Found by:** an independent disk tester (a model).

**Symptom.** With the small profile and 1.7 GB of records, all three idle homes had a deleted value in their files after 610 s.

**Cause.** An erasure copied 128 KiB in each commit. Steps that fell due during a commit were merged into one, so a commit every 50 ms gave 2.6 MB/s, whatever the deadline.

**Fix.** The cleaner counts the due steps by the clock, and a commit makes up as many as fit in a quarter of the commit buffer, or in 512 KiB. Due bytes count toward
the size from which a commit is not paced, so only the disk limits the rate. Zeroing was checked: it does not wait for commits.

**Cost.** While an erasure is behind, its commits are larger: up to 8 MiB in the default profile.

**Test.** `LogEraserTest.slowCommitsMakeUpTheStepsThatFellDue` fails without the fix.

**On processes.** The script was correct in 3 of 3 runs, and so was its control. The runs took 204 to 273 s, with the loading.
