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
