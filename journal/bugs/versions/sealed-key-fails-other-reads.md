# A sealed key failed the reads of other keys

Status: fixed. Since [versions](../../decisions/versions.md), only release 0.3.0 starts seals.

**Suspected by** an independent core tester (a model), and reproduced in the simulator. The cause is in no release.

**Cause.** A home must not report a version that repair has stored above its seal. A read's reply had no status for one key, so the home refused the frame.
The read failed if two homes did so, which needs an interrupted reset, a write that timed out, and a repair before the homes resolve the seal.

| Rejected, by argument | Why |
|---|---|
| Splitting the frame with `TOO_LARGE` | One such reply ends the round, so one blocked home would disturb reads that the other two now answer. |
| Holding the frame until the seal ends | One blocked home would delay those reads, and the frame would need a memory quota. |

**Fix.** A vote lists the keys on which its home abstains, and `ReadRound` counts a quorum for each key. The router retries only the keys without one. A home still refuses a frame
of only blocked keys, so that retry waits for the third home. Forwarded and relayed replies already had a status for each key.

**Cost.** Three bytes for each blocked key. A page of a scan that includes the key still fails as a whole, as it does for any key without a quorum.

**Test.** `ResetSealTest.blockedKeyFailsNoReadOfAnotherKey` replaces the expected failure, with one to three blocked homes. It was not run on processes.
