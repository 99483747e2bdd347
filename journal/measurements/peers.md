# Valkey and Cassandra on the standard run

Status: current for the commits that it names.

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

## Thirty machines

`docs/peers.md` has the final table, the method and the commands. This section has the other runs.

The driver above is closed-loop, so it has no latency to report. `lumen-experiments/peers/fleet` instead implements
the `Transport` of `lumen bench` for each peer, so schedule, keys, checks and histograms are the same code for all
three. A peer's records are timed one by one; Lumen's complete with the slowest record of their call.

The order was Valkey's first tuning, Cassandra, Valkey's second tuning, Lumen, and Valkey's final run, within 35
minutes. There was no time for three alternating runs of each. Steal time on the 60 server cores was 6.1 cores for
Lumen, 3.8 for Valkey, and 2.4 and 3.5 for Cassandra. No run had a wrong answer. Latencies are in milliseconds.

| Write and read p99 during each pause | Server 3 | Server 12 | Server 21 | Slowest request |
|---|---|---|---|---|
| Lumen | 18, 20 | 17, 18 | 16, 27 | 79 |
| Valkey | 2,392, 2,359 | 2,196, 1,819 | 2,130, 2,146 | 2,884 |
| Cassandra, wide partitions | 50, 55 | 79, 61 | 50, 54 | 684 |
| Cassandra, a partition per meter | 40, 65 | 29, 57 | 52, 45 | 169 |

Lumen's lead in CPU on one saturated machine does not appear at this load: 7.2 cores against Valkey's 7.0, although
Valkey encrypts no replication and reads one copy. Neither was profiled here.

### Valkey

Runs of 10 to 12 s after 7 to 15 s, with TLS on replication, except for the last row. With 30 primaries, each
machine has one primary and two replicas.

| Primaries | Pipelines in flight for each | Linger | Write p50 | Write p99 | Failed writes | Server cores |
|---|---|---|---|---|---|---|
| 10 | 1 (4 of 5 clients ran) | 0 | 5,341 | 5,898 | 91% | 1.7 |
| 10 | 4 | 1 | 236 | 5,374 | 2.3% | 6.8 |
| 30 | 4 (3 of 5 clients ran) | 1 | 42 | 5,833 | 0.2% | 6.3 |
| 30 | 8 (1 of 5 clients ran) | 5 | 22 | 94 | 0 | 2.4 |
| 10 | 64 | 2 | 24 | 967 | 0 | 7.2 |
| 10 | 64 | 5 | 27 | 5,931 | 7.6% | 7.1 |
| 30 | 64 | 2 | 23 | 5,145 | 1.6% | 10.3 |
| 30 | 64 | 5 | 25 | 5,472 | 3.3% | 10.4 |
| **10, replication without TLS** | **128** | **2** | **19** | **82** | **0** | **7.0** |

Two settings made Valkey fail on machines that were mostly idle. We reproduced both with three nodes on one machine,
at 27,000 writes/s. The explanations are inferred from that behaviour, not from Valkey's source.

- **`WAITAOF` needs many connections.** One connection completed exactly one pipeline a second; 4 had a p50 of 256 ms,
  and 64 of 23 ms. A replica seems to answer the request for its offset before its fsync, and to report again only when
  another `WAITAOF` asks, or after a second.
- **With TLS, a replica on a slow disk falls behind.** With 5 ms added to `fdatasync`, every write timed out with
  `tls-replication yes`, also with `io-threads 2`. With `no`, none did (p50 62 ms, p99 109 ms). With TLS, a replica seems
  to read one record for each fsync.

30 primaries without TLS on replication were not tried, and neither was the pause of a replica. The clients that are
missing from three rows, and all those of two more runs, were our mistakes: they were not ready at `--start-at`, or read the
slot map before the cluster had formed.

### Cassandra

First, three nodes with two cores each on one machine, at 27,000 writes/s, with 3 partitions, a linger of 5 ms and 4
batches in flight, for 15 to 30 s after 80 s. Other jobs kept the load average at 65 to 98, so this ranking is weak.

| Memtable | Collector | Write p50 | Write p99 | Cores per node |
|---|---|---|---|---|
| `offheap_objects` | Parallel | 9.2 | 104 | 1.19 |
| **`offheap_buffers`** | **Parallel** | 8.7 | 172 | 0.89 |
| `offheap_buffers` | G1, with a goal of 50 ms | 13 | 100 | 1.27 |
| `offheap_buffers` | Shenandoah | 16 | 1,049 | 1.41 |
| `offheap_buffers` | ZGC (3% of the writes failed) | 3,949 | 6,160 | 1.26 |

Then on the 30 machines, in this order and without a restart:

| Partitions | Linger | In flight | Speculation after | Warm-up and run | Writes/s | Write p50 | Write p99 | Errors | Server cores |
|---|---|---|---|---|---|---|---|---|---|
| 10 | 5 | 8 | 100 | 60 s, 20 s | 270,000 | 72 | 5,374 | Only in the warm-up | 34.4 |
| 30 | 10 | 4 | 100 | 15 s, 20 s | 270,000 | 27 | 1,622 | 0 | 36.4 |
| 10 | 10 | 8 | 100 | 120 s, 60 s | 267,247 | 74 | 5,734 | 165,156 | 32.3 |
| Per meter, closed loop | | | 100 | 45 s, 15 s | 19,428 | 28 | 2,277 | 499 | 26.5 |
| **Per meter** | | | 100 | 120 s, 60 s | 13,500 | 6.7 | 28 | 0 | 21.2 |
| **30** | **20** | **4** | **500** | 120 s, 60 s | 270,000 | 25 | 52 | 0 | 28.0 |

- Wrong guess: that Cassandra could not sustain this load with any schema. Unlike the driver above, this one
  also batches reads, with `meter IN ?` on one partition.
- The last row changed the linger and the speculation delay together, on warmer JVMs, so the gain of each is unknown.
- With a partition per meter, no rate between 13,500 and the closed loop's 19,428 writes/s was tried. In the closed
  loop the machines had 45.5 busy and 6.9 stolen cores of 60, and one node timed out new connections.
