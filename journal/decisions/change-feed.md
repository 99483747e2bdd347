# The change feed

Status: current.

**Problem.** A second site, or any consumer of changes, had only full exports.

**Design.** Each index slot has the commit that last changed it, and a cursor has a commit for each home's disk. `ChangeListing` asks the homes, `ChangeMerger` emits what a quorum lists alike and reads the rest, and `FeedCursor` advances.

| | Invariant |
|---|---|
| F1 | An emitted version, or a higher one, is durable on a quorum. |
| F2 | A key's emitted versions never decrease, also after a resume from an older cursor. |
| F3 | When a round ends, every write acknowledged before it began is covered. |
| F4 | Nodes keep no state for a consumer. |

Three parts differ from the reviewed design:

| Reviewed design | Built | Why |
|---|---|---|
| Ask two homes | Ask all, and wait 40 ms or one more round trip for the last | The third home's commit would stay 0, so the first pause of 2 s would repeat the whole table. Advancing it without its list breaks F3: a write on A and C that reaches A after A's scan is then listed by neither B nor C. The price is one more list of version entries. |
| A read that includes the listed version, and a write-back | A plain read. If it finds a lower version, that home's commit stays. | Such a version is not acknowledged, so F3 does not need it yet. A consumer with the read role then writes nothing. Until repair spreads the version, that interval repeats. |
| All pages of a round use the disks and commits of the first, and restart if one changes | Each page stores its own commits, and neighbours merge by their minimum | Lower commits only cause repeats, so there is no state of a round, and nothing to restart. |

With one interval for each range, a consumer that polls without a pause would get every change 1.5 times on average, by calculation: the next round lists from the first page's commit. So a busy feed keeps 16 intervals.

`RECOVERED` names the ranges that have changed since the cursor's epoch, if a recovery has ended since. The ring keeps no more, so that can be more than was recovered.

**Tests.** `ChangeFeedTest`, five mutations in `FeedMutationTest`, and `FeedTraffic` in every third seed.
