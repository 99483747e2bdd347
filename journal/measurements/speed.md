# CPU per write

Status: current for the commits that it names.

Problem: at `baseline` (commit c494c50f7ebe4cfb6378e2c1a65dfd56ed4a46b1) the standard run gave about a
third of the prototype's writes per server CPU-second.

## First round: profiles on an 8-core virtual machine

AMD EPYC, 3 nodes and the load generator on the same machine, one run each, 10 to 30 s after a warm-up
of 12 to 25 s: enough to find bottlenecks, too noisy to rank small changes.

    lumen bench --cluster-directory D --meters 2000000 --write-rate 0 --duration 15 --warmup 20

| State | Writes/s | Per server CPU-second | Third replica's share |
|---|---|---|---|
| The prototype | 2.8 to 3.0 M | 982 k, 1,041 k | |
| First run of the whole system | 0.90 M | 265 k | 96.9% |
| With the storage changes that `baseline` has, word-wise CRC16, no copy of whole reads, less repair scanning | 1.14 to 1.29 M | 331 k to 386 k | 84% to 97% |
| With the overwrite fast path, huge commit buffers and 64 MiB link queues | 1.37 M, 1.46 M | 409 k, 443 k | 100%, 99.9% |

`baseline` itself held 200,000 writes/s and 30,000 reads/s over 3 M meters for 60 s on that machine with
0 errors and 0 wrong answers (write p50 6.9 ms, p99 22.5 ms, fsync 1.7 ms, 38 s of steal time).

The first profile, as shares of one node: table prefetch 21%, kernel 21%, copies 9%, the cleaner's sweep
9%, CRC16 5%, JIT 4%, repair 3%. No single cause; the prototype spends about 50 ns per replica on its own
logic and the rest on the kernel and copies, so every function counts.

What did not work:

- Netty's pooled allocator instead of the adaptive one: 330 k against 331 k.
- Prefetching all five cache lines of a record that is about to be overwritten: 409 k against 443 k with
  the header's lines only.
- Cleaning in passes of half or all of the live bytes instead of a third: about 3% less CPU in the
  profile, but the log outgrew the bound that `CapacityTest` sets. Dropped.
- Wrong guess: that third copies were dropped because the replica's log was full. Counting by cause showed
  only full link queues. In a closed loop two fast replicas let the third fall behind without limit; the
  router's avoidance of late coordinators takes about a quarter of its load away, which is enough only
  if the queue outlasts the jitter.

## Wake-ups at the fleet's operating point

9 nodes at 9,000 writes/s each on the same machine used 0.37 core per node, of which the kernel had 45%,
mostly switching tasks: about 6,000 wake-ups a second for 27,000 records. Pacing each link separately
would save sends but not receives. Making the whole loop poll every 2 ms under steady load saves both,
with one mechanism: 0.30 core (the JIT still compiling), for a write p99 of 20.7 ms instead of 14.8 ms.

## Second round: a quiet 32-core virtual machine

An AMD EPYC machine; the command is `lumen-experiments/scripts/measure`. Properties named `lumen.*`
need the build with the switches:

    export LUMEN=$(lumen-experiments/scripts/build_variant NEW_DIRECTORY switches)
    NODE_OPTIONS=-Dlumen.zeroCopy=true lumen-experiments/scripts/measure --warmup=15 --duration=9

The start was 566 k against the prototype's 1,143 k. Profile: kernel 25%, C2 15%, prefetch 13%, copies
10%, `RecordStore.write` 5%, sweep and its copies 6%, `checkRecord` 3%, CRC16 3%.

Saturated runs of 9 s, one each, in thousands of writes per server CPU-second. The prototype varied
from 974 k to 1,254 k between sittings, so only rows of one sitting compare, and 3% is noise.

