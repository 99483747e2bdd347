# Design review

Status: current, as a record of that review. The [known issues](../../../docs/known-issues.md) have what is open.

A model that wrote none of the code read it from the socket to the disk and back, and ran the whole
build for the first time. The machine had 32 cores and was shared, with a load average of 10 to 90.

## What was read

| Path | Classes, in order |
|---|---|
| A write | `RespConnection` or `HttpConnection`, `Router`, `Batcher`, `Dispatcher`, `Link`, `NettyConnection`, `PeerSession`, `Coordinator`, `WriteOperation`, `Replica`, `RecordStore`, `Committer`, `CommitLog`, `Acknowledgements` |
| A read | The same up to `Coordinator`, then `ReadSnapshot`, `ReadOperation`, `Replica`, and the write-back |
| Around them | The witnesses, catch-up and repair, Paxos and the planner, the Java client, log recovery and cleaning, scans |

The reading found no wrong answer. It did not cover `membership`, the token allocator,
the table's index and slabs, or most of `lumen-cli`; those had only the searches below and the lint.

## Defects

| Finding | Cause | Change |
|---|---|---|
| A peer-port client that reads no replies could exhaust a node's direct memory. A read token was enough. | The connection turned `autoRead` off at 4 MiB of queued replies. But Netty's `ByteToMessageDecoder` requests another read whenever a decoder emits nothing, and this one never emits. Also, one read can hold thousands of 32-byte requests with large replies. | Reading and decoding both stop at the bound, and resume below it. In `NettyConnectionTest` the old code read all 8,192 requests, which is 256 MiB of replies; the new code queues under 5 MiB. |
| An `AUTHENTICATE` frame after `HELLO` got neither a reply nor a close. | A missing case of a `switch`, found by Error Prone. | It closes the connection. |
| The systemd unit restarted a removed node forever. | A refusal and a failure both exited with 1. | A refusal exits with 3, which the unit does not restart. |
| `lumen init` failed at once if the seed was still starting. | It shared the rule of `remove` and `recover`, for which a silent seed is a mistake. | It waits until `--timeout`. |
| Every first start logged a warning. | An empty directory counted as a lost one. | It is logged at INFO. |
| Nothing would have noticed a reordered enum, although nine enums' ordinals are sent or stored. | | `WireCodesTest` pins them, and `docs/formats.md` lists those of the peer protocol and the ring. |

## A fault test that was wrong

`RingChangeIT.lostDiskCopiesBeforeItVotes(ROLLED_BACK)` failed in the first whole run: the node kept
its disk ID. It then failed in 2 of 10 repetitions, so the machine's load was not the cause.

The first guess, that one node was the preferred coordinator of all keys, was wrong: all three were.
A trace of the witness table in a failing run showed the cause. The restarted node lived for about
0.3 s. The survivor had not yet reopened its own link to it (the backoff is up to 0.5 s), so only the
restarted node could coordinate. Its `REPLICATE` frames carry the commit number from before the write,
and it was killed before any later frame or heartbeat. The survivor held commit 4, which is what the
old copy recovered. That is the documented exclusion, a rollback that no node witnessed. No data was
lost, because a starting node catches up from both other homes.

The test now has two cases. One reads the keys before the kill, which makes the survivor a witness,
and keeps every assertion. The other keeps the old timing and every assertion about the data.

The exclusion is therefore wider than it sounds: a coordinator's last commit has no witness until its
next frame or heartbeat, even in a healthy cluster. Closing that gap would cost a further message
between the fsync and the answer of every write.

## Structure

- **Logic written twice.** A search for equal runs of six lines gave 165 pairs. Of the 40 largest, 39
  share only their shape (options, constructors), and one is a parameter list. Reading found one real
  copy, the test of whether a link has room, which is now `HomeGroup.canSend`.
- **Dead code.** A count of each declared name's uses found three unused methods and a field, all in
  the simulator. They are gone.
- **Files with two jobs.** None was split. The largest are the simulator's `FaultInjector` (433 lines)
  and `LocalCluster` (413).
- **Plumbing.** No replacement by a library was worth making. `ByteSink` and `ByteSource` resemble
  Netty's `ByteBuf`, but need no reference counting and turn malformed input into `ProtocolException`.
- **Names and documents.** "Victim" and "namesake" became technical terms. The architecture page had an
  outdated rule for preferred coordinators, and lacked five packages.

