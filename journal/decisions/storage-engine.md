# Storage engine: a table in memory over a recycled log

Status: current.

Every write is `max(stored, new)`, so it reads the stored version first, and nearly every key is
overwritten every 15 s. The question was whether that justifies an engine of our own.

## Method

    mvn -q -pl lumen-experiments -am compile dependency:build-classpath -Dmdep.outputFile=target/classpath
    java --enable-native-access=ALL-UNNAMED -XX:+UseSerialGC -Xmn16m \
        -cp lumen-experiments/target/classes:$(cat lumen-experiments/target/classpath) \
        io.lumen.experiments.storage.StorageBenchmark --directory EMPTY_DIRECTORY OPTIONS

One replica without a network: 2 M keys, 234-byte records, batches of 256, a commit every 5 ms, 5%
of the meters silent, then Zipf reads of which every answer is checked. "Total" is the CPU of the
whole process (compiler, writer and compaction threads included) without generating and indexing the
batches. "Caller" is the part on the event loop.

All storage figures come from a 32-core AMD EPYC VM with ext4 that was **heavily shared**: the load
average was 15 to 180, and the same code varied by a factor of 1.6. Compared variants therefore ran
at the same time. Elapsed times and throughputs mean little. Fsync latency was not recorded.

## Results

Three runs each. RocksDB ran saturated with `--warm-up-cycles 0.5 --cycles 1` (blind: 1 and 2), the
others with `--rate 400000 --warm-up-cycles 2 --cycles 3`.

| `--engine` | Total ns per write | CPU ns per read | Disk bytes per record byte | Resident MB |
|---|---|---|---|---|
| `store` (shipped) | 795, 851, 847 | 485, 546, 517 | 1.04 | 641-653 |
| `store_buffered` | 862, 917, 944 | 518, 539, 577 | see below | 651-693, plus page cache |
| `log_values` | 507, 601, 549 | 107,660, 60,604, 77,262 | 1.02 | 140-144 |
| `log_values_buffered` | 516, 611, 583 | 1,760, 2,126, 2,443 | see below | 148-152, plus page cache |
| `rocksdb` | 23,179, 25,229, 26,422 | 13,014, 15,057, 16,598 | 3.21 | 1,259-1,299 |
| `rocksdb_blind` | 9,450, 9,690, 10,606 | 12,003, 16,337, 12,200 | 3.30-3.52 | 217-299 |

**RocksDB** costs 30 times as much per write, and 12 times without the sequence check, which no
correct replica can omit. It had Bloom filters, no compression, a block cache larger than the data
and 128 MiB memtables, but one `get` per key instead of `multiGet`, and no further tuning.

**Direct I/O** saves 8% of the total by itself, all of it on the writer thread. It also keeps a log
that nobody reads out of the page cache, and makes recovery read the device. The kernel charged
buffered runs 1.7 to 3.0 bytes per record byte in `/proc/self/io`. That probably counts whole large
folios as dirty; we did not check it at the device, so it played no part in the decision.

**Values read from the log** were closer than expected. We guessed that reading the log back to
clean it would cost more than overwriting a record in memory. It costs less: sequential reads are
cheap, and the random overwrite is the table's main expense. At 27 replica writes to 8 replica reads:

| Engine | CPU µs per 27 writes and 8 reads |
|---|---|
| `store` | 27 |
| `log_values` | 670 |
| `log_values_buffered` | 32 |

If only one of a read's two replicas fetches the value, the buffered variant ties (about 24 against
25). It is a lower bound, though: it has no digests, no index growth, no key comparison and no writer
thread. Its reads are cheap only while the page cache holds the log, which is twice the table's size,
and one miss blocks the event loop for a disk read (0.3 to 1.4 ms in the direct runs). Repair and
scans would read at random too. Values stay in memory. The choice should be revisited if a node must
ever hold more data than memory.