| Sitting | Change | Result | Without the JIT's CPU | Kept |
|---|---|---|---|---|
| A | Control, with limited inlining | 549 | 582 | |
| A | Index runs of equal records first, then hash their keys | 614 | 654 | yes |
| A | Also 128 KiB reads, 16 per turn, and a flush every 100 kB | 750 | 776 | yes |
| A | Instead zero-copy forwarding, 4 reads of 512 KiB, the same flush | 740 | 782 | no |
| A | Instead frames of 1,024 records and twice the window | 503 | 535 | no: frames are now 60 KiB |
| B | Shipped: peers read first, 60 KiB frames | 784 | 827 | |
| B | 30 kB frames | 768 | 797 | no |

Wrong guesses: that copying was the cost (it was copying through memory that had left the L2 cache),
and that larger frames are cheaper. With equal shares for all sockets, the third replica received 91% to
98% in most saturated runs; since peers are read first, it has received 100% in all of them.

Four saturated clusters at once, on 8 cores each, were limited by the disk, and resolve less:

| Change | Control | Result | Kept |
|---|---|---|---|
| Reuse read buffers, and a tight loop for the sweep (not separated) | 388 | 393 | yes: 36 collections against 44 |
| `InlineSmallCode=1000`, `MaxInlineLevel=8` | 393 | 422 | yes |
| No uncommon traps | 393 | 404 | no: its code is 7% slower |
| No tiered compilation, with Netty's checks off | 405 | 358 | no |
| Netty's buffer checks off | 382 | 378 | no |
| Prefetch 256 keys | 382 | 393 | no |
| Zero-copy forwarding alone / early flush alone | 392 | 392 / 389 | |
| One read of 2 MiB / of 128 KiB per turn | 437 | 438 / 307 | no |

The 307 nearly buried the best change. Netty's allocator defaults to one read per turn, so with the
2 ms poll a small read capped each socket at 64 MB/s. ZGC was not measured: its run failed to start.

The first round's changes, each removed alone at 500,000 writes/s, four clusters at once, without the
JIT's CPU. The controls gave 456 and 454.

| Removed | Switch | Result | Its own gain |
|---|---|---|---|
| Overwrite fast path | `noFastPath` | 366 | 25% |
| Lower repair scan rate | `repairScanRate=100000` | 439 | 3% |
| Huge commit buffers | `smallCommitPages` | 441 | 3% |
| Word-wise CRC16 | `bytewiseCrc` | 444 | 3% |
| Copying only the incomplete frame | `copyWholeReads` | 452 | none measurable |
| (Added: zero-copy forwarding) | `zeroCopy` | 453 | none, and it pins receive buffers |

## Collection pauses

A flight recording showed that most allocation was in reads: snapshots beyond a pool of 32, and a copy
of each record on which replicas differed. With a pool bounded in bytes and reused buffers, the
standard run's longest pause is 7.3 ms; it was 38 ms. Under overload, finished reads that a lagging
link still referenced kept 500 MB alive; they now drop their snapshot.

## A pause at 60% of saturation: first attempts

| State | Writes/s | Write p99 for the paused node's keys |
|---|---|---|
| Before peers were read first and routers had send windows | 1.1 M | never recovered from the cold start |
| After both | 1.3 M | 500 ms; one pause of three stayed under 50 ms |
| The same, on memory that an earlier run had touched | 1.5 M | 766 ms; one of four under 40 ms |
| Also quick refusal under overload, silent homes ranked last, repair slowed during a suspicion | 1.45 M | 5% of requests failed |

The guess that first-touch page faults of the 64 MiB link queues explain it was wrong or incomplete.
The last row's three changes were not separated, and no gain is shown for the last two. Its failures
probably come from the quick refusal. No profile of a surviving node during a pause exists yet; that is
the next step. Live heap reaches 110 to 150 MB then, and collections take up to 47 ms.

