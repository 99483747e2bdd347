# The record table

Status: current.

The goal was about 100 ns per 234-byte record for table and log together, at most 80 bytes of
overhead per record, and no pause above 10 ms. Command, hardware and caveats are in
[storage-engine.md](storage-engine.md). **The CPU goal was missed.**

## Layout

Each partition has its own open-addressing index, with the home slot taken from the top bits of the
key hash. Growth then rehashes a few thousand keys at a time, and an interval of positions is a range
of slots. A 16-byte slot holds the key hash, the record's address and 28 bits of the commit number,
so records need no header, and cleaning reads only indexes. Records are in size-class slabs. Sparse
pages are evacuated when that frees an eighth of the memory.

The table takes 267 to 286 bytes per 234-byte record from 400,000 to 40 M records. At 8 M records the
whole process grew by 288 bytes per record. The event loop allocates under 1 heap byte per write.

## The floor

`java --enable-native-access=ALL-UNNAMED -cp lumen-experiments/target/classes
io.lumen.experiments.storage.OverwriteFloor` only overwrites random records of a 480 MiB array:

| Prefetch | ns per record, four rounds |
|---|---|
| None (the loop is short enough to overlap its own misses) | 127-211 |
| Plain loads | 146-194 |
| `prefetcht0` through a critical downcall | 44-68 |

So on this machine, under this load, plain Java cannot reach 100 ns before any index or log exists.
Instructions were slow too: the first staged version needed 269 ns with 2,000 keys, all in the cache.

## Changes

Event loop CPU per write with `--rate 500000 --warm-up-cycles 1 --cycles 2`. Each pair ran at the same
time, twice. Rows are not comparable with each other. Only the floor program above is kept of the
rejected variants, which were edits of a few lines.

| Change | Before | After | Kept |
|---|---|---|---|
| Prefetch inside the lookup loops, through `ByteBuffer` (first version) | 1,484, 1,419 | 852, 819 | |
| Collect native addresses first, then load them in a loop with nothing else | 852, 819 | 720, 725 | yes |
| One branch per slot in the cleaner's sweep | 748, 751 | 711, 713 | yes |
| Index access by native address instead of `ByteBuffer` | 761, 750 | 668, 644 | yes |
| Also prefetch the index line after the home slot | 592, 639 | 616, 672 | no |
| Prefetch only the record's header and key | 592, 639 | 595, 630 | no |
| 16 / 256 keys per prefetch instead of 64 | 595, 630 | 605, 647 / 583, 633 | no |
| Reuse the prefetch's slot instead of probing again | 622, 599 | 616, 604 | no |
| Read stored records by native address | 616, 604 | 585, 567 | no: 5% for a second record decoder |
| `prefetcht0` from 16 bytes of machine code | 602, 629 | 529, 551 | no: 12% for x86-only executable data |

At the quietest moment (load average 22, saturated, a variant close to the shipped one) the store
took 359 ns on the event loop and 456 ns in total, at 1.88 M writes/s with the generator on the same
thread. The write-path prototype took 331 ns per replica write a few seconds later, network included.

The profile is flat. Per write the table touches about 10 cache lines that the prototype touches 5
of: the record (4.7), the slot (1.3), the partition's object (about 2) and the sweep (1.6). The last
two rejected rows are the known headroom. One flat array instead of partition objects is untried.

## Pauses

We expected rehashing to cause the pauses. The cause was page faults: the first access to a huge page
costs 4.6 to 8.9 ms of CPU in this VM, presumably because the host backs it in 4 KiB pieces.

Longest event loop CPU time of one batch while inserting (`--keys 7000000 --rate 150000`, one run):

| Version | Longest batch | Event loop ns per insert |
|---|---|---|
| Faults on the event loop | 28.6 ms | 1,080 |
| Huge pages faulted in ahead by other threads | 18.7 ms | 555 |
| Also: commit buffers in 4 KiB pages instead of doubling, index growth at a load that differs by partition, cleaning in steps | 8.7 ms | 537 |

The three changes of the last row were not separated. A saturated run to 40 M records still had
batches of 18 ms of CPU, whose cause we did not find. Elapsed pauses reached 200 ms at a load average
of 146, and say nothing about the table; they need a quiet machine. Inserts faster than the host
supplies memory (about 200 MB/s here) still waited for it.

### No wait for a huge page

