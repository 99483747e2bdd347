# Fewer polls for RESP and HTTP, and what limits the client

Status: current.

## Problem

At 300,000 writes/s, RESP and HTTP made 1.35 and 1.43 times the writes per CPU-second of 358eb0c, and the goal was 1.6. The profile is flat: no method has over 5%.
But code that runs once for each request was far slower than its instructions explain. Finding a SHA-256 provider took 1.3% of a node at about 800 requests/s.
So the guess was that each wake-up finds the caches cold, and that fewer and longer turns are cheaper.

## Options

Alternating phases of 2 s within one run, in a build with run-time switches, on 5 CPUs of a busy Xeon VM. Three TLS nodes, logs in memory, 300,000 writes/s.
The pacer's CPU term was off, as it is on an idle machine. Median server cores without the compiler; compare only within a column.

| Variant | RESP, 4 phases | HTTP, 4 phases | RESP, 3 phases | HTTP, 3 phases |
|---|--:|--:|--:|--:|
| A poll every 1 ms while input is frequent, as before | 1.56 | 1.73 | 1.56 | 1.65 |
| Flushes every 3 ms | 1.52 | 1.73 | | |
| Polls of 1 ms even if input is infrequent | | | 1.54 | 1.63 |
| Polls of 2 ms | 1.37 | 1.61 | | |
| Polls of 3 ms; in the first two columns with flushes every 3 ms | 1.32 | 1.54 | 1.38 | 1.51 |
| That, and commits every 10 ms | | | 1.35 | 1.46 |

**Shipped:** above 38 MB/s a node polls once for each 224 KiB of writes, between 1 and 2.5 ms. So nothing changes at 1 M writes/s. For 100 ms after
a write-back or an [awaited write](awaited-writes.md) it polls every 1 ms. [An earlier attempt](gateway-cost.md) lost with the CPU term on.

It costs latency, because each hop waits for a poll: see the result.

| Smaller change | Verdict |
|---|---|
| Each thread reuses its `MessageDigest` | Shipped; 1.3% of an HTTP node's profile. |
| `ReadRound` compares identical votes once | Shipped; not measured by itself. The comparisons took 2.4% of the client. |
| `UnsentBatches` stores its open batch only when that changes | Shipped; not measured by itself. |
| Decode base64 into reused arrays | No gain: parsing took 8.0% against 8.4%. It adds a copy of each large value. |
| `BulkTls` on the RESP and HTTP ports | Not built. The profile allows 3%, and it would have to handle a half-close and the input quotas. |

## Result

c550499a against 358eb0c, alternately, on an otherwise idle 32-core EPYC VM, with TLS, defaults and the logs in memory. The four cases ran at the same time, on 10, 10, 6 and 6 CPUs.
**The warm-up was only 65 s (50 s for the sink), and the measurement 15 s.** The first run of 358eb0c exceeded its time limit with no output, for an unknown reason, so it has two.
The build also has the faster table and the huge pages of the same period.

    with_ram_disk measure_one_machine resp:300000:--warmup=65:--duration=15
    measure_kafka_drain DIRECTORY PORT --backlog 0 --tasks 5 --rate 27000 --meters 400000 --sample-rate 10 --warmup 50 --duration 15

| Case | Thousands of writes per server CPU-second | 358eb0c | Ratio of medians; worst pair | p50; p99, ms | 358eb0c |
|---|---|---|---|---|---|
| `resp:300000` | 245, 281, 283 | 162, 175 | 1.67; 1.40 | 17; 24 to 25 | 9; 13 |
| `http:300000` | 209, 231, 244 | 133, 144 | 1.67; 1.45 | 11; 20 to 21 | 8; 12 to 14 |
| `steady:27000` | 103, 113, 131 | 34.7, 43.5 | 2.9; 2.4 | 8; 14 | 1.7; 4 |
| The sink, until visible | 80, 90, 90 | 43, 47 | 2.0; 1.7 | 12; 19 to 22 | 7; 12 to 15 |

Commits took 0.4 to 1.1 ms. No measured interval had an error; the first new RESP run had 49,000 in its warm-up.

The sink's ratio depends on the probe. With the default 100 samples/s it was 1.34 on the Xeon: a sample reads every 2 ms until its record is visible, so a longer delay causes more reads.

## Single requests and large values

A single HTTP write costs the three nodes 176 µs at 8,000 writes/s. The log writer has 14% of that, sending the reply 13%, decoding and authenticating 9%, and
packets between nodes about a quarter. These writes are awaited, so they are not batched. With 1,000 values of 64 KiB a second, the compiler still has 30 to 44% after 25 s,
because each method is called rarely. The rest is copies and TLS, of which none has over 6%. **Neither case was improved.**

Thousands of writes per CPU-second at c67e10b6, alternately on 4 CPUs of the Xeon, after 7 s (25 s for single writes). Most runs had seconds of steal time.

| Case | c67e10b6 | 358eb0c |
|---|---|---|
| 64 KiB in RESP | 0.67, 0.68 | 0.51, 0.49 |
| 64 KiB in HTTP | 0.64, 0.66 | 0.67, 0.79 |
| Single HTTP writes, 4,000/s | 3.7 | 3.3, 3.6 |

## The Java client

The goal was 0.6 times the CPU of 358eb0c in the standard run, from 0.71. A profile at 250b32ca, in percent of 2.58 µs for each write on the Xeon:

| Part | Share |
|---|--:|
| `bench` itself: generating, checking and statistics | 22 |
| Encoding records with their hashes, and submitting calls | 11 |
| Encrypting three copies; the kernel's send | 10; 11 |
| Write order | 10 |
| Routing, batches and outcomes | 8 |
| Copies into frames | 5 |
| Receiving, and comparing reads | 9 |
| Waiting and waking | 4 |
| The rest | 10 |

The goal needs 15 of these points, and about 58 do not depend on the router. Routing whole runs would save about 2, and only within one replica set. Encrypting from the
gathered body would save 2, but needs a TLS record and a system call more for each frame. Neither was built.

**The goal is missed.** On 7 CPUs of the Xeon, with 3 M meters and 35 s of warm-up, the client of c67e10b6 took 2.65 and 2.49 cores, and that of 358eb0c 3.42, 3.02 and 3.22.
Only the second pair, 0.82, had little steal time. It was not measured on an idle machine.
