# A commit every millisecond

Status: current for the commits that it names.

The data path now commits about 27 records at a time. `CommitBenchmark DIRECTORY 8` does that with
400,000 keys, 5% of them silent, and prints a line per 10,000 commits. The machine was a 32-core AMD EPYC
VM at load averages of 40 to 200, with a shared virtio disk and ext4 without a journal. Byte counts are
exact; latency tails mean nothing here. Nothing was run on a one-core machine.

## Padding made cleaning copy active keys

Cleaning kept 1.25 times the live bytes, counted in log positions. A commit of 6.4 KB takes 8 KiB, so a
reporting period barely fitted, and each copy made it longer. The retained length now grows with the
log's measured padding, by at most 1.5. Last four lines of one run each:

| Per 10,000 commits | Before | After |
|---|---|---|
| Copied, MB | 56, 68, 71, 67 | 0, 4.6, 0.2, 1.9 |
| Written, MB | 140, 154, 156, 152 | 82, 84, 82, 83 |
| Event-loop CPU to start one commit, µs | 67, 77, 75, 67 | 34, 34, 37, 43 |
| Disk space, MB | 352 | 360 |

## The first write to a block commits metadata

`lumen-experiments/storage/commit-calls.c` alternates four ways to write 8 KiB durably. Median µs:

| | No journal, three runs | CPU, µs | Journal, on a loop device |
|---|---|---|---|
| `fallocate`d blocks, `fdatasync` | 340, 307, 429 | 70 to 79 | 1,836 |
| The same with `O_DSYNC` | 337, 307, 433 | 69 to 79 | 1,826 |
| Blocks written before, `fdatasync` | 259, 233, 346 | 48 to 58 | 822 |
| The same with `O_DSYNC` | 260, 231, 349 | 47 to 57 | 808 |

We expected a gain from `O_DSYNC`, which saves a system call. There is none on this disk, which lacks FUA.

A lightly loaded node writes only new blocks for its first tens of thousands of commits. Zeroing whole
segments would compete with commits, so a small commit that enters unwritten blocks now also writes the
next 256 KiB as zeros. First line of `CommitBenchmark`, alternating:

| | Before | After |
|---|---|---|
| No journal: p50, µs | 745, 1,056, 1,089 | 876, 831, 839 |
| No journal: writer CPU, µs | 221, 223, 224 | 194, 189, 203 |
| Journal: p50, µs | 1,712, 2,015 | 1,089, 802 |
| Journal: writer CPU, µs | 174, 180 | 135, 126 |

The price is that such a segment is written twice in its first use, which `log_written_bytes` does not count.

## Segment changes started a thread

The background thread ended after 1 s, about the time between two segments. A temporary proxy around
`Disk` timed `runInBackground` on the event loop: a median of 403 to 555 µs, and 15 to 55 µs once the
thread stays for 60 s. The same proxy compared commits that overlap background work with the others:

| Background work | p50 alone, µs | p50 overlapped, µs | Share of commits |
|---|---|---|---|
| Allocation | 663 | 879 | 0.4% |
| Recycling | 659 | 1,079 | 0.2% |
| A scrub at full speed | 587 | 751 | While it runs |

## Left as it is

A commit still takes two wake-ups, one write and one `fdatasync`. The top of the log writer's profile is
task switches and the virtio notification, not Java code. Committing on the event loop would save the
wake-ups, but a hung disk would then stop the node from answering.
