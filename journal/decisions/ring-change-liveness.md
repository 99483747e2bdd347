# Ring changes that cannot complete

Status: current.

Problem: one change runs at a time, and 0.1.0 gave one up only after 2 hours. A join or eviction whose
copy did not fit blocked `remove` and disk replacement for that long, and in a joint epoch one more
failure makes the moving partitions unavailable. Figures are virtual time in the simulator
(`StalledChangeTest`, `DegradedChangeTest`, `ReplacedDiskTest`). Options marked "reasoned" were not built.

| Case | 0.1.0 | Now | Mechanism |
|---|---|---|---|
| Eviction onto a node at 60% of its memory limit | Joint epoch for 2 hours | No epoch in 11 minutes; a later join is final within 10 s | Check |
| Undersized joiner, then one node dies | Writes fail | All saved | Check |
| Joiner whose fetches stall | 2 hours | Aborted within 62 s; 2 attempts in 10 minutes | Timeout, backoff |
| A disk is lost during a slow copy | Waits for the copy | Its replacement begins within 15 s | Preemption |
| Join beside a dead node | 2 to 3 s of `UNAVAILABLE` | No write fails or takes 500 ms | Witnesses asked first |
| Racks of 2, 1, 1; both disks of the first are lost | Waits forever | Final within 30 s | Tie-break |

## The check before a change

| Option | Verdict |
|---|---|
| Gossip each node's memory use, and let the proposer estimate (reasoned) | Every change of a record is a rumor to all nodes. It assumes equal partitions, which one hash tag breaks. |
| The proposer asks sources and receivers (reasoned) | Proves only that the proposer reaches them. |
| **The receiver asks its sources** | Tests the very links that the copy will use, and opens them. |

The estimate is a source's live memory, scaled by the record count of the moving ranges. It is capped at
the source's own limit, so that an equal machine can always replace a full one. It leaves out free
chunks: after a join, an idle node has not compacted, and could not take its partitions back. Value
sizes that differ by partition can mislead it; the timeout then applies.

A failed check stays in effect while it is repeated. If it expired, each repetition would hold all
other changes for the 4 s that an unreachable joiner takes to time out.

## Progress and backoff

Progress is the count of successful copy requests, gossiped every 5 s. The receiver's record count
would have needed no new field, but live writes raise it while the copy is stuck.

The backoff is in the ring. Kept in each proposer's memory, it would be lost by a restart, unknown to a
node that skipped the joint epoch, and unable to tell an operator's abort from a timeout. The ring has
no clock, so each node times an entry from when it learns of it. A restart of the joiner ends it,
because that is what an operator does after fixing the cause.

## Witnesses before the joint epoch

With one old home dead, the new quorum needs the joiner, which waited 2 s for the dead witness. Exempting
a disk ID created in this run does not cover a rejoin. Naming the joiner's run in the ring would, but
changes the rule for starting nodes. The joiner now spends those 2 s during the check instead.

## The Paxos quorum

"A majority in two of three racks" also solves racks of 2, 1 and 1, but fails with racks of 2, 2 and 2
and one dead node in each of two racks, where a majority works. The tie-break keeps every majority, so
it also intersects the quorums that 0.1.0 stored. `PaxosQuorumTest` checks all pairs of quorums, and
`DegradedChangeTest` lets both halves of each 2:2 partition propose.

Wrong guess: that an acceptor which is alive can vote. With one token per node, a restarted node has
only two witnesses. If both are lost it never votes, and `recover` waited for a quorum that did not
exist. Random seeds found it. Gossip now says whether a disk is verified.

## Replaced disks

The ring forgot a replaced disk, so the old directory could replace its successor while that was down.
The same held for an evicted disk whose name a new one had taken. Refusing every replaced disk ID would
have added a state that does not recover: a machine that is rolled back to before its replacement.
That one answers at its successor's address, and takes a new disk ID instead.

## One backoff for every change

Five seeds kept the ring joint at 8fcc7be. Their traces show two causes.

| Seeds | Cause |
|---|---|
| 190, 339, 1308 (operator's retry of 0.3 s) | `remove` ignored the backoff, so one removal stalled again every 60 s. |
| 8534, 8539 | Different changes stalled in turn. In 8534 each was a first attempt, which no backoff of one disk covers. |

| Option | Verdict |
|---|---|
| The receiver refuses the copy that ran out of memory (8fcc7be) | Covers neither a full disk nor another copy. Deleted. |
| **`remove` obeys the backoff** | 2 attempts in 10 minutes instead of 9. The earlier objection was that a dead leaving node cannot restart. An entry now also names the runs of the stalled receivers, and a join in the rack ends it. |
| **The ring stays stable for 60 s after any stall** | Five stalling joiners keep it joint for at most 310 of 600 s, instead of 480. |

That period made seed 1630 of the next mix fail: three healthy joiners were combined with one of two
stalling ones in every attempt. So a joiner whose copy was complete skips the period, and a change that has
stalled is combined with others only if those cannot begin without it.

`repeatedRemovalOfDeadNodeBacksOff` and `stalledChangesOfSeveralNodesLeaveRingStableHalfOfTheTime` fail on
8fcc7be. The five seeds pass on 8fcc7be with the new `ring` and `topology` packages, but that shows
little: three of those executions diverge and never stall.

## Two healthy joiners that waited for over 5 minutes

Seeds 915 and 9570, of 10,000 at `388f65b`, failed `LIVENESS`. The message named a joint ring, but that was only the
last poll. Each seed passes on that commit with its fix alone, and each directed test in `StalledChangeTest` fails without the fixes.

| Seed | Cause | Fix |
|---|---|---|
| 9570 | A member ran out of memory while it copied for two removals. A joiner of that rack, whose copy was complete, got the backoff too. | The stall of a member that stays delays only the members that leave its rack. If none leaves, it delays all changes of the epoch; before, a stall in an unchanged rack delayed none. |
| 915 | A replacement that always stalled preempted five joins after 58 s, 2 s before the one stalled joiner would have got its backoff. So all five began together again. | A replacement that has stalled preempts only after 90 s, and comes after the joiners whose copy is complete. |

Rejected: no preemption at all by such a replacement. Freeing its disk space needs no restart, and it would then wait for a join of any length.
