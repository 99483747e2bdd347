# Two seeds fail P9 after a catch-up on a full disk

Status: open.

**Found by** seeds 21027 and 21222, the two failures of seeds 20001 to 22000 on 258f264f.

**Symptom.** A restarted node votes without one key that was acknowledged before its start.

**Evidence.** In both, that node had `RECOVERY_RESERVE_FULL` during its catch-up, which may then omit records that the other homes hold. It first voted only after the next ring change.
`ReplicaChecker` allows an omission only if the disk is still full at the first vote, and it no longer was. As an experiment, the checker allowed every omission, and still
required the record on the other homes: both seeds then passed every invariant. So no loss or wrong answer was seen.

**Likely cause.** The checker samples the full disk too late. That is not proved, and the checker is unchanged.

**Next.** Record an omission when the catch-up confirms it, and have that change reviewed. Otherwise let a node that has space again fetch its omissions before it votes.
