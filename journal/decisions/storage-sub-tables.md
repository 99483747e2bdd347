# Keys under one hash tag (D5)

Status: current.

A partition had one hash table, and a key's slot came from the top bits of its hash. Imports of an export
and copies deliver keys in that order, so they formed one probe sequence. Growing, comparing and dropping
a partition also took one step of its size.

Now a partition is an extendible hash of sub-tables of at most 2,048 slots, each with its own count and
digest. Slots come from the low bits. A dropped partition is freed in steps of 4,096 slots or 4 MiB.

All figures are from a shared 32-core AMD EPYC VM at load averages of 40 to 700.

## End to end

    lumen-experiments/scripts/measure_hash_tags DIRECTORY PORT KEY_COUNT plain    # and '{tag}'

Three cold nodes without TLS, 200-byte values, spread and tagged runs alternating; elapsed seconds.
"Join" is a disk replacement, which copies every key. "Repair" is the background repair of 1% of the
keys after a pause, and includes its delay of 15 s.

| Keys | Import in key order | Import of the export | Join | Repair | Export |
|---|---|---|---|---|---|
| 0.1.0: 0.5 M, spread | 5.5 | 4.2 | 6.3 | | 3.2 |
| 0.1.0: 0.5 M, one tag | 3.2 | 36.2 | 37.9 | | 3.5 |
| 0.5 M, spread | 6.0, 7.0, 13.8 | 4.1, 8.8, 10.1 | 4.1, 6.9, 8.8 | 17.1, 17.2, 17.3 | 3.9, 4.7, 9.1 |
| 0.5 M, one tag | 4.3, 8.1, 9.8 | 4.0, 5.5, 10.0 | 3.7, 5.0, 8.2 | 21.9, 21.8, 22.2 | 3.8, 5.8, 10.9 |
| 5 M, spread | 17.4, 26.3, 27.9 | 13.3, 30.5, 26.4 | 11.1, 15.0, 14.6 | 39.5, 39.9, 39.9 | 5.6, 10.6, 11.0 |
| 5 M, one tag | 18.9, 25.2, 30.1 | 17.7, 30.2, 23.0 | 12.2, 15.8, 16.5 | 52.8, 53.3, 53.4 | 25.2, 36.9, 28.7 |

On 0.1.0 the script's repair step ended after 0.1 s, before repair could have begun, so it gives no
figure. 0.1.0 was not run with 5 M keys. **Export of one large partition is still several times slower**,
probably because its workers divide the ring by partition.

## Cost to ordinary writes

Separate processes differed by more than the effects, so `AlternatingBenchmark` loads the builds into one
JVM and lets them take turns. The log was on tmpfs. Event-loop CPU in ns; compare only within a group.

| Group | Build | Insert | Overwrite, by cycle |
|---|---|---|---|
| 2 M keys | One table per partition | 613 | 267, 233, 206, 215, 226 |
| | Split at 1,024 slots | 928 | 273, 227, 208, 215, 224 |
| | The same, prefetching the objects of absent keys | 592 | 269, 226, 211, 225, 230 |
| 14 M keys | One table per partition | 521 | 291, 232 |
| | Split at 1,024 slots: every partition has split | 1,146 | 380, 309 |
| | The same, with that prefetch and a separate first loop in a split | 622 | 357, 294 |
| 14 M keys | As the previous row | 640 | 333, 295 |
| | With a loop that only prefetches the directories | 652 | 324, 296 |
| | With all directories in one array | 616 | 313, 295 |
| | Split at 2,048 slots: none has split | 517 | 250, 219 |
| 14 M keys | One table per partition | 481 | 226, 211, 190 |
| | **Shipped**: split at 2,048 slots | 441 | 239, 211, 194 |

We guessed that cache misses on the directories caused the 60 ns of a table whose partitions have all
split. Two variants that remove them gained nothing. A profile spreads the time over the prefetch loop,
a method that is no longer inlined, and the cleaner's sweep. That cost of about 25% should therefore
return, by extrapolation, on a node that holds all partitions and more than about 21 M keys.

A larger threshold would postpone it further, but a query for part of a sub-table now reads all of its
slots. For that reason the eight child digests of an interval are computed in one pass.

## Options that were not built

- **Ordered slots, and a split after a long probe sequence.** A threshold that random keys never reach is
  some hundreds of slots, which sorted keys would then probe on average.
- **Low bits in one table per partition.** It fixes the inserts, but every interval query would read the
  whole partition.

## What still grows

The directory has at most 65,536 elements, which bounds its doubling and a sum over sub-tables. Beyond
about 80 M keys in one partition, or for keys chosen to share 16 hash bits, sub-tables grow instead. The
slab allocator still searches and sorts a list with one element per 2 MiB page.
