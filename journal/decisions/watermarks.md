# Pulls fetch what has changed since a watermark

Status: current.

**Problem.** Only digests located differences. From 0.1% of missed records on, nearly every partition differs, and each was scanned and listed in full to both sources.
So repair and catch-up followed the stored data. A copy listed every version to its second source, had a maximum rate, and kept one request in flight.
The keyed round read all records, 1,024 in each 25 ms.

## Options

The first four were rejected by arithmetic, and not built.

| Option | Verdict |
|---|---|
| The source sends everything since the watermark | A watermark is up to 15 s old, so each round would resend all live writes, from both sources. |
| The source lists version entries, and the node asks for the keys that it lacks | Two round trips, and an entry has 38 bytes beside a small record of 46. |
| End a catch-up at the source's commit of its start | Wrong: a key that is overwritten later leaves that range, and the overwrite's copy can be dropped. Only the keyed round has an upper bound. |
| A copy inherits its first source's watermark for the second | That watermark trusts digests, in which records can cancel, and covers no receive times. |
| **The node lists 8-byte keyed fingerprints of its own changes, and the source sends its other changes** | One round trip, and one pass however fast keys are overwritten. The list decides only the cost. |

Digests still come first, down to partitions, so a round without missed copies costs what it did, and advances the watermark. That covers dropped copies, which no event announces reliably.
A catch-up votes without a further comparison, which under load would chase writes in flight. Every 2 minutes a round compares digests without watermarks instead.

The keyed round has watermarks of its own, and ends where the previous round began. A record is hashed once after it has stopped changing.
Every second round also [includes the records that keep changing](repair-under-load.md#the-keyed-round).

## Measurements

    lumen-experiments/scripts/measure_recovery --lumen NEW --lumen OLD --stored 10000000 catch-up rebuild join

Three TLS nodes and the writer on 5 CPUs of a busy AMD EPYC VM with one disk. Records have 46 bytes, beside 50,000 writes/s to 100,000 keys. One run each.
"New" is 8a2ae6a7, which also has a faster table. The missed keys have 9.2 MB, and the node also misses the 4.6 MB of the live keys.

| Case | Stored | 358eb0c: seconds; MB sent | New |
|---|---|---|---|
| Catch-up of 200,000, after the replay | 1 M; 10 M; 20 M | At 10 M: 13.6; 132 | 1.0, 1.3, 1.5; 13, 21, 21 |
| Repair of 200,000, with the delay after a gap | 1 M; 20 M | Not run | 29, 17; 19, 26 |
| Lost disk | 10 M | 96; 898 | 11.8; 557 |
| Join that moves half | 10 M | Not run | 7.3; 278 |
| Restart with 4 M records of 238 bytes, all overwritten at 300,000/s | 4 M | 18.1, of which 13.4 catch-up | 11.5, of which 6.5 |

Repair at 1 M waits longer, because its live writes seem about to replace the data. In that restart, the median second's p99 rose from 8.8 to 34 ms, and the worst to 406;
358eb0c had 11, 17 and 52. So the faster catch-up costs latency where the nodes share their CPUs.

Limiting a source to half of its event loop (`source-duty-cycle.patch`) showed no gain above the noise. Time and median p99 were 14.7 s, 43.1 ms; 15.6 s, 52.9 ms with it, and 9.6 s, 28.2 ms; 14.8 s, 69.5 ms without.
One run had a p99 of 580 ms before the fault.

Each change to the lost disk's copy, whose usual p99 was 14 ms:

| Change | CPUs | Seconds | Median second's p99, ms |
|---|---|---|---|
| Fingerprints, no maximum rate, up to four steps of 1 MiB | 5 | 22.3 | 34 |
| Steps of 256 KiB, and no sleep while they overlap | 6 | 13.9 | 32 |
| One step for each turn of the event loop (`StepQueue`) | 6 | 13.4 | 18 |

The receiver then limits the first pass, at 0.8 µs for each insert in a new JVM. A source needs 0.2 µs for each record of either pass.

## What failed

- **Overlapping steps measured their own queue.** They exceeded the target latency and slept for three latencies: half of the time.
- **Unkeyed fingerprints** made keys with one hash hide each other (`EqualHashTest`).
- **Cleaning and repair give old records new commits,** which the node does not list. It lists everything once a reply has cost more than that, and always in a small set.
- **A refused fetch went to the end of the queue.** A full joiner then completed the gaps between its records, which counted as progress, and its change was never aborted: 4 of 500 seeds.
- **On a slow link all sources count as stalled.** Their pulls advanced together, and sent 104,000 records for 50,000 in `CopyProgressTest`. In shuffled orders they send 55,000.

A copy still lists 8 bytes for each record to its second source, and receives the records whose receive time differs there. With clocks a second apart, that is all of them.

## Tests

Every seed checks twice a second that no watermark hides a version (`WatermarkChecker`). `WatermarkTest` loses, damages and rolls back disks, and detects the removal of six rules.
A new node beside two processes of 0.3.0 caught up, was repaired and was rebuilt once each, and `verify` then found no difference.
