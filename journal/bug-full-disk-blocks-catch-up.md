# A node that has missed more than its disk holds never votes (open)

**Found by:** the developer of admission (a model); see `admission.md`, "The remaining limit".

**Symptom.** A stopped node with a volume of 32 MiB misses 32 MB of records. After its start it does not vote until it gets space.

**Cause.** A restarted node must catch up before it votes, and a catch-up must store each record.

**Why it is open.** The options were compared by argument, and none was built.

| Option | Problem |
|---|---|
| Skip what does not fit, as background repair does | The node cannot tell a record that it missed from one that it acknowledged and lost in an unwitnessed rollback. With the third home it would answer a read wrongly. |
| Remember the skipped keys, and abstain on those only | Safe, and the fix to try. Reads, writes, scans, silent listings, seals, copies and `check-stop` all need a vote for each key, where they now have one for each replica set. |

**Test.** `storage/full-disk-blocks-catch-up`, which is expected to fail. It showed the bug in 3 of 3 runs, and its control was correct in 3 of 3.
