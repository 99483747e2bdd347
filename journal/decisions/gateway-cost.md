# The cost of a write through RESP, HTTP and the sink

Status: current.

[poll-interval.md](poll-interval.md) has later profiles and results.

## Problem

The goal was 1.6 times the writes per CPU-second of 358eb0c. The plan was to pass whole runs of records to the coordinator,
without routing and copying each. The profile does not support that plan, and the goal is missed.

## Profile

async-profiler on one of three nodes, at 300,000 writes/s with TLS, on a busy machine, at c44548b1. Percent of the process's CPU:

| Part | RESP | HTTP |
|---|--:|--:|
| Storing and reading replicas | 20 | 19 |
| TLS and sockets, three copies of each record | 25 | 21 |
| Parsing and replies | 11 | 20 |
| Write order and quorum | 8 | 5 |
| **Routing each record, and gathering a frame** | **4** | **3** |
| Log writer and commits | 9 | 6 |
| Compiler | 8 | 11 |

No single method has over 5%. A pass-through would gain at most the bold row, and only for runs of one replica set, so it was not built.

## Options

| Change | Result |
|---|---|
| RESP resets, deletes and `METER.VERSION` are records of the pipeline | Shipped. Each reset had waited for an empty pipeline, and so for its own commit. |
| `METER.PUTAT` takes the fast parser | Shipped; not measured. |
| The commands of one socket read form one request, instead of one for each TLS record | Shipped; not measured by itself. |
| `PlainRecordParser` for JSON in ASCII without escapes; bodies up to 128 KiB stay on the event loop | Shipped. |
| Fewer socket polls at this rate (`low-load-polling.patch`), on 5 CPUs | Lost: 147, 142 and 139 thousand for polls of 256, 512 and 64 KiB, against 153 for 358eb0c. At that CPU load the pacer's interval is long already. |

The first `PlainRecordParser` took at most 18 digits. `bench` writes sequences of 19, so every body went to Jackson, now on the event
loop, and p50 rose to 516 ms. Only a profile showed that. A body with an escape or other characters still costs what it did.

## Result

daddde4e against 358eb0c, alternating, with the other changes of that period. `measure_one_machine`, 8 s measured after 25 to 30 s.
The compiler was still busy in daddde4e, with 57 to 202 ms/s in each node against 13 to 27.

| Case | Thousands of writes per CPU-second | 358eb0c | Ratio |
|---|---|---|---|
| `resp:300000`, 8 CPUs | 156, 146 | 154, 151 | 1.0; p50 is 12.6 ms against 9.7 and 11.2 |
| `http:300000`, 8 CPUs | 158, 137 | 119, 114 | 1.3, 1.2 |
| `large:1000` in RESP; in HTTP; 4 CPUs, 10 s of warm-up | 0.75; 0.67 | 0.51; 0.73 | 1.5; 0.9 |
| The sink at 27,000 records/s, nodes only, 4 CPUs | 46 | 40 | 1.1; p99 until visible was 220 ms against 28 |

The last two rows are single runs. One connection with pipelines of 200 makes 25,000 resets or 33,000 deletes a second.

The sink was not changed. It uses the Java client, so its cost on the nodes is that of [low-load-batching.md](low-load-batching.md), and
[kafka-sink.md](kafka-sink.md) found 74% of its thread in Kafka's consumer and Connect.