On a fresh machine, 900,000 and 500,000 writes/s gave 518 and 186 ms, at only 0.65 and 0.48 core per
node. So it is not plain overload. The 64 MiB link queue overflows in every one of these runs and in none
of the 9-node runs that pass, which makes its growth the first suspect.

## A pause at 60% of saturation: the causes

A profile of a surviving node during a pause, and the longest latency of each 20 ms of the pause, showed
four causes. None of the earlier suspects in the router was among them.

1. **The queue for the paused node.** It grew by 170 MB/s up to 64 MiB. Netty's adaptive allocator then
   took 15% of the node in searching its chunks, and page faults 6% or more: on these machines the first
   touch of a page costs up to 27 µs, or 7 ms for each MB. After the pause the backlog kept the node
   behind for another second. A home that is silent for 40 ms now gets only 4 MiB. The full bound
   remains for one that answers but lags, which the closed-loop run needs.
2. **The load generator's cold start.** At the full rate from the first second, its backlog made G1 grow
   the heap by gigabytes of untouched memory, with pauses of 200 to 300 ms that made more backlog. On
   8 cores that state lasted for tens of seconds, and was the source of the failed requests. `bench` now
   has `--ramp-up`. ZGC for `bench` also avoided it, but warns about `vm.max_map_count` at the default
   heap limit; `GCTimeRatio=2` changed nothing.
3. **No margin.** Write p50 was 13 ms, and a quorum of two nodes out of two has the tail of the slower.
4. **Deoptimization.** A JVM's first stalled peer takes a dozen uncommon traps, half of them in the
   adaptive allocator. The first two pauses of a run are the worst for that reason.

For the margin, at 1.1 M writes/s, one run each on a shared machine:

| Commit interval, poll interval | Write p50 | Writes per server CPU-second | |
|---|---|---|---|
| 5 ms, 2 ms | 12.7 ms | 519 k | |
| 2 ms, 2 ms | 9.8 ms | 517 k | Kept, as "no pacing from 512 KiB", so the fleet's load keeps 5 ms |
| 2 ms, 1 ms | 7.5 ms | 495 k | |
| 2 ms, 0.5 ms | 6.5 ms | 466 k | |

Write p99 in ms for the paused node's keys, on the quiet machine, alternately. The first two rows have
three pauses at 60% of that run's saturation; the others have the first two pauses at 1.5 M writes/s.

| State | Three runs |
|---|---|
| Commit `8a4ce7a` | 5,013 (failures), 504, 330 |
| 8 MiB after 100 ms of silence, the commit rule, `--ramp-up` | 29, 80, 37 |
| The same | 247 (88 s of CPU wait on the host), 55, 105 |
| Also the pooled allocator | 51, 26, 45 |
| Instead 4 MiB after 40 ms | 40, 40, 47 |
| **Both (shipped)** | 19, 18, 35 |
| Both, and six per-record or per-frame methods never inlined | 27, 22, 17: no clear gain, dropped |

ZGC on the nodes gave 561 k against the serial collector's 563 k on two noisy 8-core machines, and
no better latency; it was dropped. Those machines had up to 42 s of steal time in a 30 s run, and could
not rank anything finer.

## Third round

| Finding | Change |
|---|---|
| C2 had inlined none of the fast path's calls ("low call site frequency"). It profiles that loop while the table is first filled, when only duplicates find their key, and never compiles it again. | The replacement is a method of its own, whose profile starts with the first overwrite. Moving the whole loop body into one did not help: the duplicates still entered it. |
| The 2% of writes that are duplicates or stale took about 4% of a node in the general path's cache misses. | They use the prefetched slot. |
| The sweep waited for one cache line after another in indexes of 4 KiB. | It touches a range's lines first: from 4.5 to 6% of a node to about 4%. |
| Renaming 70 segments a second took 2 to 3%. | A segment is a twelfth of the live data, not a thirty-second. |

