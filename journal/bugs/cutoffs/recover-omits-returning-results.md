# `recover` ignored the closed cut-offs of three kinds of directory

Status: open in part; see the last paragraph.

**Found by** the developer (a model) who fixed [damaged logs](recover-discards-closed-cutoffs.md), by reading. The simulator reproduces all three.

**Symptom.** The directory had the last copy of a closed cut-off. `recover` merged its live records, and the cut-off failed.

| Directory | Cause | Fix |
|---|---|---|
| It has lost its identity file. | It kept results only if a former disk ID of its own was a member. | Any directory outside the ring keeps the results that match their digests, unless it was removed. It drops them with its last live record, which needs the answers of their homes. |
| It was evicted. | The same. And it joins with other partitions than it had, while only homes were sources. | In a recovery epoch, a member keeps all its final results, and each new home also asks the joining nodes. |
| One damaged commit had its cut-off metadata. | That commit has the digests, the state and the ring that closed the cut-off. | All metadata of a commit with cut-off state is repeated in the next commit. That starts no commit. |

**Wrong guess.** Repeating only the cut-off's keys was not enough: the directory then had the ring before the closing, and the forced epoch failed the cut-off.

**Cost.** An evicted node keeps its results for 3 more minutes. A commit after a change of cut-offs is a few KiB larger.

**Tests.** `CutoffDamageTest.recoveryKeepsTheResultOfADirectoryWithoutItsIdentityFile`, `recoveryKeepsTheResultIfOneCommitWithItsDigestsIsDamaged` and `CutoffRecoveryTest.evictedDirectoryContributesItsClosedCutoff` fail without the fixes.

**What remains.** If every commit with that metadata is damaged, nothing shows which partitions are whole: a result without a key looks like one whose record was in a damaged commit. Serving it would bill wrongly, so the cut-off fails.
There is only one such commit if the node stopped before the next. `CutoffDamageTest.recoveryLosesTheResultIfEveryCommitWithItsDigestsIsDamaged` shows it.
