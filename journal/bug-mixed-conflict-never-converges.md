# During an upgrade, homes with two values of one sequence do not converge (open)

**Found by** an independent tester of upgrades (a model), on processes. A 0.2.0 home missed a saved value, and stored a second one of that sequence.
For about half of the keys, reads then depended on the node, and `verify` failed until the last home was upgraded.

**Cause.** The [order by receive time](bug-conflict-replaces-saved-value.md) applies at every feature level, while 0.2.0 prefers the higher value hash.
Each release rejects the other's repairs and write-backs.

**A fix that was undone.** 8237fe41 used the order of 0.2.0 below level 3. Reads then agreed and `verify` passed, but 99 of the script's 200 keys took the value that had got
`CONFLICT`, for good. That traded a wrong answer that ends with the upgrade for lost data.

**Why it is open.** No rule gives both: a 0.2.0 home never accepts the lower hash, and two such homes are a quorum that returns the higher one. Refusing their write-backs
helps only with two upgraded homes, and makes those reads fail.

**Tests.** `OpenBugsTest.homesRejectTheValueThatAnOldHomeKeeps` is expected to fail. It runs no 0.2.0 code, and compares the result with that release's order.
`ConflictRuleTest.earlierValueWinsAlsoBeforeTheFeatureLevelRises` replaces the test of the undone fix.
