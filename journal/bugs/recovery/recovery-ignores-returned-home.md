# A recovery discarded the records of lost homes that had returned

Status: fixed.

This file also covers `failed-recover-runs-at-next-join`.

**Found by** an independent tester of the core (a model). A lost home returned during a recovery and voted, and the final epoch discarded its records. A `recover` that had failed
between the two Paxos phases did the same at the next ring change: it gave up two healthy nodes, and 1,000 of 1,000 keys that had been saved since.

**Cause.** Nothing checked that the `LOST` members were still gone when the recovery ended, and the merge omits them.

**Fix.** `RingChanger` aborts a recovery while a `LOST` member is not `DOWN` and has a verified disk. In a forced recovery, the member must also vote.
A proposer that knows a conflicting ring does not abort. Without that, `SupersededRingTest` failed: a returning majority votes on its own ring until the recovery is final.

**Limits.** [A later fix](recovery-ends-beside-returned-records.md) replaced this condition, which missed three cases. Any home is still given up if the proposer runs 0.2.0. Paxos must still choose an accepted proposal,
so the next change follows a recovery epoch and its abort.

**Tests.** `RecoveryAbortTest.recoveryIsAbortedIfALostHomeReturns` and `acceptedProposalOfAFailedCommandGivesUpNoRunningHome` fail without the fix.

**On processes.** Both scripts passed 3 of 3 runs, as did their controls. The first had required that the recovery still runs after the return; that step was removed.
