# The Kafka sink's flow control

Status: current.

## The problem

One task should drain 500,000 records/s, commit only acknowledged offsets, bound its memory, and let
unavailable keys delay only their own topic partitions.

## Options

| Option | Verdict |
|---|---|
| Write each poll and wait for it | Not built: 500 records in a round trip of 5 ms is 100,000/s. |
| Block on the client's backpressure | Not built: unavailable keys would fill the one limit that all topic partitions share. |
| Never block; pause the topic partitions that exceed their share of a full buffer | Built first: `lumen-experiments/patches/kafka-pause-only.patch` |
| **Block while half of the buffer is in flight; pause only for writes that failed or took over 250 ms** | Shipped; [skipping](kafka-isolation.md) later replaced most pausing |

Wrong guess: that pausing is free. With pausing alone, the worker was nearly idle for about 10 s of a
26 s drain. When the topic partitions with a backlog are paused, the consumer long-polls the empty ones
for 500 ms, and a resumed one waits for that fetch. `fetch.max.wait.ms=10` confirmed it, but a connector
cannot set its own consumer's defaults.

## Draining a backlog

`lumen-experiments/scripts/package_kafka_benchmark DIRECTORY`, then `DIRECTORY/run --backlog 10000000
--tasks 1 --partitioner true,true` with the cluster's options. Three nodes with TLS, the broker and the
worker shared a 32-core virtual machine with other jobs. Values have 200 bytes, there are 4 M keys, and
consumer settings are the defaults. The time runs from creating the connector to its last commit. The
first drain has a cold worker and cold nodes. Rows are in time order.

| Variant | Load average | First drain, thousand records/s | Second drain |
|---|---|---|---|
| Pausing only, on the data path of 0.1.0 | 26 | 469 | 386 |
| The same, with `fetch.max.wait.ms=10`, nodes warm | 26 | 714 | 813 |
| Shipped | 40 | 625 | 466 |
| Shipped | 48 | 444 | 550 |
| Shipped, under a profiler | 47 | 431 | 426 |
| Shipped | 148 to 63 | 486 | 605 |
| Pausing only | 79 to 90 | 394 | 524 |
| Shipped | 129 to 203 | 253 | 318 |
| Pausing only | 181 to 126 | 204 | 271 |
| Shipped | 77 to 70 | 318 | 365 |
| Pausing only | 60 to 81 | 283 | 325 |

Blocking won all six alternating comparisons, by 12 to 24%, but the machine's load matters more than
the variant. The task's thread is the busiest. Of its samples, 48% are Connect's conversion (26% for
the one header), 27% the consumer and 20% the sink, so tuning the sink further could gain a quarter at most.

### With isolation and `read_committed`

`measure_kafka_drain` runs one cold drain of 10 M records of 200 bytes by one task into three new nodes with TLS, with
default consumer settings (polls of 500 records). The idle machine was an AMD EPYC VM with 0.2 ms per synced write.
Thousand records/s:

| Machine | Commit 8fcc7be | Commit fbabed5 |
|---|---|---|
| 32 idle cores, alternating | 568, 644, 663 | 689, 683, 683 |
| 8 cores, at a load average of 47, 50 and 120 | | 685, 519, 496 |

The old commit also exceeds 500,000 on an idle machine, so the earlier misses came from the machine's load.
The two commits differ in the client and the nodes too; the sink's own share of the 6% was not measured.

A wall-clock profile of the task's thread had 47% in the consumer, 27% in Connect's conversion, 5% waiting for
Lumen and 19% in the sink. Its largest costs were encoding with the value's hash (4.4%) and parsing the sequence
(4.3%). Parsing the header's bytes without a string left 1.6% in a later profile.

One call for each replica set costs throughput if a poll has keys of many sets. With 100 sets emulated on three
nodes, one warm drain each gave 713,000 records/s with Lumen's partitioner and 556,000 with Kafka's (426,000 cold,
under the profiler). A hash set of the attempts took 7% of the thread there; a queue replaced it, which was not
measured by itself.

## The partitioner

The same program at `--rate 50000` with 5 tasks, against 30 local nodes with TLS, at a load average
near 100. Latency runs from a record's scheduled production until a read returns it. The CPU was
oversubscribed and the JVMs were still warming up, so these latencies do not rank the two.

| Run | Partitioner | p50, ms | p99, ms | Lumen's cores |
|---|---|---|---|---|
| 1 | Lumen's | 103 | 1,526 | 5.4 |
| 2 | Kafka's | 71 | 204 | 8.9 |
| 3 | Lumen's | 37 | 166 | 5.9 |
| 4 | Kafka's | 26 | 68 | 6.3 |

At 200,000 records/s into 30 one-core machines (commit 4cc93a6), from a record's production until a read
returns it:

| Partitioner | p50 | p99 | Lumen's CPU |
|---|---|---|---|
| Lumen's, two runs | 16 and 18 ms | 40 and 55 ms | 4.0 and 5.2 cores |
| Kafka's | 41 ms | 93 ms | 5.7 cores |
| Kafka's, in the first run after the start | 2.8 s | 3.9 s | 5.7 cores |

These four runs alternated, Kafka's partitioner first. A
drain of one task on those machines timed out with no result. Locally it fell to 253,000 records/s at a
load average above 100.

## Two hazards in Connect 4.3

Both come from reading `WorkerSinkTask`; neither was reproduced on a worker.

- If a write to the dead letter topic fails, Connect forgets the failed future, and commits again while
  it closes the task. So the sink keeps those futures too, and refuses every later commit.
- After a `RetriableException`, a rebalance discards the undelivered records but keeps their offsets. The
  first version threw one while Lumen was unreachable. Now the client connects in the background, and a
  failure to connect is an ordinary outcome.

## Checks of the tests

With the consumed offsets committed instead of the acknowledged ones, `KafkaFaultIT` and six unit tests
fail. The multi-process tests also passed once with the broker and the worker on JDK 17.
