# A rolled-back node voted past a witness behind a broken link

**Found by:** an independent tester of request histories (a model).

**Symptom.** A node started from an old copy of its directory while only its link to the up-to-date home was broken. It formed a quorum with a stale
third home, and reads returned sequence 1 instead of 50.

**Cause.** The catch-up skipped a source after 2 s without progress, which took silence for consent.

**Fix.** A source that gossip shows as voting and not `DOWN` is skipped only after 2 s on an established link, whose handshake exposes a rollback. No
unreachable source is skipped until gossip has shown one of the homes for 2 s. A voting node waits for nobody, so there is no deadlock.

Wrong guess: that an established link suffices. When the link healed, the pull had already been stalled for a minute, and was skipped before
its first request. The simulator's check of P9 caught that.

**Cost.** Behind a broken link a restarted node does not vote. A restart beside a frozen co-replica leaves their partitions unavailable until the verdict, for up to 30 s.

**What remains.** If every witness is down or restarting, a rollback looks like an intact disk whose co-replica is dead, and P2 requires progress then.

**Tests.** `UnreachableWitnessTest`.