## Left as it is

- A node trusts the value hash that a client with a write token sends. Two values under one hash and
  one sequence would not converge.
- Host names are resolved in two ways: with a cache for datagrams, and for each attempt for TCP.
- A link waits out its backoff even when the peer has just connected in the other direction.
- JavaScript gets only a syntax check, because Debian 12's ESLint predates optional chaining.

## The whole build

`bash .ci/run` from a fresh clone, with Maven on JDK 17. "Two cores" is `taskset -c`, which does not
keep other processes off those cores.

| Commit | Cores | Time | Result |
|---|---|---|---|
| `b647771` | 2 | 21 min 24 s | 570 tests pass |
| `3eb267b` | 2 | 25 min 7 s | 1 of 573 fails |
| `da42180`, the same code as `3eb267b` | 32 | 6 min 18 s | 573 tests pass |
| `8a4ce7a`, Maven on JDK 25 | 2 | 21 min 11 s | 573 tests pass |
| `35451e2` | 2 | 20 min 25 s | 586 tests pass |

The failure was `RingChangeIT.joinsAndRemovesConcurrentlyUnderLoad`: 308 requests failed where none
may, with no wrong answer. The 32-core build ran at the same time (load average up to 63), and the class
took 318 s instead of 112 s. Three runs of that test on two cores of the idle machine passed, in 31 to
46 s against 70 s. Starvation is the likely cause but is not proved: the outcomes of the failed requests
were not kept, and the router's overload refusal changed between the two commits. The test is unchanged.

## Second review: 8a4ce7a to 87592a2

Another model that wrote none of the code read the product's changes in this range, and followed a write
and a read again from `RespConnection` and `HttpConnection` to `RecordStore.write` and back. It did not
reread the log below that, or review the packaging, the dashboard and `bench`'s TLS code in depth.

It found no wrong answer, lost write, or leak of one client's bytes to another, and changed no code. One
statement in the manual was incomplete: batches now refer to the caller's `RecordList`, and a request goes
on after `cancel` or `orTimeout`, so such a completion does not free the list.

| Risk | Why it does not occur |
|---|---|
| A list is released while a batch is in flight or hedged | A request completes only after each of its batches is done, and a done batch is never sent again. A closed RESP or HTTP connection does not release a list early. |
| A buffer is recycled twice | `release` replaces the buffer by an empty one. |
| The shared body buffer is overwritten while in use | `NettyConnection` encodes within `send`. The coordinator copies what it holds, and all its replies are queued, so it never reenters the router. |
| The `METER.PUT` path parses the inside of a rejected request | It needs a non-empty pipeline, and a rejection is answered only when the pipeline is empty. |
| A prefetched slot is stale | The entry is read again from the slot, only while no index has grown, and its key is compared. A miss takes the general path. |
| A scan's visitor starts a query or writes | The three visitors only append to a `ByteSink`. |

To test the first three, a temporary patch filled each recycled buffer, and the shared body buffer after
each send, with `0xA5`, and halted on a second recycling. With it 91 tests passed on 6 cores of a shared
32-core machine: the unit tests of `resp`, `SlicingWriterTest`, `ExecutionsTest`, `RefusalTest`,
`RingRefreshTest`, `StockClientsIT`, `RequestLimitIT`, `HttpApiIT` and
`LoadCommandsIT#benchChecksEveryProtocolOnExistingData`. So did the 60 seeds of
`scripts/simulate --first 1 --count 60`. Buffers below 1 KiB are not pooled, and so were not overwritten.

A search for repeated code since `8a4ce7a` found one pair, the constants of two tests. The reading found no
dead code and no name to change.

### Left as it is

These come from reading; none was reproduced.

- If a copy of a disk is started while the original runs, the copy's heartbeats count against the
  original, which can then give up its disk ID at its next handshake. That costs a copy, not an answer,
  and the manual forbids such copies.
- `Peer` publishes its two runs in two volatile fields. A handshake that coincides with a delayed
  datagram of the earlier run can miss that run's heartbeat commit. The handshake's own evidence remains.
- `SlicingWriter` retries an `OVERLOADED` record after later records of its request. Of two records
  with one key and one sequence, the second can then be `SAVED` and the first `CONFLICT`.