Together, in 15 s runs after 20 s of warm-up, alternately: 715 k, 729 k and 696 k before; 823 k, 770 k and
714 k after. Their own gains are known only from the profile. What is left is mostly memory: a random
load costs 16 ns here even with 64 in flight, and a write touches 5.6 cache lines of the table. Indexing a
frame (CRC16 and XXH3) takes 24 ns per record in a warm microbenchmark, and was left alone.

## The entire utility on one machine

The first attempt (1.3 M writes/s) had offered the full rate to empty nodes from a cold client: cause 2
above, not the disk. Filled first by a closed loop, 6 nodes took 2.86 M writes/s and wrote 2.0 GB/s, where
`fio` (6 jobs, 2 MiB direct writes, each with `fdatasync`) overwrote 2.05 GB/s and wrote new blocks at
1.44 GB/s. A second client at the full rate from its start collapsed again, to 52,000 writes/s and a
heap of 18 GB. With `--ramp-up 20 --linger 10ms` it carried the load without an error.

With 20 M records on a node, background repair took 18% of the event loop: under this load every
partition differs by writes in flight, and the scan waited for one record at a time. Scans now load 64
records at once, and counting reads only the index.

A second machine of the same kind did not carry it. Its commits took 5 ms in the standard run and 72 ms
with 40 M meters, already during the fill, with the nodes at a third of a core. We did not run `fio` there.

## Fourth round: how a load is consumed

On the shared development VM (AMD EPYC, family 26), where commit `bfc17c0` gave
650 k. A C loop over 256 random 234-byte records of a 480 MB array, in ns per record:

| Before the copy | One line, no copy | Header only, then the copy | All 5 lines, then the copy |
|---|---|---|---|
| Nothing | | 36 (stores alone) | |
| Byte loads, summed as integers | 15.7 | 58 | 62 |
| 8-byte loads, summed as integers | 12 | | 48 |
| Loads with no consumer | 8.6 | 39 | 29 |
| **Loads summed as floating point** | 8.6 | | **29** |
| `prefetcht0`, which Java lacks | 6.2 | | 17 to 21 |

So the earlier conclusions, "a random load costs 16 ns even with 64 in flight" and "prefetching the whole
record loses", came from the integer sum. Why the consumer matters is unknown; the VM has no performance
counters. C2 removes a load with no consumer, even a volatile one, so `Prefetcher` adds floats.

Each change against the commit before it, alternately, `measure --warmup=20 --duration=15` on 18 cores,
in thousands of writes per server CPU-second:

| Change | Before | After | Kept |
|---|---|---|---|
| Float sums; whole records and two index lines are prefetched | 651, 649 | 711, 674, 675 | yes |
| The coordinator sends each key's partition and hash, 10 bytes, so only it computes them | 680, 665, 692 | 718, 716, 715 | yes |
| One short loop for each step, over 128 keys | 705, 688, 698 | 735, 736, 651 | yes: 128 to about 100 ns in a loop over the table alone |
| One mixing round in a version's digest instead of two | | | yes: 4 ns in that loop, too little to resolve here |
| `MaxTrivialSize=35` (12 s, profiled) | 660, 726 | 662, 710 | yes, for RESP: 383, 377 before; 376 (8 s of steal time), 394 after |

The last flag fixes a defect that the profile shows better than the totals: C2 had left
`UnsafeApi.getFloat` as a call inside the prefetch loop in all three RESP profiles (4 to 5% of a node), and
other accessors in most profiles, because their call sites were cold during the first fill.

What did not work:

- One software-pipelined loop that loads the slot of key `i + 16` and the record of key `i + 8` while it
  writes key `i`: 348 ns against 154. Hardly any misses overlapped.
- Probing the first three or four slots without branches: 1 ns or less. Groups of 32 or 256 keys: 2 to 8 ns
  slower than 128. A copy loop of 8-byte words: slower than `copyMemory`.
