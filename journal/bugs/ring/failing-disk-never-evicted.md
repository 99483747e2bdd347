# A node whose log writes fail was never evicted

Status: fixed.

**Found by:** an independent tester of disk faults (a model).

**Symptom.** Writes to the current segment failed with EIO. The node exited 207 times in 510 s, and was never `DOWN` for more than 3.1 s.

**Cause, fix and test.** Those of [the crash loop](crash-loop-prevents-eviction.md).

**On processes.** The tester's script and its control exited with 0, three times each.
