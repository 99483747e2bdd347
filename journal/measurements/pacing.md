# Paced against immediate commits and flushes

Status: current for the commits that it names.

At the fleet's load a wake-up or an fsync costs more than the records that it handles. Method:
[speed.md](speed.md), with `CLUSTER_SIZE=9` and `--meters=1200000 --write-rate=81000 --warmup=20
--duration=10`. The variants ran at the same time on 8 cores each, once.

| Design | Switch | Cores per node | Write p50, p99, ms | Disk bytes per record byte |
|---|---|---|---|---|
| Commit and flush at once | `-Dlumen.commitMicros=0` | 0.42 | 3.8, 18.9 | 1.28 |
| Commit every 5 ms, flush at once | `-Dlumen.pollMicros=0` | 0.31 | 5.9, 17.5 | 1.08 |
| Also poll and flush every 2 ms (shipped) | | 0.18 | 9.0, 15.9 | 1.07 |

"At once" means at the end of the event loop's turn. Pacing costs 5 ms of median latency, which meters
do not notice, and saves 57% of the CPU. We expected it to cost p99 too; on busy cores it did not.
