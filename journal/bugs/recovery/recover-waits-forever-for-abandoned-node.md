# `recover` waited forever for the lease of a node with an abandoned ring

Status: fixed. No release had it.

**Found by** an independent tester (a model), on processes.

**Symptom.** Two of three nodes were cut off, chose an epoch, and reconnected during a forced recovery. The command repeated "waiting 22 s for the leases", and no partition was available.

**Cause.** The wait counted only the time for which a lost member had been `DOWN`. A member with a conflicting ring runs, but does not abort the recovery.

**Fix.** The wait also ends once the planning node has held the recovery epoch for the same delay, because an answer with a later ring renews no lease. That bounds it in every state of the lost members.
Exempting `ABANDONED_RING` was rejected by reasoning: a sample can revoke it.

**Cost.** Such a recovery lasts for the whole delay, 22 s at least. A planner that restarts or takes over counts again.

**Test.** `RingLeaseTest.recoveryEndsAlthoughItsLostMembersReconnect` fails without the fix.
