# The record table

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
supplies memory (about 200 MB/s here) still wait for it.

A partition's index grows in one step, so millions of keys under one hash tag would pause the loop.