- A RESP run takes a pooled buffer of at least 1 KiB, but is charged only its records and 64 bytes each.
  Many connections with one small write in each run can hold over ten times the write budget.
- `HomeGroup` takes 40 ms of silence for a stall in both profiles, although the small profile commits
  every 50 to 100 ms. A healthy home can therefore get the stalled bound, 128 KiB. The result is
  `OVERLOADED`, a retry, or a replica write that is left to repair.
- `FastPath`, `PartitionIndex` and `KeyOrder` each have a prefetch loop with a sink field. They load from
  different kinds of memory, and are hot.

Three of these were fixed afterwards: `Peer` synchronizes its two runs, a RESP run is charged its 1 KiB,
and a stall is eight commit intervals of the profile.

### The order of two writes of one key

`SlicingWriter` was fixed too: it no longer retries a record once a later record with its key may have
been applied. The earlier one stays `OVERLOADED`. `SlicingWriterTest` reproduces the old order.

We expected that to end the swapped outcomes, and it did not. A Python socket sent 16 `METER.MPUT`s of
1.7 MiB to 3 local nodes over 4 connections, each with 600 keys twice, under one sequence and with two
values (6 cores of a shared 32-core AMD EPYC VM). Of 9,600 pairs, these did not get `SAVED`, `CONFLICT`:

| Nodes | Three runs |
|---|---|
| Small profile, before the fix | 318, 110, 250 |
| Small profile, after it | 203, 161, 168 |
| Default profile, which never slices | 0, 0, 26 |

No record ended `OVERLOADED` after the fix, so the retry was not the cause in those runs. The router is: it
chooses a coordinator for each batch of 60 KiB, and a hedge sends a batch again after its later records
were applied. Pipelined `METER.PUT`s of sequences 1 and 2 show it too. In the first run on a new cluster,
sequence 1 was `SUPERSEDED` in 1,794 of 14,400 pairs in the small profile and in 200 in the default one;
in two further runs of each, in none. With an `EXISTS` between the writes, none of 86,400 pairs was.

The manual had allowed this only when a coordinator *fails*, so it promised too much; it now describes
the race. P1 to P9 are not affected. Strict order was rejected by reasoning: because of hedges, the second
write would have to wait for the first one's commit, and 10,000 readings of one meter would take 10,000 commits.

## Third review: bf40e62 to 1abfe5c

By another model that wrote none of the changes: the fast path, the key index, the digest, the page pool,
`SlicingWriter`, the fetch limit and overlapping locates. Reading them found no defect that loses data or
gives a wrong answer. One input check was missing: a replica masked a key index's partition to 14 bits. It
now refuses the frame.

The larger gap was in the tests. Each row removes one line, and runs `FastPathTest`:

| Removed | Before | Now | Effect |
|---|---|---|---|
| `moveCount++` after a record moves | passed | fails | A write goes to a freed chunk and is lost. |
| `moveCount++` after an index grows | passed | fails | The slot keeps its old commit number, so a read need not wait for the fsync. |
| The `putLong` of the sequence in `tryReplaceVersion` | failed for 2 of 3 seeds | the same | A repeated key is compared with its old version. |
| The `putLong` of the value hash | failed for 2 of 3 seeds | the same | The digest is wrong after a repeated key. |
| The copy in `Memory.replacePhysicalPages` | not run | fails | A promoted page loses its records. |

Random batches missed the first because the free list overwrites a freed chunk's lengths, which nearly
always sends the record to the general path. The new case chooses a free list offset equal to the lengths.
They missed the second because the test never compared commit numbers. `FrameLimitTest` is new too: a write
of exactly `RecordBatch.MAX_BYTES` is replicated, and one more byte is refused.

Left as they are, from reading; none was reproduced:

- A table near the 128 GiB maximum can exceed the default `vm.max_map_count`, if most of its pages began
  as fallback pages. The node then exits; `docs/configuration.md` says to raise the limit. A failed `mremap`
  must stay fatal, because the kernel may already have unmapped the target.
- A replica trusts the key hashes of a peer. Recovery computes them again from the log.
- The frames and the digest changed within protocol version 1, which is unreleased. Builds from before and
  after these commits cannot form one cluster, and the handshake does not detect it.
- The coordinator's scratch body never shrinks. One frame of 4 MiB, which no router sends, leaves about 8 MiB.

