# Warm starts

Status: current.

## The problem

New nodes of 0.1.0 refused writes for their first seconds at full load, while the JVM loaded and
compiled the request path. The target: three empty nodes and a new client fail no request at 400,000
writes/s, and p99 is within twice its steady value after 10 s. Recovery from a power cut must not wait.

## Measurements

    LUMEN_WARM_UP=0 lumen-experiments/connections/cold_start.py [--one-core --write-rate 27000]

Three nodes with TLS, 30 s of `bench` with batches of up to 256 and no ramp-up, on a **shared** 32-core
AMD EPYC VM. "No cache" is an installation without `lib/lumen.aot`. Compiler time is that of one node
during the load, and is the figure least affected by the other users. Fsync latency was not recorded.

Each mechanism by itself, at 400,000 writes/s on the data path of 0.1.0 (load average 14 to 26, one run):

| Cache | Warm-up | Errors | Compiler CPU, s | Write p99 of seconds 1 to 4, ms | Steady, ms |
|---|---|---|---|---|---|
| No | No | 161,523 | 10.7 | 1,278, 5,014, 5,014, 62 | 20 |
| Yes | No | 0 | 9.6 | 1,139, 836, 395, 30 | 20 |
| No | Yes | 0 | 3.7 | 737, 680, 168, 41 | 20 |
| Yes | Yes | 0 | 3.1 | 680, 655, 229, 27 | 18 |

On the data path of 0.2.0, alternately (load average 47 to 224). Requests now wait instead of being
refused, so no run had an error:

| | Compiler CPU, s | First second with a p99 under 50 ms |
|---|---|---|
| Neither | 7.8, 10.4, 9.9 | 4, 8, 6 |
| Both | 2.3, 2.8, 5.0 | 4, 6, 10 |

The latency of these runs shows no gain: the noise is larger, with single seconds of 300 to 430 ms
long after the start. So the p99 target is not shown for every second, here or above, where single
seconds reached 90 ms.

With each node pinned to one shared core, at 27,000 writes/s (load average 47 to 91, no errors),
compiler time was 6.5 s with neither, 5.2 s with the cache and 3.8 s with both. On several cores the
warm-up and start take 23 to 29 CPU-seconds, so one core finishes only a part in 10 s.

With warm nodes, the first two seconds still have a p99 of about 0.7 s. The inferred cause is the
client's own cold JVM: JDK 25's cache holds classes and profiles, but no compiled methods.

## Decisions

- **The warm-up is a real cluster in the node's JVM**, driven by `bench`. Mocks of the network or the
  disk would give the compiler the wrong receiver types, and would need care after each change.
