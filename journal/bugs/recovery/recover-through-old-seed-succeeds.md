# `recover` through a 0.2.0 seed exited with 0 without a recovery

Status: superseded by [version-fence](../../decisions/version-fence.md).

**Found by** two independent testers (models), in three random runs that restarted a part of a cluster of both releases.

**Cause.** After such a restart, the missing members are `SUSPECT` for 15 s. A 0.2.0 seed then [reports success](recover-reports-false-success.md), and the command trusted it.

**Fix.** After a report of success, `AdminClient` fetches the seed's topology, and continues unless each partition has two live homes.

**Cost.** A 0.2.0 seed marks `BUSY` and `SLOW` homes as it does dead ones, so the command also waits while a quorum needs one of those.

**The message.** The command printed "No partition needs recovery now." after a recovery too. It now names the members that have left the ring meanwhile, other than by a removal or an eviction.

**Tests.** `RecoverCommandTest` has a mock seed. `RingChangeIT` checks the message.

**On processes.** The testers' random seeds 45434, 360109 and 632208, which had failed, passed one run each.

**Removed in 0.4.0.** A client no longer connects to such a seed, so the second check and its mock test were deleted. The node's own check, which also requires votes, keeps `RecoveryOutcomeTest`.
