# After a retried write, silent counts varied, and meters returned without a reading

Status: fixed for listings, counts and events.

**Found by** an independent tester (a model). A write timed out on one home, and its retry reached the others 45 s later. Counts then went 18, 49, 1, 45, and streams sent `returned` with an unchanged version.

**Cause.** The earliest receive time of a quorum counts, but only one home had it. Digests omit times, so repair never spread it. `SilenceEvents` compared only times.

**Fix.** A listing reads the keys on which its homes differ. Those keys now have a flag (`ValueLimits.setTimeFlag`), with which the read writes the earliest time back before it returns it. Every later quorum then includes a home that lists the key.
`returned` also needs another version than the silent one, because a lost disk or a node's clock can still make an unchanged key look recent.

The flag needs no feature level: a node of 0.4.0 takes it for a value limit above the maximum, and reads as before.

**Not done.** Ordinary reads, exports and the feed still return the earliest time of the homes that answer. Homes often differ by one second, and always if a clock is wrong, so a write-back there would slow down reads with no fault.

**Cost.** One write-back for each such key, once.

**Tests.** `LifeCycleTest.keyThatWasListedAsSilentStaysSilentAtEveryQuorum` and `OutageTest.unchangedVersionIsNoReturn`.