On separate machines the longest batch was 11.2 ms, 10.9 ms of it in `HugePageSupply.takePage`
([fleet.md](../measurements/fleet.md#pauses-while-a-table-grows) has the method). We guessed that two ready pages were too
few for a burst. A trace with timestamps, and with `Libc.call` added, showed other causes:

1. **The first huge page was requested when it was needed.** On all three nodes the only batch over 10 ms
   came about 3 s into the load, and waited for a thread start and one whole fault. More ready pages would
   not have helped.
2. **`munmap` on the event loop took up to 9.1 ms**, when index growth emptied a page. All huge pages
   had merged into one mapping, and splitting it needs the lock that a supply thread's fault holds.
3. **Waking a supply thread took 3 to 6 ms** in a method that no longer blocked. We infer that the thread
   woke on the event loop's core and preempted it; no scheduler trace confirms that.

Now `PagePool` maps 4 KiB pages if no huge page is ready. Once no fault is in flight, each commit copies up
to two such pages into ready huge pages, and moves those to the old addresses with `mremap`, so that native
addresses stay valid. Huge pages are slices of 128 MiB regions with gaps between them, released ones are
reused, and the threads start with the store and run under `SCHED_BATCH`.

Each row is a node on a new four-core VM that grew to 111 M records at 450,000 writes/s, all on the code
of bfc17c0 otherwise. Times are elapsed milliseconds, and the hosts were shared. Rings with the same run
number ran at the same time. The first two fixes were not measured separately.

| Version | Run | Steal time | Page acquisitions of 3 ms or more (longest) | Longest page release | Longest batch | Batches over 10 ms | Passes over 10 ms: growth, overwrites |
|---|---|---|---|---|---|---|---|
| Before | 1 | 2.3% | 6 (11.3) | 6.4 | 11.7 | 1 | 428, 394 |
| | 1 | 4.3% | 10 (10.7) | under 3 | 11.0 | 1 | 221, 108 |
| | 1 | 10.2% | 24 (16.1) | 9.2 | 16.7 | 1 | 2,023, 729 |
| Without `SCHED_BATCH` | 1 | 1.0% | 2 (4.1) | under 3 | 10.2 | 1 | 71, 26 |
| | 1 | 1.7% | 12 (6.4) | under 3 | 11.5 | 1 | 1,660, 203 |
| | 1 | 11.3% | 15 (6.0) | under 3 | 18.4 | 2 | 368, 134 |
| | 2 | 2.4% | 5 (5.7) | under 3 | 7.3 | 0 | 209, 351 |
| | 2 | 3.1% | 5 (4.8) | under 3 | 7.6 | 0 | 101, 45 |
| | 2 | 10.5% | 22 (6.0) | under 3 | 6.9 | 0 | 608, 115 |
| Shipped | 2 | 1.9% | 2 (3.2) | under 3 | 9.4 | 0 | 602, 616 |
| | 2 | 2.0% | 0 | under 3 | 8.2 | 0 | 61, 22 |
| | 2 | 2.6% | 0 | under 3 | 8.6 | 0 | 59, 6 |
| | 2 | 3.5% | 1 (4.4) | under 3 | 8.9 | 0 | 148, 40 |
| | 2 | 3.8% | 2 (4.3) | under 3 | 11.4 | 2 | 490, 148 |
| | 2 | 13.4% | 19 (8.0) | under 3 | 14.7 | 9 | 1,620, 60 |

The wait that every node had is gone, and **the bound of 10 ms is still not met on every node.** The
longest remaining batches contain no page acquisition; the trace attributes 2 to 4 ms of three of them to a
collection, and one to an index growth. The rest is unattributed, and elapsed time cannot separate work
from steal time and preemption.
Passes over all connections exceed 10 ms without growth too. They did so more often than in the earlier
run, in both versions; the load machines had two cores here, and we did not look for the cause.

One huge page fault remains on the event loop: a commit buffer faults in its next 2 MiB when a commit is
larger than any before it. That is the likely cause of the longest `CommitBuffer.append`, 9.5 ms. Touching
both buffers at start would cost 132 MiB per node.

A saturated fill still ends on huge pages. `StorageBenchmark --keys 10000000 --warm-up-cycles 0.5
--cycles 1` ran once per version on each of the six VMs of run 1, in alternating order, after their memory
had been used (steal time 0 to 6%; before `SCHED_BATCH`):

| Version | Anonymous memory in huge pages | Inserts/s | Pause p99.99, inserting | Overwrites/s |
|---|---|---|---|---|
| Before | 95.4 to 95.5% | 1.39 to 1.96 M | 8.7 to 16.1 ms | 1.76 to 2.42 M |
| After | 95.9 to 96.0% | 1.27 to 2.14 M | 4.4 to 19.1 ms | 1.59 to 2.86 M |

The old version had the faster overwrites on four VMs and the new one on two; the means are 2.17 and 2.13 M.

Considered, and not built:

- `MADV_COLLAPSE` instead of the copy. It blocks access to the page while it fills a new huge page, which
  is the slow fault again.
- `SCHED_IDLE` for the supply threads. A node that saturates its core would get no huge pages.

Limits: promotion runs only when commits do. Each promoted page stays a separate mapping, of which Linux
allows 65,530 by default, about the page count of the largest table; these nodes had at most 753 mappings,
against 685 before.

A partition's index grows in one step, so millions of keys under one hash tag would pause the loop.
