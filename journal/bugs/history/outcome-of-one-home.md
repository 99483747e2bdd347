# `STALE_GENERATION` and `SUPERSEDED` reported a version that one home held

Status: fixed.

**Found by** an independent tester (a model). A reset and a write timed out on one home. Lower writes then got `STALE_GENERATION` and `SUPERSEDED`, but were what reads returned once that home was gone.

**Cause.** `WriteRound` took the outcome of the voter with the highest version. `WriteChain` could also take `STALE_GENERATION` from a cover, which homes answer from memory.

**Fix.** A client's record gets only an outcome that a quorum supports. If two votes differ, the third decides: two homes that stored the record make it `SAVED`, because no higher version was then acknowledged before it began.
If the third home is silent for 100 ms or got no copy, the coordinator reads the key. The read writes the higher version back, and its result gives the outcome. No frame has changed, and a coordinator of 0.4.0 keeps its old rule.
A cover that would make a write stale is repeated as an ordinary read.

**What failed.**

- Reading at once, without the third vote: hedged writes often have mixed votes, and `WriteOrderTest.risingWritesAreSavedOnSlowLinks` failed at 400 ms.
- `TIMEOUT` for a superseded write whose cover had a higher generation: it was replaced after seed 123 broke `AVAILABILITY`.
- By reasoning, `onUndecided`: it sends the record again, and loops while the reads omit the home that the writes include.

**Cost.** Equal votes cost nothing more, which includes late and duplicate writes on homes that are in step. Mixed votes wait for the third one, with no further message.
Without it they cost one read, and usually one write-back, for all such records of a request; at the start of a pause, also one resend.

**Tests.** `QuorumOutcomeTest`, with the mutation `OUTCOME_OF_ONE_HOME`, and `WriteChainModelTest` without `needsDurableCover`. At each such outcome the simulator checks that the reported version is on two disks.
It and `check-history` also compare later reads with it.
