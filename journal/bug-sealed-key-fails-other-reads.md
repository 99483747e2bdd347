# A sealed key fails the reads of other keys

**Open. Suspected by** an independent core tester (a model), and reproduced in the simulator: `ResetSealTest.blockedKeyFailsTheReadOfAnotherKey`.

**Cause.** A home must not report a version that repair has stored above its seal. A read's reply has no status for one key, so the home refuses the frame.
The read fails if two homes do so, which needs an interrupted reset, a write that timed out, and a repair before the homes resolve the seal.

| Rejected, by argument | Why |
|---|---|
| Splitting the frame with `TOO_LARGE` | One such reply ends the round, so one blocked home would disturb reads that the other two now answer. |
| Holding the frame until the seal ends | One blocked home would delay those reads, and the frame would need a memory quota. |

A fix needs a status for each key in the replies of direct, forwarded and relayed reads.
