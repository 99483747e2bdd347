# `connect` failed if its first seed was silent

Status: fixed.

**Found by** an independent client tester (a model). With the first of three seeds paused and a timeout of up to 1.5 s, every `connect` failed.
Seed 9779 of the [simulator](../../decisions/simulator.md) had shown the same design in a connected client, which missed the only reachable node.

**Cause.** `RemoteDirectory` had one connection. It left a silent node only after 1.5 to 6 s, and with a ring it drew the next address at
random, so an address could be skipped for any time.

**Fix.** Polls are hedged. While one is unanswered, the client asks a further address every 1.5 s, keeps the earlier polls open for up to 10 s,
and stays with the first node that answers. It visits every known address once in each pass. A new client asks the seeds
`timeout / (seedCount + 1)` apart, if that is sooner. A fixed short delay was not tried: each cold client would open a connection to every seed.

**Also checked.** `AdminClient` asks the seeds in turn, each with a timeout of its own. Nodes learn the ring through gossip.

**Cost.** A client that gets no answer holds about seven connections for its polls instead of one, and a new one up to one more for each seed.
A pass over silent nodes takes up to 1.5 s for each.

**The checker's change after seed 9779 stays.** A link on which every `HELLO` is held is impaired, whether or not it was tried. The directed
test below covers what that seed had shown; the seed itself was not replayed on its commit.

**Test.** All five cases of `ClientConnectTest` failed without the fix. The process test and its control passed 3 of 3 runs.