- A CRC16 and XXH3 path for keys of 9 to 16 bytes: 24 ns against 31, a third of what sending them saves.
- `MaxInlineLevel=15`: 899 k against 905 k on a quiet machine. `InlineSmallCode=2500`: about 8% slower.
  `MinInlineFrequencyRatio=0`, `AVX3Threshold=0` and huge pages for the heap: within the noise.

A first comparison of the whole round on a separate machine (25 s runs) began with 777 k and 831 k against
905 k. Its host then took 25 to 59 s of steal time in each run: 575 k against 595 k and 658 k.

### The round as a whole, at commit `a61c1ac`

Against `bfc17c0`, alternately, on a separate machine with under 0.3 s of steal time in a run:

| Run | `bfc17c0` | `a61c1ac` |
|---|---|---|
| Standard, 15 s | 812 k, 847 k, 811 k | 946 k, 938 k, 851 k |
| RESP, 15 s | 515 k, 486 k, 459 k | 475 k, 479 k, 514 k |
| Pauses at 1.55 M writes/s: write p99 for the node's keys | 20.0, 20.4, 18.8 ms | 20.4, 28.3, 19.2 ms |

RESP gained nothing measurable. Its coordinator gets the records in a heap buffer, and so never takes
the fast path; copying them to native memory first is untried.

The 28.3 ms run had 8.5 M errors in its warm-up. Before that, on a host that took 26 to 84 s of steal time
in a run, two of three pause runs had 19 M and 30 M errors, with the load generator at 2.7 to 2.9 cores
and collections of up to 86 ms on the nodes. We suspected that the new fallback pages slow the first
fill. Fourteen cold starts of each commit, alternately, on the development VM
(`--write-rate=1550000 --warmup=17 --ramp-up=10 --duration=3`) showed the opposite: `bfc17c0` had 0.6 M to
4.8 M errors in every warm-up, and `a61c1ac` had 648 to 326,080 in four and none in ten. The older commit
did not run on the busy host, so a regression under steal time is not excluded. Why the overload lasts so
long there was not diagnosed.

## Against Valkey

The goal of 5 times is missed: 901 k against 196 k, where `767cba2` had 850 k against 197 k. On the busy
host the medians were 815 k and 140 k, or 5.8 times, but Valkey's runs there had other conditions than
Lumen's, and we do not count it. The goal needs 980 k, or 87% of the prototype, from a store that also
compares sequences, serves quorum reads and cleans its log. The largest items left are the kernel (29%),
finding and prefetching records (19%), copies (11%), comparing and replacing versions (9%) and the
sweep (6%).

## Fifth round: hashing and the client's wake-ups

The standard run now has TLS, 20 M meters and pauses; [batching.md](../decisions/batching.md) has the work in between.
This round began at `bdbb08d` and ended at `5fceea0`.

### Profile and roofline

One node in the standard run, by async-profiler, on a shared Emerald Rapids VM whose other CPUs were busy. It took
about 690 ns for each replica write. The floors are the design's, from Zen 3; * is an estimate.

| Part | ns per replica write | Floor |
|---|--:|--:|
| Table: six random cache lines, the comparison, the digest and the copy | 145 | 58 |
| Parsing, CRC16 and XXH3 | 94 | 10* |
| Kernel receive and send | 80 | 39* |
| TLS without the cipher; half of that on input is BoringSSL's copy in and copy out | 77 | 0* |
| Copy to the log, and checksum | 49 | 27*, with the next row |
| Cleaning | 47 | |
| Reads | 43 | 8* |
| AES-GCM | 33 | 30 |
| Commits | 36 | 10* |
| Event loop, compiler and the rest | 86 | 5* |

Hashing was furthest from its floor. In a microbenchmark it took 36 ns on an idle core, 44 once `ByteBuffer`'s profile
had seen mapped buffers, and 63 with other CPUs busy. So the cost is the number of instructions, probably because of a
busy sibling hyperthread. In the client, the I/O threads took 58% and the load generator 41%.

