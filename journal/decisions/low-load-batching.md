# Commits and wake-ups at the fleet's load

Status: current.

[awaited-writes.md](awaited-writes.md) removes the delay of a sequential writer, and explains the slow writes after a load.

## Problem

At 27,000 writes/s, a node of 358eb0c committed about 900 times a second. Its event loop woke 2,000 times, and its log writer
2,700 times. Work on records was about 1 of 11.7 µs for each replica write. The goal was 2.5 times the writes per server
CPU-second, with p99 at most 20 ms, at most 25 ms in a pause, and a lone write no slower.

Figures are from a 32-vCPU VM with other heavy work on its remaining CPUs: three nodes and the client on 4 or 5 CPUs, TLS, and
the log in memory. The warm-up is 30 s and the measurement 8 s, so they are not headline figures.

    with_ram_disk measure_one_machine lone-java lone-resp steady:27000:--warmup=30:--duration=8 pause:27000:--warmup=15

## Options

One run of each. The three middle rows commit every 10 ms.

| Variant | Thousands of writes per CPU-second | Event loop; log writer, ms/s | Write p99; read p50, ms | Write; read p99 of a paused node's keys, ms |
|---|--:|---|---|---|
| 358eb0c | 33 | 149; 98 | 3; 1.4 | |
| All sockets are polled twice for each commit | 64 | 92; 27 | 15; 4.7 | 17; **33** |
| Once, and replies wait for the commit's acknowledgements | 83 | 70; 25 | 16; 7.5 | 18; **47** |
| **Shipped:** only streams wait, and a write-back is committed at once | 82 | 74; 27 | 15; 9.9 | 16; 16 |

The second and third rows are `lumen-experiments/patches/low-load-polling.patch`. Holding the replies gained nothing
with two polls (95 against 94 ms/s).

## Result

At daddde4e, with the other changes of that period. Senders obey the granted interval there, which they did not above. It added
1 ms to p50, and no gain from it was resolved.

| Case | Thousands of writes per CPU-second | 358eb0c | Write p99, ms |
|---|--:|--:|--:|
| Warm-up of 95 s, 20 s measured | 76 | 31 to 33, after 30 s | 15 |
| Warm-up of 30 s, after the lone writes; the compiler took 59 ms/s | 44 | 31 | 17 |
| Forwarded, by a client with `maxDirectLinks` 0 | 38 | 24 | 15 |
| RESP, before the grant applied | 39 | 23 | **21** (17 for 358eb0c) |

So the warm gain is about 2.3, and **the goal of 2.5 is missed**. The long run of 358eb0c was not completed.

On new nodes, a lone write took 1.43 ms in Java and 1.91 ms in RESP, against 1.55 and 1.86 for 358eb0c. After a load, it took 1.74 to 1.90
and 2.00 to 2.11 ms, against 1.15 and 1.47. After a load of 64 KiB values, sequential writes of 1 KB ran at 514/s in RESP and 396/s in HTTP,
against 911 and 843. **The cause of that is not known.** On saturated CPUs, new nodes of both versions were equal. On 3 CPUs, two
samples within 10 s gave 96 and 542/s, and 133 and 384 for 358eb0c, so the compiler's load and the pacer's CPU term may explain it.

## Why polling lost

- After a pause, most read calls need a write-back, and each of its hops waited for a poll or a commit.
- It delays every connection. A reader that sends one request after another, an export and a status request would each
  wait up to 10 ms for every round trip.

The node now stops reading only a client's connection that had two or more writes in the last commit (`WriteStreams`), and
resumes it just before the next. That costs two `epoll_ctl` calls for each such connection and commit, and one wake-up for the
pacer's timer. A node's connection is never paused, because it also carries replies. Streams are granted a send interval of a
quarter of the commit interval. For 100 ms after a write-back nothing is paused, so in a series of pauses the gain is lost: 33,000
writes per CPU-second, with the compiler busy.

## Not throttling a closed loop

| Rule | Verdict |
|---|---|
| Leave the interval when senders are silent during commits | Kept above 38 MB/s. Below, too few packets arrive during commits. |
| Compare the two halves of the interval | Not built: a sender that prepares each batch for 5 ms arrives in the second half, and is still throttled. |
| Probe in both directions: 40 ms without the interval every 6 s, and when the rate falls | Shipped. A probe with the interval ends after one commit if the rate halves. |
| Double one period at every probe | Failed `keepsMostOfTheRateOfSenderWithWindow`: a passed probe reset the backoff. |

## What it costs

- A sender that waits for each write, **beside** a stream to the same nodes, waits up to 10 ms for each. The probes see only
  the node's total rate. The node cannot tell such a sender from a paced one, and committing at once for both would end batching in a
  fleet. A flag from the sender would solve it.
- Reads on a stream's own connection wait with its writes.

## What remains

A profile of the shipped variant: log writer 23% (the inode check 2%), records 13%, input and TLS 13%, starting a commit 10%
(cleaning 2%), the compiler 9%, replies 7%, gossip 5%, waiting and pausing 7%, periodic timers 3%. Code that runs once for each commit
now reaches the optimizing compiler only after minutes.
