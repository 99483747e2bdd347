# Valkey and Cassandra on the standard run

## The problem

Lumen's speed target is five times the fastest peer's writes per server CPU-second. The first peer
figures (Valkey 81,000 to 127,000, Cassandra under 10,000) came from 20 s runs with little tuning.
A ratio against an untuned peer means nothing, so both were tuned and rerun.

## Method

```sh
lumen-experiments/peers/run.sh valkey            # MSET, no sequence check
lumen-experiments/peers/run.sh valkey-checked    # a Lua script compares sequences first
lumen-experiments/peers/run.sh cassandra
```

Each command installs the peer, starts three nodes on loopback, writes all 2 M meters once, warms
up, measures 60 s, prints one line and removes its data. It needs a JDK 17, and micromamba for
Valkey. The drivers are a separate Maven project, which `mvn verify` does not build.

- The load is closed-loop and saturating, so no latency is reported. Records are an 8-byte sequence
  and 200 random bytes. There are 4 reads (Zipf, exponent 0.99) for 27 writes.
- Every read is checked, byte for byte, against what was acknowledged. One second after the load,
  10,000 meters are read from each replica alone. No run had a wrong answer or a stale replica.
- Server CPU is user and system time of the three processes and their children (AOF rewrites).
- **Valkey 9.1.0:** a primary and two replicas, all with `appendfsync always`. Each pipeline ends with
  `WAITAOF 1 1`: synced on the primary and on one replica. Its guarantees are weaker than Lumen's:
  there is no failover, and a read can return a write that no replica has yet.
- **Cassandra 5.0.9:** replication factor 3, `QUORUM`, group commit (5 ms, direct I/O), trie
  memtables, no compression, the sequence as the write timestamp. Each batch is 1,000 rows of one
  partition. That is its best case, and one that independent meters could not produce.

Hardware: a 32-vCPU AMD EPYC virtual machine with one virtio disk; fsync latency was not measured in
these runs. Valkey and its driver were pinned to 4 cores, Cassandra and its driver to 6 others, and
the two ran at the same time. **Other jobs used the same cores and disk**, with load averages of 17
to 160. The rates below are therefore far under what either peer can do, and the figures per
CPU-second are noisy. Run the peers again beside Lumen before quoting a ratio.

## Results

Three 60 s runs each, in the order in which they ran; the machine grew busier throughout.

| Peer | Writes per server CPU-second | Writes/s | Server cores | Client cores | Steal, cores of 32 |
|---|---|---|---|---|---|
| Valkey, no sequence check | **151 k, 165 k, 165 k** | 190 k, 77 k, 84 k | 1.26, 0.47, 0.51 | 0.28, 0.14, 0.15 | 2.0, 2.0, 2.9 |
| Valkey, sequence check | 117 k, 109 k, 106 k | 93 k, 53 k, 40 k | 0.79, 0.49, 0.38 | 0.14, 0.09, 0.08 | 0.9, 2.2, 3.1 |
| Cassandra | 11.4 k, 9.6 k, 8.0 k | 49 k, 24 k, 11 k | 4.32, 2.45, 1.38 | 0.21, 0.11, 0.09 | 0.3, 2.2, 1.9 |
| Cassandra, `--reads-per-write 0` (one run) | 52 k | 130 k | 2.50 | 0.21 | 2.6 |

The best Valkey figure of any run was **210 k** (350 k writes/s): 10 s, with AOF rewrites off, so
with a log that grows without bound. On a quiet machine the standard run may come close to it.

## Tuning Valkey

Runs of 10 to 12 s with AOF rewrites off and no sequence check; every run is listed. Options go after
the peer's name, and server settings in `SERVER_OPTIONS`. Huge pages were off except where named.

| Writes per pipeline | Connections | Keys per command | Other | Writes per server CPU-second |
|---|---|---|---|---|
| 2,000 | 16 | 1 | | 77 k |
| 2,000 | 16 | 16 | | 110 k |
| 2,000 | 16 | 100 | | 145 k, 154 k, 123 k |
| 2,000 | 16 | 500 | | 104 k |
| 2,000 | 16 | 100 | `io-threads 2` | 17 k |
| 2,000 | 64 | 100 | | 128 k |
| 200 | 16 | 100 | | 123 k |
| 100 | 256 | 100 | | 165 k, 123 k |
| 500 | 64 | 100 | | 191 k, 177 k, 170 k |
| 500 | 64 | 50 | `repl-backlog-size 1mb` | 180 k, 117 k |
| **500** | **64** | **100** | **transparent huge pages** | **210 k, 205 k** |

With the sequence check, 16, 100 and 500 keys per script call gave 98 k, 87 k and 93 k, which is
within the noise. The following are 60 s runs with the last row's settings.

| AOF rewrite | Writes per server CPU-second |
|---|---|
| Valkey's default: at 100% growth | 91 k |
| **At 400% growth, and 2 GB or more** | **151 k, 165 k, 165 k** |
| The same, without huge pages | 167 k |
| Never | 164 k |

- The rewrite threshold matters most. At the slower rates a 60 s run holds only about two rewrites.
- Wrong guess: that longer pipelines are cheaper. Many connections with 500 writes each beat them.
- I/O threads used 3.6 cores for a third of the rate. Three servers with two threads each were
  competing for 4 cores, so this does not show their throughput on a large machine.
- Huge pages gained about 20% in the short runs, and nothing in the one long comparison.
- One tuning run failed before any load, when `connect` returned "Cannot assign requested address".
  The cause was not diagnosed, and it did not recur.

## Tuning Cassandra

| Rows per batch | Batches in flight | Other | Warm-up and run | Writes per server CPU-second |
|---|---|---|---|---|
| 100 | 64 | | 30 s, 20 s | 7.6 k |
| **1,000** | **16** | | 25 s, 20 s | 10.3 k |
| 1,000 | 16 | `column_index_size: 2KiB` | 25 s, 20 s | 9.2 k |
| 1,000 | 16 | `column_index_size: 2KiB` | 60 s, 60 s | 10.8 k |
| 1,000 | 16 | no reads | 25 s, 20 s | 51 k |

Reads take four fifths of Cassandra's CPU, about 0.5 ms each: they fall in different partitions, so
each is a request of its own. Even with no reads it stays at a third of Valkey's figure, so its
commit log and garbage collector were not tuned further.