| Indexing 20-byte keys; variants take turns in one JVM | Best ns | Median ns |
|---|--:|--:|
| Before | 45 | 63 |
| CRC16 folds words with shifts, and looks up only the last one; keys are first copied to an array | 27 | 37 |
| **Shipped:** that CRC16, with keys read through native addresses | 22 | 29 |

A separate loop for each of the two hashes was 2 to 3 ns slower than one loop.

### Each change alone

Separate runs differ by 15%, which hides all of these. So a throwaway build chose its variant from the wall clock, in
phases of 0.2 or 0.4 s, and a script read the processes' CPU clocks at each boundary. Each figure is the change in CPU over
20 to 50 phases of one run, at 1 M writes/s to 20 M meters, without faults. Standard errors are 0.5 to 2.5 points.
On Zen 3 most neutral variants show about +1, so that control was probably low.

| Change | Server %, Emerald Rapids; Zen 3 | Client %, the same | Kept |
|---|---|---|---|
| Keys through native addresses (both sides have the new CRC16) | -7; -5 | | yes |
| The client polls for replies every 1 ms | -1; -6 | -9; -10 | yes |
| Prefetch 256 keys, not 128 | -1.5; -2 | | yes |
| Prefetch 32 keys | +2 | | |
| Prefetch only the header of a stored record | +4 | | |
| Clients linger 2 ms | 0; 0 | -6; -1 | no: adds latency |
| Clients linger 3 ms; also with one flush for each interval | -2 and -3 | -11 and -7 | no: adds latency |
| Nodes poll every 2 to 3 ms | -3; +2 to +4 | | |
| Nodes sleep before every poll, not only after an empty one | Zen 3: +2 | | |
| Commits every 4 ms; every 10 ms | +4; -3 | | no: 10 ms adds latency |
| Copy to the log with libc's `memmove` | 0 | | |
| One checksum call for 12 kB, and receive times through native addresses | 0; +1 | | |
| The sweep tests four slots with one branch | +1; 0 | | |
| That, without its prefetch | +4; 0 | | |
| Reads of 256 KiB | +1 | | |
| A flush at 128 KiB, not 96 | -1; 0 | 0; +1 | |
| That, with one output buffer for each flush | +1 | -1 | |
| The client hashes all keys of a call before it queues them | | -1 | |

We expected longer polls on the nodes to gain most, and they gained nothing that we could resolve. The client's poll also
helps the nodes, probably because on loopback the sender pays for the wake-up. It applies only after a call of at least
6 ms, and only with 1,500 events a second, so low load does not see it. It adds about 0.2 ms to p50 in the standard run.

The load generator no longer reads a batch's records again to check the outcomes, and keeps these in an array. By the
profile that is 4% of the client process. **It is no gain for applications**, but it is part of every client figure below.

Huge pages were tested by collapsing the memory of one node during a run, with another node as the control. The heap and
the code cache gained nothing. Netty's buffers gained 1 to 3%, at a noise of 2%, and were left alone.

All kept changes together, alternately on an otherwise idle Zen 3 VM, with
`measure_one_machine standard:1000000:--warmup=40:--duration=20`:

| Run | Commit | Wait for the host's CPUs, s | k writes per server CPU-second | Client µs per write | Write; read p99 in the pauses, ms |
|---|---|--:|--:|--:|---|
| 1 | `bdbb08d` | 8 | 171 | | 6,783; 6,619 |
| 2 | After | 0.3 | 680 | 1.72 | 11; 19 |
| 3 | `bdbb08d` | 0.3 | 628 | 1.97 | 11; 19 |
| 4 | After | 11 | 577 | 2.04 | 12; 21 |
| 5 | `bdbb08d` | 13 | 517 | 2.21 | 13; 21 |
| 6 | After | 24 | 575 | 2.01 | 12; 20 |

