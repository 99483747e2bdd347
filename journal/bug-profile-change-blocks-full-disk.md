# A full disk refuses overwrites after a change to the default profile

**Open; no fix was tried. Found by** an independent tester of the storage fixes (a model), in 2 of 2 runs. 0.2.0 does the same.

**Cause, by the tester's reading.** `SegmentPool.fitCommitBuffer` reduces only the commit buffer, but the cleaning reserve also grows with the minimum segment size, from 512 KiB to 8 MiB.

**Test.** `storage/profile-change-blocks-full-disk`, expected to fail.
