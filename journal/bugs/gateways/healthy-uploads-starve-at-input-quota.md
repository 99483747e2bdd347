# Healthy uploads starved at a full input quota

Status: fixed.

**Fixed. Found by** an independent tester of the fixes (a model), in 2 of 2 runs of each build, with a passing control. Release 0.2.0 has it too.
Of 20 HTTP clients that sent 2 MB batches at 1 MB/s to a small-profile node, 3 to 10 waited over 40 s, without an error, while about 90 later requests completed.

**Cause.** Whenever the large pool had room, many waiters were resumed. Most got one small read, and were queued again behind newer requests.
The exemption went to the head of this rotating queue, so some requests never got it.

**Fix.** The large pool's exemption goes to the oldest waiting request. A [revocation](upload-burst-exhausts-heap.md#several-stalled-uploads) moves the exempt request,
and the waiters that hold at most 128 KiB, behind all others in that order too.

**Result.** The tester's script passed 3 of 3 runs, with a highest latency of 10 to 13 s. The tester's other scenarios ran in concurrent pairs of 30 s, at load averages of 50 to 190 on 32 cores:

| Load | Pairs | Completed batches, before and after | Highest latency of a batch |
|---|---|---|---|
| 48 clients at 500 KB/s | 1 | 140, 283 | 29, 9 s |
| 50 unpaced clients | 1 | 179, 168 | 30, 12 s |
| 10 clients beside stalled uploads, four variants | 4 | 109, 145 | 30, 13 s |
| 10 clients beside uploads at 15 and 40 KB/s | 3 | 53, 78 | 30, 16 s |
| 10 clients at 200 KB/s | 3 | 58, 58 | 18, 16 s |
| 8 clients at 400 KB/s beside slow and stalled uploads | 5 | 49, 57 | 30, 28 s |

**Cost.** Requests that overtook older ones now wait for them. The median latency of the 50 unpaced clients rose from about 4 to 8 s.
A single unpaced client beside slow ones completed fewer requests: in the last three rows 18 and 14, 135 and 112, and 32 and 22 of 500 KB.
In 12 further pairs beside 26 slow clients, two of them with TLS, it completed 33 and 44, so single pairs vary more than these figures.
In those pairs an unpaced request of 3 MB consistently waited longer, about 20 s instead of 16 s.

**Test.** `UploadBurstTest.laterBatchesStarveNoClient`. Without the fix, a batch waits for all of its 200 ticks.
