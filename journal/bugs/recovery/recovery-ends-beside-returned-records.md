# A recovery became final although a running node held records that it had not merged

Status: fixed.

**Found by** the developer (a model) of [the first fix](recovery-ignores-returned-home.md): a home that returned seconds before the final epoch. An independent tester of that fix (a model) found
two more cases: a home that returned on a copy of its directory, and, in a forced recovery, one that could not vote because both other homes were lost. Saved keys were absent afterwards.

**Cause.** Only a `LOST` member that was verified, or that voted, aborted the recovery. Nothing delayed the final epoch until then.

**Fix.** The proposer asks each live `LOST` member and each node outside the ring for its records (`RecordSurvey`), and proposes no final epoch until all have answered in the recovery's epoch.
The answer of a `LOST` member, or of another node with records, aborts the recovery. A machine with a conflicting ring is not awaited, and no longer prevents an abort for another home.

**Cost.** Such a node delays the recovery while it sends heartbeats but accepts no connection. The command names it.

**Limit.** A home that gossip shows only after the final epoch was proposed counts as one that returns after the recovery: it exits and keeps its files.

**Tests.** `RecoveryAbortTest.homeThatReturnsJustBeforeTheFinalEpochKeepsItsRecords` and `forcedRecoveryKeepsAReturnedHomeThatCannotVote` fail without the fix.

**On processes.** The tester's three scripts passed 8 of 8 runs, and their controls 3 of 3.
