# A node with a very slow link became SLOW late, or never

Status: fixed.

**Found by** a developer (a model), in the control of [another bug](short-stalls-hide-slow-node.md). A home's link carried an eighth of its copies. In three runs it was
`SLOW` after 62 s, after 64 s, and not within 150 s. The build before 6927cc6 took 29 s in a tester's one run.

**Cause.** Since [the fix for one broken link](one-broken-link-evicts-node.md), a responsive node is `SLOW` only if senders report dropped copies. A build that logged each
window showed reports in as few as 2 of 17 windows. The sender's connection kept timing out, while copies still arrived and the probes of other peers were answered.

**Fix.** A path is congested if the peer's requests arrive while a probe is overdue, which a broken link does not do. For the next five probe rounds, the absence of reports is no evidence.

**Rejected by reasoning.** Accepting one late report for all earlier windows would also accept that of a broken link that reconnects now and then.

**Limit.** Only co-replicas and observed nodes are probed, so a congested connection from another sender still needs reports, or a round in which no probe is answered.

**Test.** `SlowStateLoadTest.homeIsSlowIfItsLinkDeliversCopiesButNoReports` fails without the fix.

**On processes.** The script that had shown the bug and its control each passed 3 of 3 runs.
