# During an upgrade, homes with two values of one sequence do not converge

Status: superseded by [majority-value](../../decisions/majority-value.md). What was open needed release 0.2.0, which [version-fence](../../decisions/version-fence.md) keeps out.

**Found by** an independent tester of upgrades (a model), on processes. A 0.2.0 home missed a saved value, and stored a second one of that sequence.
For about half of the keys, reads then depended on the node, and `verify` failed until the last home was upgraded.

**Cause.** The [order by receive time](conflict-replaces-saved-value.md) applies at every feature level, while 0.2.0 prefers the higher value hash.
Each release rejects the other's repairs and write-backs.

**A fix that was undone.** 8237fe41 used the order of 0.2.0 below level 3. Reads then agreed and `verify` passed, but 99 of the script's 200 keys took the value that had got
`CONFLICT`, for good. That traded a wrong answer that ends with the upgrade for lost data.

**Fix for two upgraded homes.** A coordinator counted a rejected write-back as a vote, and so returned a value that only one home held. Below level 3, an old home that keeps
its own value now lists the record as refused (`ReplicaWriter.markRejectedValues`). A new home of a ring change still votes, because the old homes' value must win there.

With a real 0.2.0 node, in one run each, 99 of 200 keys read the rejected value through it before, and none does now. Those 99 reads fail at their deadline instead, as does a batch with one of them.
Other keys and the upgraded nodes answered at once, and after the last upgrade all nodes returned the saved values.

**No fix exists for two 0.2.0 homes.** They repair each other to the higher hash, and they are a quorum: a read through one of them runs no code of this release.
An upgraded home could change their value only by sending one that 0.2.0 ranks higher, and each such record breaks another promise:

| The saved value with | Effect |
|---|---|
| A higher sequence | Reads return a sequence that nobody wrote, and the meter's next reading gets `CONFLICT`. |
| A higher generation | That is a reset without a seal, which [erases later writes](../versions/unsealed-reset-during-upgrade.md). |
| A higher, false value hash | A retry of the saved write gets `CONFLICT`. |

For the same reason, a single 0.2.0 home converges only when it is upgraded, or with the key's next reading.

**Tests.** `OpenBugsTest.homesRejectTheValueThatAnOldHomeKeeps` is expected to fail. It runs no 0.2.0 code, and compares the result with that release's order.
`ConflictRuleTest.earlierValueWinsAlsoBeforeTheFeatureLevelRises` replaces the test of the undone fix. `ConflictRuleTest.homeVotesOnlyForAWriteBackThatItStores` covers the refusal.
