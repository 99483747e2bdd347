# Cleaning without bursts

Status: current.

With half of the keys silent and writes at 60% of the disks' bandwidth, requests failed with no fault.
Silent records lie together in the log, and a pass over them copied one byte for each written byte, or up
to eight once it was behind. Random key order cost 0.5 copied bytes for each written one.

Both come from keeping the log near twice the live bytes. If it holds `x` times the live bytes and a
fraction `s` is silent, `s / x` of all bytes are copies. So `CleaningPace` fixes the ratio of copies and
lets the log grow. It costs disk space and restart time, only for the workloads that copy.

## What was tried

`LogCleanerTest` and `CapacityTest`, with 10,000 keys; byte counts are exact. The peak is over 500 writes.

| Version | Peak ratio, half silent | Disk over live bytes, all silent (limit 4) |
|---|---|---|
| Commit 8fcc7be, where all four cases of `LogCleanerTest` fail | 0.98 or more | Under 4 |
| Slow the sweep when it copies much | Up to 1.04 | Over 4 |
| Limit the copies themselves: 1/8, rising with the log's length, and 0.56 for first copies | 0.59 to 0.72 | 4.08 |
| The same with a later, steeper rise | 0.74 to 0.99 | 4.06 |
| **0.6 for first copies, and a faster sweep where nothing is copied** | 0.63 to 0.64 | 3.85 |

The wrong guess was that survivors are spread evenly over the sweep. A sweep logs its copies in hash
order, so the next pass over them finds them all in a part of the table.

The shipped version copies 0.24 on average with half of the keys silent, and 0.16 in random order, where
8fcc7be copied 0.48.

First copies at 0.6 plus the minimum repair rate exceeded a disk at 60% load (write p99 225 ms in the
simulator). After a commit of over 30 ms the ratio is therefore 1/32, and the log may grow further: 77 ms,
measured with 1/16. On a disk that stays saturated with half of the keys silent, the copies are only
postponed: goodput then fell to about 70% of the disk's rate for 5 s at a time.

Zeros ahead of small commits ([storage-small-commits.md](../measurements/storage-small-commits.md)) could double the bytes
of a growing log. They now take at most 1/16 of the log writer's time; that was not measured by itself.
Padding needed no change: a saturated disk of 4 MB/s acknowledged 97% of the 16,390 records/s that it can store.

## Real processes

`lumen-experiments/overload/run.sh DIRECTORY 7400 silent-keys 600`, one run each, on a 32-core VM at load
averages of 30 to 125.

| | Failures | Copied over applied bytes | Worst second's p99 in each 10 s, typically |
|---|---|---|---|
| 8fcc7be, without a warm-up | 73,433 | 0.42 | 1,000 to 2,500 ms |
| New, without a warm-up | 5,926, in the first 20 s, at a load average of 110 | 0.23 | 30 to 100 ms; 1,720 once |
| New, with the default warm-up, at load averages of 40 to 180 | 0 | 0.24 | 23 to 90 ms; 1,081 in the first |