- **Only an empty node warms up.** A node with data may be needed for a quorum at once, and a background
  warm-up would take the one core from real requests. A node that replaces a lost disk [skips it too](replay-pipeline.md#a-lost-disk).
- **The build creates the cache**, in about 20 s, and the tarball carries it: 53 MB unpacked. Creating it at
  the first start would delay every start in a container, and the systemd unit cannot write to `/opt`.
  The price is that another JDK build needs `bin/create-aot-cache`.
- **The warm-up left 114 MiB more resident memory** (356 against 242). Trimming the native heap returns 60
  MiB; 32 MiB stay in direct buffers.
- **Small nodes use neither.** An idle one, without TLS:

  | | Resident, MiB | Private, MiB | CPU to start, s |
  |---|---|---|---|
  | `-XX:AOTMode=off` | 69 | 50 | 1.8 |
  | With the cache | 92 | 44 | 1.2 |
  | With the cache, without replaying its profiles | 92 | 44 | 1.0 |

  The resident set would pass the 80 MB of [jvm-options.md](jvm-options.md).

A wrong guess: the cache does little for short commands. `lumen --help` took 1.28 s instead of 1.37 s.

## Restarts on one core

After a power cut of the fleet, writes failed for 14 to 27 s. With 400,000 records on one CPU, a node used
5.9 CPU-seconds until it voted: C2 2.4, the main thread 1.1, C1 0.8, recovery and catch-up 0.8, and page
faults 0.5. The main thread loaded Bouncy Castle, which Netty prefers for PEM keys, from outside the cache,
because its jars are signed. picocli is outside it too, and was left.

`overload/run.sh restart-all` and `restart-one`, in an earlier form, on a quiet 32-core VM, alternately.
The page cache was warm, and the network was loopback. Seconds from the start until a node votes:

| | All restart | One restarts, at 150,000 writes/s |
|---|---|---|
| Commit 8fcc7be | 4.8 to 6.7 (nine runs) | 6.2 to 7.1 (six runs) |
| The JDK reads the key; other changes of the release | 4.1, 4.1, 4.2 | 6.0, 5.6, 6.2 |
| Also C2 at nice 5 | 3.7, 3.5, 4.3 | |
| **Also C2 at nice 10** | 3.7, 3.3, 4.2 | 4.7, 4.7, 4.9 |

Turning off the replay of the cached profiles saved 0.5 CPU-seconds in one run, and was dropped.
`CompilerThreadPriority` would slow C1 as well. From 10 s after one node's start, each second's p99 was
within twice its earlier value at 27,000 writes/s. At 150,000, three of 45 seconds had 31 to 45 ms against 9 to 19.

## Warming the paths of a large cluster

The scratch cluster ran only the direct path, through `bench`, whose own code took compiler time. It now
has five nodes and three replica sets, bare routers as clients on all three paths, a stalled node and new
handshakes in each round, and pauses in which the compiler has the CPU.

Nine nodes, patched to relay as a large cluster does, with 40 relayed clients at 45,000 writes/s. Each
variant ran on one CPU of the same cluster, whose other nodes and load generator were short of CPU.
Compiler CPU-seconds in the first minute of load, three runs:

| | 10 s of warm-up | 25 to 30 s |
|---|---|---|
| Old | 5.4, 6.2, 6.1 | 3.9, 5.8, 4.7 |
| New | 5.3, 4.1, 6.8 | **3.0, 3.9, 4.0** |

So one CPU gets 25 s. The guess that deoptimization dominates was wrong: a log showed under 50 traps in C2
code, but about 1,100 first compilations when the warm-up had been short of CPU, and about 150 when it had not.

## Hundreds of small nodes on one machine

249 new small nodes on 8 cores, the density of 1,000 on 32, got 13,500 writes/s from a new client as soon as all voted. Nothing
was answered for 2 s and little for 5 s, while their C1 compilers and event loops took all cores. 1,236 requests failed. A second
new client on the same nodes had no error, and a first-second p99 of 1.4 s.

With the AOT cache, all voted after 66 s instead of 99 s, but two runs had at least 140 and 2,557 errors, and the resident set was
101 MiB. So small nodes still do without it. The errors of the last run were refusals after 2.5 s: the first slow replies raise the
mean latency, and so the margin that a write must have left. A smaller margin would turn refusals into timeouts under real
overload, and was not tried.

## The gateways, and the end of the warm-up

The warm-up now [covers RESP and HTTP, and ends when the compilers are idle](../bugs/overload/resp-cold-start-fails-requests.md).

**The goal of 250 ms for new clients on new nodes is missed.** 78 TLS nodes with only C1 and `bench --clients 52 --write-rate 78000 --duration 15` shared an idle 32-core EPYC VM, alternately. Only the first old run had an error, one.

| Write p99 of the run, ms | 4fc44505 | 90412379 |
|---|---|---|
| New nodes with `--warm-up 0` | 2,818; 2,228; 2,392 | **2,966; 2,654; 2,916** |
| New nodes with the default warm-up | Not run | 1,081; 1,147 |
| New clients on used nodes, for 6 s | 1,696; 1,114; 1,352 | 1,352; 1,360; 1,466 |

Without a warm-up the new build is slower, for an untraced cause; its 52 clients have 32 threads, and so less weight among the nodes' threads. The first 3 s have 96 CPU-seconds. With `--warm-up 0`, the nodes take 35 to 37 in their event loops, 32 in C1 and 6 in handshakes, and the clients' JVM 26.
With warm nodes, that JVM takes 40, of which 14 are its compilers, and the machine is still saturated. So what stands in the way is the cold JVM of the clients: JDK 25 caches no compiled code.
