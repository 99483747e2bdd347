# A burst of batches on many connections exhausts the heap

Status: open in part; the [known issues](../../../docs/known-issues.md) have what remains.

**Fixed.** An independent tester of the connectors (a model) found it. Release 0.2.0 has it too.

**Symptom.** 5,000 connections that each sent one batch killed a node with `OutOfMemoryError`, and 1,000 did with the small profile.

**Cause.** Every request began in the small pool. That pool's exemption ended when a buffer grew past 128 KiB, and went to the next waiter, so every connection reached 256 KiB.

**Fix.** A request moves to the large pool as soon as its `Content-Length` or its first RESP arguments show its size, and waits there after one read.
If requests of an underestimated size hold half the quota, the small pool grants no exemption until they drain. The large pool always has one, so there is no deadlock.

The other paths had these gaps, now closed:

- An HTTP body was preallocated at eight times its input also when the quota was full: 128 KiB for one TLS record.
- The last read of an exempt request could include 128 KiB of the next one.
- A decoded HTTP head, up to about 20 KiB, was not charged. Now all beyond 4 KiB is.
- The first reads of all connections had no total bound. Beyond four times the quota plus 24 MiB, the largest waiters are closed.
- The connection limit ignored the heap: the small profile allowed 15,139 connections on 191 MiB.

Replies, writes and results already have quotas (checked by reading). Input is still charged just after each read, so the bound can be exceeded by one buffer.
The HTTP decoder's line buffer and the text of trailers stay uncharged; only the connection limit bounds them.

**Cost.** The small profile accepts about 7,500 connections. While the large pool is full, requests complete one at a time.

**Tests.** `UploadBurstTest`, and new cases of `RequestMemoryTest`, `RecordGatewayTest` and `ResourcePlanTest`. Six cases failed on the old sources; that of `RecordGatewayTest` was not run there.
The node survived the tester's script over HTTP, over RESP and with the small profile in each of three runs, on successive builds of the fix.
With 6,500 connections that each sent a head of 12 KB and 16 KiB of a body, the small profile's live heap grew by 118 MiB, and by 129 MiB with TLS (one run each).

**What failed.** The first version did not charge heads, and measured 41 KiB of heap for each such connection, or 55 KiB with TLS.
In its run, at a load average above 100, 4 and 20 of 5,000 uploads got status 408 or a closed connection, and a burst over HTTPS ended in a socket error. The rule for stalled uploads is the probable cause; the second run had no such error.

## Two regressions of this fix

A tester of the fix (a model) found both. The tests are in `RecordGatewayTest`, and failed before these changes.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| `slow-chunked-uploads-block-small-requests`: an 11 kB batch waited for over 200 s | A full overflow withheld the small pool's exemption from every request. | Only requests of unknown size wait for it. The first attempt trusted every RESP estimate, and exceeded the limit of `UploadBurstTest`. | `smallRequestOfKnownSizePassesTheOverflowOfChunkedUploads` |
| `stalled-upload-holds-exemption`: each upload that stalled after one packet stopped large batches for 20 s | Its announced size gave it the exemption, but the 2 s rule needed 12 KiB of input. | That rule applies to such an exemption. Each of these uploads still holds it for 2 s. | `cancelsAnExemptUploadThatStallsAfterItsFirstPacket` |

The first script passed once on the final change. The second bug was only reduced: its script, with eight stalled uploads, passed once and failed once, with a latency of 21 s.

## Several stalled uploads

**Cause.** The exemption went to the waiters in their order, also to those that had only announced their size. Each stalled one held it for 2 s.

**Fix.** If the exempt request holds at most 128 KiB after two ticks, it loses the exemption, and all waiters that hold more move to the front of the queue.
Reading a few more KiB of every waiter was rejected by argument: it misses an upload that stalls later, and multiplies the memory of a burst.

**Cost.** An upload below 256 to 512 KiB/s can lose its position in the queue until it holds 128 KiB.

**Tests.** `RecordGatewayTest.severalStalledUploadsDelayALargeBatchByTwoTicksInTotal` took 73 ticks without the fix. `UploadBurstTest.stalledUploadsDoNotDelayBatchesOneAfterAnother` also failed.

The tester's script was lost, and new ones did not reproduce its 21 s against a clean control, at load averages of 90 to 160 on 32 cores. In one, 40 clients sent batches of 3 MB to a small-profile node for 20 s:

| Stalled uploads | Batches before the fix | With it | Highest latency before | With it |
|---|---|---|---|---|
| 40, three paired runs | 157, 409, 476 | 243, 513, 677 | 29, 16, 14 s | 14, 11, 9 s |
| None, one run | 328 | 338 | 14 s | 20 s |

In the first run with the fix, two batches had records that were not `SAVED`; one showed `OVERLOADED`. With 8 clients, or 4 paced batches, the builds did not differ.

An independent tester (a model) then ran 32 concurrent pairs of 30 to 90 s, with the small profile, at a load average of about 45. Completed requests, before and with this fix:

| Load | Result |
|---|---|
| Batches beside uploads that stall below 128 KiB | 21 and 50, 16 and 56, 28 and 48 (chunked), 31 and 51, 39 and 64 (TLS) |
| Batches beside uploads that stall at 200 KB | 17 and 14: no gain |
| 51 unpaced clients | 422 and 411; with TLS 445 and 468 |
| 48 clients at 500 KB/s | 382 and 566 |
| **Worse:** 150 KB at 15 KB/s beside batches | 33 and 24, 29 and 25, 29 and 26; with TLS 12 and 13. The batches gained: 111 and 149. |
| **Worse:** 200 KB at 20 KB/s beside chunked batches | 8 and 5, 22 and 22, 24 and 20, 9 and 6 |

So very slow uploads just above 128 KiB pay for the fix. At 15 KB/s their median latency rose from 10-12 s to 13-15 s, and the highest from 21-24 s to 26-41 s. None of them got an error.
Other slow, advancing uploads got status 408 or a closed connection in both builds, 16 and 13 times. A high round-trip time and the default profile were not tested.
With the later [exemption for the oldest request](healthy-uploads-starve-at-input-quota.md), the uploads at 15 KB/s rose from 35 to 47 in three pairs, and their highest latency fell from 26 to 17 s.

**Still open.** A request that has had only its first read needs a trial, and the latest waiter gets one first. So if earlier stalled uploads hold the exemption, each later one delays it by two ticks:
`UploadBurstTest.stalledUploadsBeforeAndAfterABatchDelayIt`. Concurrent trials would need another bound on the reserve, and were not built.
