# During an upgrade, homes with two values of one sequence did not converge

**Found by** an independent tester of upgrades (a model), on processes. A 0.2.0 home missed a saved value, and stored a second one of that sequence.
For about half of the keys, reads then depended on the node, and `verify` failed until the last home was upgraded.

**Cause.** The [order by receive time](bug-conflict-replaces-saved-value.md) applied at every feature level, while 0.2.0 prefers the higher value hash.
Each release rejected the other's repairs and write-backs.

**Fix.** `ConflictRule.forFeatureLevel`: below level 3, the store, admission, fetch replies and reads use the order of 0.2.0.

**Cost.** Until the level rises, a value that got `CONFLICT` can replace a saved one that a home lacked, as under 0.2.0: 99 of the script's 200 keys. Without this fix,
an upgraded home kept the saved value, which won after the upgrade. No rule gives both: a 0.2.0 home never accepts the lower hash, and two such homes
are a quorum that returns the higher one. Refusing their write-backs helps only with two upgraded homes, and makes those reads fail.

**Tests.** `ConflictRuleTest.higherValueHashWinsUntilTheFeatureLevelRises`, for repair and for a read, fails without the fix. The tester's script
required the saved value from the 0.2.0 node too, which it cannot return. It was changed to require equal reads through all nodes and a successful `verify`,
and in the control, with all nodes upgraded, the saved values as well. Each then passed 3 of 3 runs.
