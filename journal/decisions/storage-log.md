# The commit log

Status: current.

The log must write at most 1.3 times the record bytes, stay bounded, and never make a power cut look
like a lost disk. Command, hardware and caveats are in [storage-engine.md](storage-engine.md); the
layout is in [docs/formats.md](../../docs/internals/formats.md).

## Decisions

These were decided by argument; the alternatives were not built unless a figure is given.

- **One byte stream instead of commits that fit a segment.** Otherwise a 32 MiB commit forces large
  segments on a nearly empty node. A commit's position doubles as the segment generation.
- **No manifest.** File names carry positions, so a missing segment leaves a gap. The last segment is
  never written, so that a missing newest segment is visible as well. A manifest would add three
  fsyncs to every change of segment.
- **Retirement travels in the commit header.** The commit that completes a cleaning pass names the
  new start. It cannot be durable without the copies and overwrites that justify it.
- **Known damage is listed in the identity file.** Rewriting the log after corruption would need its
  size again and would advance the commit number. Ignoring everything before some position would hide
  later damage there.
- **`fallocate` instead of writing zeros.** Zeros would double the writes of a growing log, and 130
  MiB of them would be written by every starting node. The price is slower fsyncs until a segment has
  been recycled once; it was not measured here.
- **Cleaning sweeps the indexes instead of reading the oldest segment.** It needs no I/O and no
  per-segment counts. It was about a tenth of the event loop's time in profiles.

## Figures

The newest 1.25 times the live bytes are never cleaned, and a pass retires about a third of the live
bytes. One run each, with preallocation included in the disk size:

| Options | Disk bytes per record byte | Disk size over live bytes |
|---|---|---|
| `--keys 2000000`, periodic | 1.04 | 2.28 |
| `--keys 400000`, periodic | 1.04 | 3.50 |
| `--keys 40000000 --warm-up-cycles 0.7 --cycles 0.7`, periodic (about one cleaning pass) | 1.08 | 1.99 |
| `--keys 1000000 --order uniform` | 1.51 | 2.72 |
| `--keys 1000000 --order zipf` | 1.65 | 2.87 |

Random writers miss the 1.3 goal, because a third of their records outlive the retained log. Keeping
more log would trade disk space and restart time for it. Meters are periodic, so we did not.

Opening 400,000 records (`--restart`) took 0.98 s at a load average of 15, and 1.12, 1.38 and 1.48 s
at 83. Opening 40 M records took 105 s at a load average of 165; reading, indexing and applying
share one thread. A small-profile store with 2,400 records adds 8 MB to the process and uses 8 MB of
disk. The highest rate seen was 460 MB/s, limited by the thread that also generates the load, so the
goal of 700 MB/s per node is not shown.

## What the tests found

`CrashRecoveryTest` checks that every restart recovers exactly the state of one commit. It found
nothing in 675 seeds (`-Dlumen.storage.seeds=600`), and fails as it should when fsync is ignored. `CapacityTest` found two defects:

- A pass always aimed at the newest cleanable checkpoint. After a restart its own copies had become
  cleanable, so with cold data and frequent restarts no pass finished and the log kept growing. A pass
  is now limited relative to the start of the log, and so finds the same target again.
- Table compaction ended its step at each index that it moved, and freed one partition per commit.

Cleaning first ran only when a commit started, which could copy 8 MiB at once. It now also runs after
every 128 KiB of writes.
