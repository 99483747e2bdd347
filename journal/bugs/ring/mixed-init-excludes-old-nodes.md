# init created a ring that its 0.2.0 members could not join

Status: superseded by [version-fence](../../decisions/version-fence.md).

**Found by** an independent tester of upgrades (a model), on processes. `init` waited for a third node, which ran 0.2.0. The ring got feature
level 3, and that node exited.

**Cause.** A node without a ring first reported its level after 5 s, and `init` took a node without a report to run its own release.

**Fix.** `init` waits for every node's report. A node now has its level in its first gossip, so only a 0.2.0 node delays `init`, by about 5 s.
The later rise of the level already waited for every member.

**Tests.** `FeatureLevelTest.initializationIsRefusedWhileANodeHasReportedNoLevel`, which fails without the fix. The tester's script, with six attempts
in each run, and its control each passed 3 of 3 runs.
