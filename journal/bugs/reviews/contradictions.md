# Contradictions in the manual of 0.2.0

Status: current, as a record of that review. The [known issues](../../../docs/known-issues.md) have what is open.

Three independent readers (models) listed what the documents of 0beeb8a promised, and found 44 contradictions: 14 in the core pages, 17 in those of the clients, and 13 in
those for operators. The rule was to keep the stronger promise, unless it is impossible or was never meant. "Text" means that only the wording changed, for the reason given.

| No. | Contradiction | Outcome |
|---|---|---|
| Core 1, clients 6, operator 5 | Retries are always safe and a lower sequence never wins, but a write that is repeated after a reset counts as new. | **Fixed in part, and open.** A Kafka replay and the retries of the client, the nodes and `import` no longer undo a reset. A write that a program sends again carries no generation, and is [an open bug](../versions/resent-reading-undoes-reset.md). A reset exists to let a lower sequence win, so the guarantees now say that P3 to P5 hold between resets. |
| Core 2, operator 2 | Plan 5 times the records plus 300 MB, but the log can take 5.6 times plus 700 MiB. | Text: both hold. The second is what the log takes if the space is free. It needs 1.7 times the records and the reserve, and `CapacityTest.overwritesContinueOnAFullDisk` covers a disk that cannot grow. |
| Core 3, operator 10 | A read's result has 32 MiB except with the small profile, but RESP and HTTP allow 1/16 of the heap. | Text. The limit is what keeps a client from exhausting a heap of 152 MiB, which is the more important promise. |
| Core 4 | A wrong clock affects only silence, but also ends maintenance. | Text: it was meant of records. The page now lists each use of the clock. Conflicts and reset keys have begun to depend on it since 0.2.0, which is a cost of their fixes. |
| Core 5 | A lagging home never slows the other two, but p99 rises. | Text: no write waits for it, which is what was meant. The figures stand on the same page. |
| Core 6 | A stall costs milliseconds, but a partly answered frame waits for 1 s. | Text. An earlier hedge would resend the frames whose slow records wait for a slow replica set. No request fails for it. |
| Core 7 | Excess load is refused unsent, but some requests time out. | Text for the rest: a sender cannot know that a reply will be late. The collapses are bugs of their own, in the README. |
| Core 8 | A dead node's rack takes over, but not with one node in a rack, or with many failures. | Text: the README links the conditions. One copy in each rack needs a second node there, and an eviction during a partition would be the brief's cascade. |
| Core 9 | The brief has a write "refused", and P6 only "fails". | The brief's word is restored. A write that is sent to homes which have just fallen silent cannot be refused, because they may have stored it; the brief allows that as a timeout. |
| Core 10 | A cut rack leaves every key available, and the README shows "0 errors", but runs had errors. | The promise stays, and the errors are bugs (`slow-rack-uplink-fails-requests`, `new-clients-collapse`). The README's figure now names those runs. |
| Core 11 | Recurring pauses are never `SLOW`, but could be. | [Fixed](../failure-detection/recurring-pauses-evict-node.md). |
| Core 12 | A verdict needs another rack, but an isolated node declares a refusing peer `DOWN`. | Text: the rule links its exception. A refused connection is the peer's own kernel speaking, and no other rack can be asked. |
| Core 13 | Preallocation is 160 MiB, or 137 MiB. | Text. `du` showed 137 MiB on each of three new nodes. |
| Core 14 | The brief has a ring and gossip, and placement is a table chosen by Paxos. | No change. Each node still hashes a key itself, and gossip spreads membership. Strict quorums need one agreed ring, or two sides would use disjoint homes; [ring changes](../../decisions/ring-changes.md) has the reasons. |
| Clients 1 | An offset is committed only for stored records, but two settings skipped records. | Fixed: the sink [refuses those settings](../kafka/failed-transformation-loses-records.md), and writes its own dead letters. |
| Clients 2 | Stock clients have no error in a rolling restart, but redis-py needs a patch or a retry. | Text: a server cannot correct another project's library. The manual gives the patch and the retry for each. |
| Clients 3 | `maxPendingBytes` limits all requests, or writes and reads separately. | Text (Javadoc). Separate limits keep the promise that reads succeed under write overload. |
| Clients 4 | `EXISTS` orders two writes, but only if it succeeds. | [Fixed](../gateways/false-superseded-in-pipeline.md): a pipeline's writes of one key are ordered without a barrier. |
| Clients 5 | A duplicate is `SAVED`, but `SUPERSEDED` after a delete. | Text. `SAVED` would say that the deleted value is stored. |
| Clients 7, 8 | A write reports failures as outcomes, but throws "Nothing was written", also for a batch in parts. | The code throws only if every record was refused (`RequestSubmitter.submitWrite`), and deletes were [fixed](../versions/refused-delete-is-applied.md). The manual and the Javadoc now say so. |
| Clients 9 | Idle connections stay open, but not without a token. | Text. Otherwise anyone could hold all connections. |
| Clients 10 | A burst is never refused, but paused connections are closed. | Text. Kernel memory is finite, and the alternative is a killed node. |
| Clients 11 | The deadline is 5 s, but starts at admission over RESP and HTTP. | Text. A node cannot answer a request that it has no memory to read. |
| Clients 12 | `DBSIZE` is exact, or extrapolated. | [Fixed](../gateways/dbsize-without-quorum.md): it fails without a quorum. |
| Clients 13 | Sequence -1 means never written, but also deleted. | Text (Javadoc). |
| Clients 14 | A refusal is permanent, but the feature level rises. | Text. |
| Clients 15 | Callbacks must not block, and must also be thread-safe. | Text (Javadoc). |
| Clients 16 | A silent page has 2,000 or 10,000 keys. | Text: the code takes 10,000, the larger. |
| Clients 17 | The RESP page names no error for tokens, roles and a 32nd reset. | Text. |
| Operator 1 | A full node restarts and votes, but not if it has missed more than its disk holds. | The bug `full-disk-blocks-catch-up`. |
| Operator 3 | A changed export is rejected, but not a spreadsheet export; a cut header might pass for an empty export. | Text: that format exists to be edited. `ExportIntegrityTest.rejectsEveryPrefixAndPassesOnNoTruncatedRow` covers every cut. |
| Operator 4 | An old backup does not undo a reset, but another cluster skips resets. | [Fixed](../backup/two-exports-block-live-meter.md) for exports since 0.2.0. One of 0.1.0 has no times, and is the open bug of core 1. |
| Operator 6, 7 | No setting weakens a guarantee and a snapshot counts as a lost disk, but `--moved` and snapshots depend on a witness. | Text. A disk that is restored bit for bit equals one that was never used since, so only another node can tell. The manual no longer advises `--moved` for copies whose originals have run since. |
| Operator 8 | Connections cannot starve a node, but handshakes can occupy a core. | Text. A rate limit would be a feature, and a hostile flood is outside the fault model. |
| Operator 9 | Dead connections are noticed in 2 s, or up to 25 s. | Text: 2 to 3 s was meant of nodes and the Java client, whose requests depend on it. |
| Operator 11 | `ABANDONED_RING`: erase, or first restart. | Text: both pages and the node's message now give the safer order. |
| Operator 12 | RESP and HTTP clients need no change for 0.2.0, but some did. | Text: it was meant of reads and writes, and the upgrade table has the others. |
| Operator 13 | Restart a dead node, or do nothing. | Text: restart it. |

The same readers listed wording that had become narrower since 8fcc7be. "Linearizable" is back in the README, and P1 to P9 again name every kind of ring change.
