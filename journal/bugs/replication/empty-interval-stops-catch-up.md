# An empty interval stopped a catch-up

Status: fixed.

**Found by** the power cut of [the national fleet](../../measurements/release-0.4.0-fleets.md). One of 60 nodes stayed at 99% of its catch-up for over 3 minutes, also without load, until the run ended. It and one source
reported `PEER_UNREACHABLE`, and the source's last failure was `Invalid interval`, with equal bounds at the start of a partition. No answer was wrong, and the replica set served with two homes.

**Cause.** An interval of fewer than 8 partitions has empty children, whose digests are always equal. But a source omits the digests that exceed one request's read limit, and an omitted digest counts as differing.
So the descent queued an empty leaf. The source closed the connection at that request, and the pull repeated it for ever. The cause was inferred from the message and the code; the request was not captured.

The limit is reached only in tables of millions of records just after splits, as after a replay, so no seed or test had an omitted digest.

**Fix.** The descent skips empty children.

**Test.** `OmittedDigestsTest` omits every digest. The node never votes without the fix. The random seeds still omit none.