## The authors' last reading

These are left as they are, because a change to the product would outdate the independent check.

- `CommandPipeline.RUN_OVERHEAD_BYTES` repeats `BufferPool.MIN_CAPACITY`, and `Prefetcher.ALIGNMENT_BYTES`
  repeats the alignment of `SlabAllocator`. Each should be derived.
- `RecordBatch.wrapIndexedRecords` and `Replica.handleProbe` each check a partition's range; one method of
  `Partitions` would serve both.
- `WriteOperation` copies every frame once more to append its key index. A frame with a two-part body
  would save that; a native scratch buffer would instead give RESP and HTTP writes the fast path.
- `SlicingWriter.recordOutcomes` copies every key of a slice, even if none was `OVERLOADED`. It also guards
  an order that the router's hedges do not keep; strict order would belong in the router.

## Review of the rebuilt data path: a567cf1

A model that wrote none of it read `quorum`, `client`, `replication`, most of `network`, and the sessions
and admission behind them. It looked for wrong answers, refused writes that can appear, unbounded memory,
client input that stops a node, and states that do not recover. It found neither of the first two. The
relay, which came later, was read too.

| Finding | Evidence | Change |
|---|---|---|
| A read token could stop a node. Counts in `REPORT_METRICS` overflowed a latency histogram, and the status history's next sample threw on the event loop. | `FaultyClientTest` | A count that would overflow is not recorded. |
| A forwarded request was charged its encoded size, 25 bytes for one key, but held about 780 bytes of heap. So the bound was no bound for a client that ignores its credit. | `FaultyClientTest`; the heap was measured over 200,000 reads | The router also charges 512 bytes, and a read's result buffer. |
| If A restarts while it cannot reach B, B keeps announcing A's earlier run. A client that reads from A and B then discards a vote in every first attempt, and is limited to its retry budget. | `DisputedRunTest`. At 20,000 keys/s, 2 of 16 clients each lost 60,400 of 130,000 reads. | Such a read asks every voting home. |
| Nothing called `checkClientWrite`, so a write token could store a tombstone or generation 31. | By search | Its author was already adding the calls. |

The three tests fail with their fixes reverted. The third finding was nearly dismissed: the first two
experiments had six clients each, and none chose that pair of homes.

Suspected, and not so: a `REPLICATE` frame of 3.9 MB, far above the commit buffer, is stored and
answered; and continuous gap reports cannot postpone repair for ever, because the delay has a limit.

### Left as it is

- **The order of two writes of one key holds only while neither is sent twice.** A hedge, a retry or a
  ring change repeats a batch, whose lower sequences then meet its own higher ones and get `SUPERSEDED`. A
  rejected batch also waits for its retry while the next one passes. The stored sequence is right either
  way; see [the measurements](../../measurements/independent-check.md).
- A router reports dropped copies in its next probe. An idle node's own replica sets send none, so those
  copies wait for the periodic repair (from the code; not run).
- A relayed read fails as a whole if one of its replica sets has no quorum. Its other keys then bypass the
  relay, at the latest after half of the timeout (from the code; not run).

## Review of flow control and the record life cycle: 8fcc7be to 9633c4f

A model that wrote none of it read `routing`, `quorum`, `replication`, the client, ring ancestry, the
witnesses, the pull of repair, the log's cleaner and eraser, the credential reload, the Kafka sink's
offsets and the RESP pipeline. It found no wrong answer, no lost write, no refused write that can appear
and no call that never ends. It did not read membership, status, HTTP, the gateway's quotas, backup or
the planners.

| Finding | Test | Change |
|---|---|---|
| A relay kept the records of a read that it had already sent in partial replies, for as long as one key was stalled. It charges 256 bytes for a key, so large values exceeded its memory bound. | `ForwardedAnswerTest` | Each reply frees its records. |
| A malformed or unexpected partial reply failed its request twice, so a router's count of open attempts went negative. | `LinkTest` | The request is removed first. |
| A client worker that failed during congestion left its producer limit, as low as 64 KiB, in force until the next congestion ended. | `BacklogTest` | A new router reports its limit at once. |
| `putAllAsync` refused a deletion that was added to a read's result. | `BatchEncoderTest` | The copy keeps it. |

Each test failed before its fix. All four are unit tests; the relay's heap was not measured.

