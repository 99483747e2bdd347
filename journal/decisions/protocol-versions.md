# Protocol versions and the feature level

Status: current. [version-fence](version-fence.md) extends it.

Problem: 0.1.0 closed a connection of another version without a word on either side, and nothing told a
node when all others could read a new feature. Every upgrade would have needed a full stop.

- **The handshake only grows.** Putting 2 into the old version field was the obvious choice, but a 0.1.0
  node then closes silently, and a user who upgrades the client jar first sees only a closed connection.
  0.1.0 ignores trailing bytes, so the versions follow its last field. It then answers, and the new side
  can name both versions. In the other direction 0.1.0 prints the text of a refusal, so it gets one.
- **Gossip got a magic number.** The first draft answered every datagram of an unknown version, so that
  its sender could log the mismatch too. The test that sends random bytes showed that a node then replies
  to anything.
- **A level is recorded when all members support it**, not when the new release first starts. Recording at
  the start is one gossip field less, but the first upgraded node could never go back, and that is the node
  on which an operator tries a release.
- **The rise counts as a change of every partition.** Checking the level in the handshake stops a lower
  release. It does not stop a capable replica that has not yet adopted the new ring from voting on a
  request that uses a new feature. The epoch fence already does that, at the price of one retry of the
  requests in flight.
- **0.2.0 has level 1, like 0.1.0.** Its formats need no gate, because protocol 2 already keeps 0.1.0 out.
  So only the simulator, which gives nodes other levels, exercises the rise (`FeatureLevelTest`).
