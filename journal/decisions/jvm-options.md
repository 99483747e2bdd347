# JVM options of a node

Status: current.

Two targets: 1,000 small nodes on one machine at 80 MB (76.3 MiB) each, and no collection pause over
10 ms with the default profile.

All figures are from a 32-core AMD EPYC VM with Temurin 25.0.3, one run each. The machine was shared,
with a load average of 90 to 165 and a busy disk. Memory figures repeated to within 0.5 MiB; times
and pauses include waiting for a core, and are upper bounds.

## Small profile

    LUMEN_JAVA_OPTIONS=... bin/lumen cluster start --directory D --nodes 3 --profile small
    scripts/measure-cluster D

The first version (serial collector, C1 only, 12 MiB heap) was already at the limit while idle. Each
row changes one thing against it, 6 s after the start. Anonymous memory is private to the process.

| Change | RSS, MiB | Anonymous, MiB | CPU to start, s |
|---|---|---|---|
| None | 76.5 | 54.4 | 2.0 |
| 6 MiB heap, 2 MiB young generation | 75.6 | 53.5 | 2.0 |
| Class archive at a fixed address | 76.7 | 48.4 | 2.0 |
| Compact object headers | 77.3 | 55.2 | 2.0 |
| No class archive | 74.8 | 55.5 | 2.2 |
| Dynamic archive of the node's classes | 75.5 | 51.8 | 1.4 |
| The same at a fixed address | 75.7 | 39.3 | 1.4 |
| AOT cache at a fixed address | 77.3 | 40.3 | 1.2 |
| Trim the native heap every 5 s | 76.6 | 54.3 | 2.1 |

Two guesses were wrong. An AOT cache does not lower RSS, which counts shared pages in full. And
trimming did not fail: the JVM holds the compiler's freed arenas for some seconds, so the measurement
came too early. Native memory tracking showed 6 MiB of such arenas, and the class list showed that
picocli modelled every subcommand, and so loaded Jackson, before a node started. Measured after 12 s:

| Change | RSS, MiB | Anonymous, MiB |
|---|---|---|
| Model only the `node` command | 73.7 | 51.6 |
| That, and trimming | 68.3 | 46.1 |
| That, the small heap and the fixed address | 67.4 | 39.0 |
| The third row, with Netty's JFR events off | 66.9 | 38.7 |
| The third row, with unpooled Netty buffers | 65.3 | 36.9 |

At 100 nodes, after `bin/lumen bench --meters 80000 --write-rate 5400 --read-rate 800 --duration 30`,
which is the load per node of the 1,000-node target:

| Options | Start, s | RSS mean, MiB | RSS max, MiB | CPU per node so far, s |
|---|---|---|---|---|
| The third row | 18.3 | 71.2 | 74.0 | 5.2 |
| Also unpooled, JFR events off, heap grown only when 85% full | 18.0 | 68.8 | 69.8 | 5.3 |
| Also one full collection after start-up (shipped) | 16.8 | 68.2 | 69.6 | 5.1 |

The AOT cache lost. It saves 0.8 CPU-seconds per node, or 25 s for 1,000 nodes on 32 cores, where the
limit is 5 minutes; but it needs a training run and a 32 MB file for each build and JDK. Without it,
1,000 nodes extrapolate to about 75 s of start-up CPU on 32 cores, 40 GiB and 16,000 threads. That size
was not run here, and its larger ring and member table add to each heap.

## 100 nodes of the small profile

`lumen cluster start --nodes 100 --profile small` had all nodes voting after 17 s. After 30 s of
`lumen bench --meters 80000 --write-rate 5400 --read-rate 800`, a node had a resident set of 68 MiB (70
at most), 40 MiB of it private, and 16 threads. `scripts/measure-cluster` took these figures on a
32-core AMD EPYC VM that was shared, with a load average of about 150.

## Default profile

    LUMEN_JAVA_OPTIONS='-Xlog:gc:file=gc-%p.log ...' bin/lumen cluster start --directory D
    bin/lumen bench --meters 500000 --write-rate 60000 --read-rate 9000 --duration 60

With a 64 MiB young generation, the first two collections came under load, copied the 8 MiB of
start-up objects, and took 28 to 152 ms. One full collection after start-up removes that copy. The
remaining cost is requests in flight, and page faults on heap that is touched for the first time:

| Heap | Pauses on 3 nodes | Median, ms | Max, ms | Over 10 ms |
|---|---|---|---|---|
| 256 MiB, young 64 MiB | 7 | 19.9 | 31.4 | 6 |
| 128 MiB, young 32 MiB, pre-touched, huge pages | 9 | 9.1 | 18.2 | 3 |
| 96 MiB, young 16 MiB, pre-touched (shipped) | 18 | 2.4 | 19.5 | 4 |

The three ran at the same time, and each had failed requests (4% to 8%), so queues were at their
fullest. The 10 ms target is therefore not shown: repeat this on a quiet machine, and at 1 M writes/s,
where a small young generation may promote enough to need full collections.

The repeat on a quiet machine, and the inlining limits, are in [speed.md](../measurements/speed.md).
