# A rolled-back node voted past a witness behind a broken link

Status: fixed.

**Found by:** an independent tester of request histories (a model).

**Symptom.** A node started from an old copy of its directory while only its link to the up-to-date home was broken. It formed a quorum with a stale
third home, and reads returned sequence 1 instead of 50.

**Cause.** The catch-up skipped a source after 2 s without progress, which took silence for consent.

**Fix.** A source that gossip shows as verified and not `DOWN` is skipped only after 2 s on an established link, whose handshake exposes a rollback. No
unreachable source is skipped until gossip has shown one of the homes for 2 s. A handshake needs no vote, so two nodes wait for each other only while their link is broken.

Waiting only for voting homes would still skip a witness that is itself catching up. An unverified home was skipped at first, which
[still allowed stale reads](rolled-back-node-passes-restarted-witness.md).

Wrong guess: that an established link suffices. When the link healed, the pull had already been stalled for a minute, and was skipped before
its first request. The simulator's check of P9 caught that.

**Cost.** Behind a broken link a restarted node does not vote, and if both ends restart, their partitions are unavailable until the link is repaired or one of them is stopped. A restart beside a frozen co-replica leaves their partitions unavailable until the verdict, for up to 30 s.

**What remains.** If every witness is down, a rollback looks like an intact disk whose co-replica is dead, and P2 requires progress then.

**Tests.** `UnreachableWitnessTest`.

**On processes.** The tester's script and its control exited with 0 in 3 of 3 runs each.
