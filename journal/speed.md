# CPU per write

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

Hardware and command are in [docs/performance.md](../docs/performance.md). Properties named `lumen.*`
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

## Unsolved: a pause at 60% of saturation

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
