# The cold start of many small nodes

Status: current.

## Problem

1,000 new small nodes on 32 cores [failed 14,703 requests](../measurements/standard-run-after-the-redesign.md#1000-small-nodes-at-2d60cc09) in their first 10 s, and 8fcc7be none.
A node has 32 ms of CPU in each second. The same share on fewer CPUs shows the same: 125 nodes on 4 CPUs had 5,070 errors, and no write was acknowledged for 4 s.

    taskset -c 0-1 lumen-experiments/scripts/measure_small_nodes --nodes 62 --duration 30

All runs below are that command, on two CPUs of their own of a 32-core Xeon VM that was otherwise busy, with the logs on its disk.

## Where the time goes

That test has no TLS, and its one client uses no relay. By `perf` and the threads' `schedstat`, in ms/s for each node:

| Thread | Seconds 0 to 10 | From second 20 |
|---|--:|--:|
| C1 compiler | **15** | 3 |
| Event loop | 12 | 18 |
| Heartbeats | 4 | 3 |
| Log writer | 1 | 3 |

- **The first requests make each node compile about 1,000 methods**, in 250 ms: 8 s of its share. Requests wait behind that, and expire. The low thresholds of
  [the earlier fix](router.md#the-compilers-thresholds) had moved all of it into the first seconds. The AOT cache's profiles compile nothing by themselves, although a comment said so.
- The event loop and the heartbeats take 250 to 300 µs for each wake-up. The profile is flat, with 7% in the kernel and 85% in Java code, of which the interpreter is a tenth. So the probable cause is that each wake-up
  begins with cold caches and a cold TLB; the VM has no counters to show it.
- The nodes use whatever CPU there is: senders space their packets only once the latency exceeds 100 ms. So the 28 cores are no fixed cost of the load.
- The client's I/O thread is runnable 97% of the time, and runs for 3%.

## Options

| Variant | Errors in the first 10 s; later | Write p50; p99, ms | Start, s | Private MiB |
|---|---|---|--:|--:|
| 8fcc7be | 0; 0 | 299; 1,556 | 79 | 46 |
| Before, two runs | 394; 0 and 48; 15 | 664; 3,768 and 799; 4,948 | 74, 86 | 60 |
| Huge pages | 601; 0 | 500; 2,621 | 71 | 62 |
| Nodes at nice 10 | 852; 277 | 852; 5,341 | 85 | 61 |
| That, and a scratch cluster for 3 s | 887; 25 | 639; 5,177 | 116 | 70 |
| The nodes' autogroups at nice 10, and huge pages | 2,179; 27 | 602; 4,129 | 69 | 62 |
| `AOTCompileEagerly`, at nice 10 | 0; 0 | 338; 2,474 | 216 | 64 |
| `AOTCompileEagerly`, `-Xbatch`, default thresholds, huge pages | 0; 0 | 397; 1,253 | 115 | 64 |
| The same with default inlining, and without huge pages | 0; 0 | 220; 1,270 | 140 | 64 |
| **Shipped:** with both, two runs | 0; 0 and 0; 0 | 184; 2,245 and 139; 1,262 | 133, 134 | 65 |

The second run before, the last but one row and the last run were side by side. The others differ in the host's load. A paused node has 5% of the keys here, so the first pause can set the p99.

`AOTCompileEagerly` alone queues 5,500 methods, and the compiler scans its queue for each: over half of its 4.1 s. With `-Xbatch` the queue stays short. A thread then waits for each later compilation, which is about 300 methods under the first load.
Lower priorities gave the client no more CPU on this kernel.

250 nodes on 8 CPUs then had no error, a write p50 of 114 ms and a p99 of 987 ms, in one run. The first second's p99 was 3.1 s, and those after second 20 were 0.1 to 0.5 s.
Seconds 10 to 15 had 0.9 to 1.3 s; `bench` then reads every node's metrics, and pauses the first node.

**The price:** a start takes 2.3 instead of 1.3 CPU-seconds, and the resident set is 118 instead of 105 MiB. Without the AOT cache, the thresholds are the JVM's again, so such a node stays in the interpreter for longer.

## At full size: the goal is still missed

One run of `measure_small_nodes` with a215c22d, on an otherwise idle 32-core EPYC VM with the logs on its disk. The old build was not run there; its run was on a Xeon.

| | 2d60cc09 | a215c22d | Goal |
|---|--:|--:|--:|
| Errors in the first 10 s; later | 14,703; 130 | **7,188**, all due in the first 4 s; 0 | 0; 0 |
| Write p50; p99, s | 0.96; 5.4 | 0.92; **2.6** | p99 under 1 |
| Cores of the nodes; a commit, ms | 28; 15 | 25; 44 | |
| Start, s; private MiB of a node | 117 | 216; 71 | 300 |

It reached 54,000 writes/s, with no wrong answer and no `DOWN` verdict. From second 20, the nodes' event loops took 14 cores, the log writers 3.5, the heartbeats 3.2 and the compilers 0.9.

**What stands in the way** is no longer the nodes' compiler, which took 3.6 ms/s in the first 10 s. The small runs did not predict these two:

- **The client's one I/O thread is saturated by waiting for a CPU.** In the first 20 s it ran for 24% of the time, and waited in the run queue for 72%. The client adds a thread only above a CPU load of 85%.
  All of `bench` got 0.7 to 0.8 cores, of which reading the nodes' usage and metrics took a quarter or more. A guess, not tested: the kernel's autogroups give `bench` the weight of one node, because each node has its own session.
  The script's sampler shares the session of `bench`, and reads about 30,000 files as the load begins, so it may have added errors.
- A commit took 44 ms, with 1,000 logs on one disk. No second had a p99 under 1 s, except the last partial one.

To try next: run `bench` on CPUs that the nodes do not use, to separate the two; and count the run queue delay in `WorkerCount`.

## 1,000 nodes no longer started

Two runs on an idle 32-core EPYC VM, of 90412379 and 0ecb925f, did not finish `cluster start --profile small --nodes 1000` in 500 and 275 s. In the second, all processes ran after about 170 s, the load average then rose to 2,500, and 23 nodes voted.
915 warnings of `UDP_BLOCKED` and 631 of refused outbound peer connections suggest that late heartbeats make the nodes open TCP connections, which delays the heartbeats further. That was not traced.
4fc44505 was not run, so it is unknown when this began. With 12 nodes, a start takes 2.3 CPU-seconds in both it and 90412379.
