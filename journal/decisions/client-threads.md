# A busy Java client: more threads, or forwarding

Status: current, except for the thresholds and the division of writes, which [write-order](write-order.md) replaces.

A direct client sends three copies through one I/O thread. Sharded clients failed 10.7 M requests at three times the
fleet's load, and 64 KiB values were a third as fast as in 0.1.0. Both remedies were built. Each starts when the thread is
over 70% busy.

| | More threads (shipped) | Forwarding |
|---|---|---|
| 64 KiB writes/s, one client and three nodes on 8 cores, TLS, three alternating runs | 11,119; 11,676; 10,435 | 4,315; 4,315; 4,328 |
| Server CPU for each such write | 0.28 ms | 0.52 ms |
| Client CPU for each | 0.36 ms | 0.25 ms |
| 300 machines, 20 sharded clients, 3 times the load, one node down, 55 s: p50 | 15 ms | 68 ms |
| p99 of the median load machine | 71 ms | 483 ms |
| Errors | 1.1 M, all on one load machine | 0 |

That load machine was 2.6 to 3 s behind in both runs, with the most steal time among the slow ones. Forwarding just kept it
inside the deadline. Threads win everywhere else, and leave the servers' CPU alone.

    git apply lumen-experiments/patches/forward-when-busy.patch    # on commit 8f2712d
    bin/lumen bench --cluster-directory D --meters 4000 --value-size 65536 --write-rate 0 --read-rate 0 \
        --clients 1 --window 512 --batch-size 16 --warmup 7 --duration 6

Each thread has its own router and links, and takes whole calls in turn. Dividing the replica sets among the threads
would need fewer links, but would split every call and not help a cluster with one set.

## Failures of an I/O thread

An `OutOfMemoryError` in a flush had left two flags set, and every later call hung. Resetting them in `finally` blocks
would have fixed that instance, but a half-appended frame or a half-started attempt remains possible. So a worker stops at
its first exception, its calls end as `TIMEOUT`, and the next call starts a new one with the last known ring.

## Many clients in one JVM

With a thread for each client, [the JIT compiler starved](../bugs/overload/new-clients-collapse.md#shared-threads). A JVM now has at most one I/O thread for each processor, or four, and further workers share them.
65 new clients on 3 CPUs of a busy machine, at 50,000 writes/s; one run each, in two sittings:

| Option | Write p99, ms | C2, cores in seconds 2 to 8 |
|---|---|---|
| A thread for each | 754; 1,065; 885 | 0.05 |
| **3 shared threads** | 401; 1,032 | 0.9 |
| 8 shared threads | 1,393 | 0.2 |
| A thread for each, and `-Xbatch` | 14,025 | 0.8 |
| A thread for each, without the AOT cache's profiles | 1,081 | 0.04 |
| A thread for each, and only C1 | 239 | |

Only C1 starts best, but a library cannot choose its JVM's options. With shared threads, the first sitting's p99 was 23 ms from second 8, against 36 to 180.

**Cost.** A callback that blocks, which the manual forbids, can now delay another client. An uncaught exception on a thread fails all its workers, because any may have caused it.
A client adds a worker only if its own part of the thread is over 85%, or each client of a saturated JVM would multiply its connections.
