# A node with a very slow link becomes SLOW late, or never (open)

**Found by** a developer (a model), in the control of [another bug](bug-short-stalls-hide-slow-node.md). A home's link carried an eighth of its copies. In three runs it was
`SLOW` after 62 s, after 64 s, and not within 150 s. In the last, it and its sender reported `PEER_UNREACHABLE`. The build before 6927cc6 took 29 s in a tester's one run.

**Suspected cause,** not traced. Since [the fix for one broken link](bug-one-broken-link-evicts-node.md), a responsive node is `SLOW` only if senders report dropped copies.
A link that is so congested that its connection times out looks like a broken one.

That fix stays, because evicting a healthy node is worse than a late eviction with a problem report.

**Test.** `ring/slow-link-is-not-slow` is expected to fail, as a race.
