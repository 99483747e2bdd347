# Lumen, Valkey Cluster and Cassandra, in release 0.2.0

Status: current for that release. [Benchmarks](../../docs/internals/benchmarks.md) has the main figures.

The three stores ran in turn on the same 30 two-core machines, at the [fleet's](release-0.2.0-scale.md) load per node:
4 M meters, 270,000 writes/s and 40,000 reads/s of 200-byte values. Each keeps three copies, and acknowledges
a write once two are on disk. Latencies are in milliseconds. Each column is one run, with no error and no wrong
answer.

| | Lumen (bdbb08d) | Valkey Cluster 9.1.0 | Cassandra 5.0.9, 30 wide partitions | Cassandra 5.0.9, a partition per meter |
|---|---|---|---|---|
| Share of the load | All | All | All | **5%**; it saturates at about 7% |
| Write p50 | 4.0 | 19 | 25 | 6.7 |
| Write p99 | 15 | 82 | 52 | 28 |
| Write p99 during a pause | 18 | 2,392 | 79 | 52 |
| Read p50 | 4.8 | 6.4 | 21 | 6.8 |
| Read p99 | 18 | 36 | 49 | 28 |
| Read p99 during a pause | 27 | 2,359 | 61 | 65 |
| Cores of the server processes | 7.2 | 7.0 | 28.0 | 21.2 |
| Cores of the server machines, of 60 | 17.1 | 20.8 | 31.3 | 37.8 |
| Cores of the load machines, of 20 | 4.9 | 5.2 | 3.7 | 4.9 |

At this load, Lumen and Valkey use about the same CPU. [Performance](release-0.2.0-performance.md) compares them at higher rates per node.

## Method

- One generator, that of [`lumen bench`](../../docs/internals/testing.md#bench), drives all three from five four-core machines. The load is
  open-loop, and every answer is checked. Except in the last column, each client has a fifth of the hash range.
- There are no reordered writes and no hot writers, because Valkey's `SET` does not compare sequences.
- Latency and CPU are for 60 s, after 120 s at the full rate. Then three nodes get SIGSTOP for 2 s, 10 s
  apart. The table has the worst of the three pauses, for all requests that were due in it.
- The machines are AMD EPYC VMs with 8 GiB on shared hosts, and their speeds differ by up to a factor of 2. A
  synchronous 4 KiB write took 0.8 to 6.0 ms (median 1.3). Their network is a user-space tunnel, which is
  in the machines' CPU figure. It makes each packet costly, which hurts the last column most.

| Store | Settings |
|---|---|
| Lumen | Defaults, TLS, and the Java client |
| Valkey | 10 primaries and 20 replicas with `appendfsync always`. Every 2 ms, a pipeline of `SET`s ends with `WAITAOF 1 1`; reads have their own pipelines. The paused nodes are primaries. In its favour: replication has no TLS, no AOF rewrite falls in the run, and a read asks only the primary. |
| Cassandra | TLS, `QUORUM`, batch commit log, trie memtables, no compression, a token-aware driver with speculative execution, and the sequence as the timestamp. In its favour: earlier runs had warmed its JVMs. |
| With wide partitions | The client hashes meters into 30 partitions. Every 20 ms it sends each one batch of writes and one query. |
| With a partition per meter | The usual schema, with one statement for each request |

[The journal](peers.md#thirty-machines) has every setting that was tried.

## Commands

Build the kit, copy it to each machine, and run the other commands in it. The peers accept unauthenticated
clients, so use a private network.

    lumen-experiments/peers/fleet/build-kit.sh lumen-cli/target/lumen-VERSION.tar.gz KIT
    ./server.sh start DIRECTORY STORE INDEX HOST...      # on each server; STORE is lumen, valkey or cassandra

For Lumen, then run `lumen init --nodes 30`. For Cassandra, run one short load alone, which creates the table.
With a start time `T` in Unix seconds:

    ./load.sh STORE HOST --meters 4000000 --share-count 5 --share-index I --start-at $T \
        --warmup 120 --duration 90 --histogram load-I.hlog OPTIONS
    ./server.sh measure DIRECTORY $((T + 120)) $((T + 180))
    ./server.sh pause DIRECTORY $((T + 182))             # server 3; then 12 at 192, and 21 at 202
    ./load.sh report --interval $((T + 120)),$((T + 180)) --interval $((T + 182)),$((T + 184)) load-*.hlog

| Column | `OPTIONS` |
|---|---|
| Lumen | `--write-rate 54000 --share-by-partition` |
| Valkey | Lumen's, and `--linger-millis 2 --in-flight 128` |
| Cassandra, wide partitions | Lumen's, and `--buckets 30 --linger-millis 20 --in-flight 4 --speculation-millis 500` |
| Cassandra, a partition per meter | `--write-rate 2700` |