Run 1 failed 13.7 M requests. It was the first to touch the new VM's memory, and the host spent three times the usual CPU
on it. Later sittings touched all memory first, and had no such run. The guest's steal time understates a busy host: it
was 0.2 and 0.1 s in runs 4 and 6.

### The tie-break again

A disputed read that first asks all three homes (`lumen-experiments/patches/read-tie-break.patch`, without its part for
the server) needs a write-back only during a pause. So a node could poll less often, except for 20 ms after a write-back.

| With pauses, on Zen 3 | Server CPU, in phases | Read p99 in the pauses, ms; one separate run on a busy host |
|---|--:|--:|
| A poll every 2 ms | -3% | 27.6 |
| Sleep before every poll | -5% (+2% without faults) | |
| The tie-break | -2% | |
| That, with a poll every 2 ms unless there was a write-back | -5% | 24.3, and 30 to 43 in the first second |
| The same with 3 ms | -8% | |

None is shipped: each uses up the margin to 25 ms, or is not repeatable, and none reaches 720,000.

### RESP, HTTP and large values

- **RESP** at 600,000 writes/s, in phases: executing commands once for each socket read instead of each TLS record gave
  -2.6%, sizing a run's buffer at once -1.5%, and both -1.7%. Neither is shipped. Parsing and replies take a fifth of a
  node, and routing, encrypting and sending the two copies about as much. The Java client does the second part itself.
  A cold start at that rate, on 10 busy cores without the AOT cache, failed 0.1 M and 0.6 M requests in the warm-up.
- **HTTP with 64 KiB values** remains the worst gap. Base64 and the search for its end are the largest cost.
  Half of that is the JDK's Java loop, because with so few calls the compiler has not yet substituted its
  intrinsic. We changed nothing.
- **One Java client with 64 KiB values** needed no change. Beside 0.1.0 it wrote 11,800 and 13,100 a second, against
  8,000 and 7,900. The reported regression came from comparing two sittings.

### The goals, at commit `139182b`

[docs/performance.md](release-0.2.0-performance.md) has this sitting. Two later commits changed the relay path, which three nodes do not use.

| Goal | Three rounds | |
|---|---|---|
| 720,000 writes per server CPU-second | 610, 621 and 580 thousand; 44 to 49% of the prototype | Missed |
| Write and read p99 of 25 ms in the pauses | At most 12.5 and 23.3 | Met |
| Client plus server CPU 25% below 0.1.0 | 16, 13 and 12%, of which about 2 points are the load generator's | Missed |
| 6 times Valkey without TLS | 3.6, 2.9, 3.3 | Missed |
| 6 times Valkey with TLS | 6.4, (4.4, with missed copies), 5.1 | Missed |
| Pipelined RESP at 70% of the Java client | 70, 63 and 57% | Missed |
| 64 KiB writes as fast as 0.1.0 | 1.9, 1.8 and 1.6 times, but only the second with every third copy | Met in one valid run |

The host was busier during the new commit's rounds: the VM waited 36 to 73 s for its CPUs in each, against 1 to 4 s in the
shorter rounds of 0.1.0, Valkey and the prototype. The 680,000 above was a run of 20 s with no such wait.

Not diagnosed:

- At saturation one replica misses copies: 13% at 2.4 M small writes/s, and up to 5% with 64 KiB values. An open loop of 13,000
  such values a second stays up to 1 s behind, although the closed loop exceeds that rate.
- At 27,000 writes/s the nodes took 0.9 to 1.0 cores, and a lone Java write 1.7 to 1.9 ms. Commit `cefa4e7` had 0.7 cores and
  1.3 to 1.5 ms on a quiet host, in another sitting. The two were not run alternately, so a regression is not excluded.

The reconnect storm was not repeated, and has left the manual. Its last figures: 10,000 TLS clients were back 8.8, 8.7 and
11.1 s after the kill, and a Java client's write p99 in the worst second was 25, 10 and 15 ms.
