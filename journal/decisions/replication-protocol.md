# The replication protocol

Status: current.

Problem: give P1 to P7 at a cost per write near the prototype's (about 300 ns per replica), which
rules out any per-record bookkeeping at the coordinator. These choices were made by reasoning before
the first run; the measurements that followed are in `speed.md`, and the bugs in `simulator.md`.

## The unit is a batch of one replica set

A frame holds records that have the same three homes, so the coordinator forwards its bytes
unchanged and counts votes once per frame. The alternative, any records to any node, needs a
regrouping copy and a vote count per record at the coordinator. Here the regrouping happens in the
router, which for the Java client is not server CPU.

## Who retries: the router only

The first sketch had the coordinator keep each batch until its quorum, to resend after a reconnect or
an epoch change. The router has to be able to retry anyway, because the coordinator can die. So the
coordinator keeps nothing, answers INDETERMINATE when a quorum has become impossible, and the router
regroups under the new ring. One retry loop instead of two, and one copy less per write. The price:
a ring change costs the batches in flight on the moving partitions one more round trip.

`UNAVAILABLE` is honest only if no attempt was applied. The router keeps one flag per batch (an
attempt is unanswered, or ended INDETERMINATE), which regrouped batches inherit.

## Knowing that there is no quorum

A write must be refused before it is applied, so the coordinator needs to know who votes. A
connection is not enough (the peer may be catching up), and the failure detector may not refuse
anything. `HomeGroup` therefore keeps, per replica set, the homes whose last reply on the present
connection was a vote, drops a home after 1 s of silence with a request outstanding, and probes the
rest. Wrong first idea: a "votes everywhere" bit in each frame header. It would make a node that is
catching up on one replica set useless for its other three.

## Reads send versions, not values

Asking two replicas for values moves every value across the network once more. Instead the
coordinator sends its (key, sequence, value hash) list, and the replica answers with differences,
which is normally nothing. Write-back reuses `WriteOperation`, so the joint quorum and the fence are
written once. Each index entry carries the commit that makes it durable, so a read of a quiet key
does not wait for the fsync in flight; gating all replies on the newest commit would have been
simpler, but adds a whole commit interval to every read and ties reads to a slow disk.

## The value hash travels with the record

Versions are ordered by (sequence, value hash). Hashing 200 bytes on three replicas would be a
noticeable part of the budget, so the encoder computes it once and the record carries it. A client
with a write token that lies about the hash can make the replicas of its own keys differ; it could as
well write wrong values, so this is accepted and stated in the manual.

## The fence has two epochs

A frame carries the sender's epoch and the epoch of the last change of its replica set. A replica
rejects it if its own last change is newer than the first, or its ring is older than the second.
With one epoch only, every ring change would stall the whole cluster until all nodes had the ring;
with two, untouched replica sets never notice.

## Deviations from the design, on the safe side

- An acknowledgement is cumulative only over frames without exceptions. A frame with a rejected,
  superseded or conflicting record gets its own reply first.
- The "unfinished copy" is not stored per partition. Being a new home in the stored joint ring says
  the same, cannot disagree with the ring, and a restarted node simply copies again (equal digests
  make that cheap). A new home coordinates only from the final epoch on.
- The 2 s that a starting node waits for its remaining witnesses run from the first answer, not from
  the start: a node that was cut off for a minute would otherwise trust the first peer it reaches.
- A witness judges the rollback itself, in the handshake, and records nothing from a run that fails
  it. If it only reported its counter, the restarted node's own new commits could overwrite the evidence.
- Cluster ID and protocol version are in the handshake, not in each frame; a connection never
  changes either.