Suspected, and not so: the cleaner's sweep resumes at a slot, but a split creates new sub-tables, so it
skips no key; a node never becomes its own relay, because its own columns have none; and a cumulative
acknowledgement cannot cover a delayed `NOT_VOTING`, because both leave one queue in order.

### Left as it is

All from the code; none was run.

- Restamping starts when the whole request has ended. A reset key in a batch therefore gets `TIMEOUT` if
  another key of that batch waits until the deadline.
- A pipelined `GET` can return the value of an earlier `SUPERSEDED` write of its connection, while the
  higher write is concurrent. An ordinary read can too.

Two more were fixed afterwards. Each test failed before its fix.

| Finding | Test | Change |
|---|---|---|
| `restoreVersions` ignored the outcomes of its reset markers, so a refused row's marker could be stored. | `LifeCycleTest` | Such a row gets `TIMEOUT`, unless its marker was refused too. |
| Removing a cluster secret closed the connections that a node had accepted, not those that it had opened. | `RevocationTest` | `GrantTable` watches both. |

## Review of cold starts, credit and SLOW: 5b291d2 to f45c653

A model that wrote none of it read every change to the product's sources, and ran simulated scenarios on 5b291d2 and on the
new code. It found no wrong answer, no lost write, no unbounded queue and no change of a stored format. It ran no node processes.

| Finding | Failed requests before; after | Test | Change |
|---|---|---|---|
| A new client whose preferred rack was paused opened no standby link for 10 s, because more than three handshakes were in progress. Also on 5b291d2. | 1,915 of 5,800; 0 | `RelayTest` | `HandshakeLoad` allows one trial when no handshake has ended for 1 s. A fast handshake discounts the much older ones. A relay is not replaced before its other homes have been tried. |
| An idle read queue made every relay count as late, so a sender that had stopped reading never replaced a slow relay. | 2,469; 0 | `SlowRelayTest` | Only a waiting queue counts. |
| `scripts/simulate` failed every seed, because `NativeRecordBatch` needs `--add-opens`. | | None: Maven passes the option. | The script passes it. |

Both tests failed before their fixes, which no second model has reviewed. The first version of the trial still failed 38 writes on
81 nodes: a replaced relay's successor was in the paused rack too, and `openLink` counted a discounted handshake again. On 30, 81 and
120 nodes, the write p99 of such a client's first 12 s is now 1.5 to 3.0 s.

| Suspected, and not so | Evidence |
|---|---|
| Commits of equal size hide a high fsync latency, so their limit stays at 128 KiB. | Steps to 70, 100, 200 and 400 ms, at 4,000 and 12,000 writes/s: no failure, and the final p99 of 5b291d2. The p99 over the step is up to 0.5 s higher. |
| Overload or bursts make one of equal homes `SLOW`. | None in 18 runs of 92 s with limited disks, CPUs or links, at 2ce7fe9. |
| Handing back stalled records fails those of a paused replica set. | No failure in pauses of 2 s. In those of 4 s, three cases equal 5b291d2, and one has 124 instead of 80, of 23,200. |
| Hedges of partly answered relayed frames lower the goodput of a saturated set. | At a capacity of 600 writes/s, 498 on 5b291d2 and 519 now with limited disks; 25 and 87 with limited links. No other key fails. |
| A `HELLO` confirms a home that does not vote. | From the code: it only selects a route, and each vote still passes the fence. |

### Left as it is

- Deleting a token or secret on all nodes at once closes all its connections. Since 19dbbe2 requests wait for the reconnection, but
  the independent check still saw a few refusals on saturated machines. A possible cause, not run: `Link.isOpening` is false during
  the 20 ms backoff before the attempt. The manual now says to reload one node at a time.
- A set behind a relay whose links are saturated delivers 15% of their nominal capacity, as above.
- Records are shed only after a wait of 2.25 s. From the code, a slow set that gets over 30 MB/s from one client fills its 64 MiB
  sooner, and blocks the other sets until then. The simulator did not reproduce that; its producers never block.
- A late window counts in full if the previous one was behind, so a partition and then a pause of 30 s can make a node `SLOW` when
  it resumes. The independent check saw that last 24 s. An eviction as `SLOW` needs 150 s by default.
- With slow handshakes, a client that leaves a paused rack opens its standby links in only a quarter of the time. That was not run
  with TLS.
