# Two seeds fail P9 after a catch-up on a full disk

Status: fixed.

**Found by** seeds 21027 and 21222, the two failures of seeds 20001 to 22000 on 258f264f.

**Symptom.** A restarted node votes without one key that was acknowledged before its start.

**Evidence.** In both, that node had `RECOVERY_RESERVE_FULL` during its catch-up, which may then omit records that the other homes hold. It first voted only after the next ring change.
`ReplicaChecker` allows an omission only if the disk is still full at the first vote, and it no longer was. As an experiment, the checker allowed every omission, and still
required the record on the other homes: both seeds then passed every invariant. So no loss or wrong answer was seen.

**Cause.** The checker sampled the full disk too late. A temporary log line in `RefusedRecords` showed that the catch-up had omitted exactly the two missing keys
(`new-50-2633470` at 85.76 s, `new-42-2321909` at 82.88 s), each after the third home had confirmed it. `docs/guarantees.md` permits that.

**Fix.** The checker notes the omissions that a run may make in every task in which its disk is full and the set is not caught up. It still requires each on both other homes.
Making the node fetch them before it votes was rejected: space can return one task after the vote just as well, so no promise would change.
