# A reset during an upgrade could erase later writes

Status: superseded by [versions](../../decisions/versions.md).

**Found by** the author of [the seal](timed-out-reset-erases-saved-writes.md) (a model), from the design. Below feature level 3, a reset or an import wrote its
marker without a seal, as 0.2.0 does.

**Fix.** Nodes and clients of this release refuse both until the level is 3, and the unsealed path is deleted. A reset can wait for the end of an
upgrade; erased readings do not return.

**Not changed.** A home still stores the marker of a 0.2.0 client or node. If only the upgraded homes refused it, more markers would stay on a
minority, which is the bug. At level 3 those senders are disconnected.

**Cost.** No resets from the upgrade of a client, or of the node that it asks, until that of the last node.

**Test.** `LifeCycleGuardTest.resetIsRefusedUntilTheClusterHasSeals`. In one rolling upgrade of three processes from 0.2.0, `lumen reset` and such an import
were refused after the first two restarts, and succeeded after the third. A key that 0.2.0 had reset was writable throughout, and `verify` found equal replicas.
