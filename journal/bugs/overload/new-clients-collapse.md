# 700 clients that started at once in one JVM kept failing

Status: open in part; the [known issues](../../../docs/known-issues.md) have what remains.

**Mostly fixed:** five of six runs recovered within 45 s.

**Found by** an independent stress tester (a model), with 75 nodes and a client JVM of 1.4 CPUs.

**Causes**, from thread dumps, profiles and connection counts in the collapse:

1. **Lock convoys.** With hundreds of runnable threads, a contended monitor admits one thread for each scheduling delay. 679 of the 700 handshake threads
   waited in `ReloadingSupplier`, which read the credentials under a lock, and 10 to 30 connections opened each second. Without that lock, hundreds waited for
   `SecureRandom` and Netty's session cache, and 274 I/O threads for `ManagementFactory.getThreadMXBean`.
2. **Idle wake-ups.** Each client's directory ticked 20 times a second. The I/O threads took about one CPU in the first 5 s, when most had no request yet.
3. **Needless handshakes.** Each client tripled its connections to prepare for failures, with a backoff of at most 3 s. And after 1.5 s without a request, it
   took a connected home for one that had not answered, and connected to the others.

**Fix.** Credentials are read and certificates validated without a lock, each handshake thread has its own `SecureRandom`, and the session cache is off. An
application's token supplier is still called by one thread at a time. The directory sleeps until its next poll or hedge. Spare links wait for 30 times what
the last handshakes took above 250 ms, up to 60 s.

**Cost.** A client with slow handshakes, also one on a distant network, has no spare links for that long. A failure then costs it a handshake.

| Client; one run each on a shared machine, at load averages of 100 to 500 | Result |
|---|---|
| Before | 9% goodput in seconds 26 to 46 |
| No lock in `ReloadingSupplier` | 6% in seconds 25 to 30 |
| That, and a slower dispatcher tick while timers are late | 3% in seconds 28 to 33 |
| Causes 1 and 2 fixed | 79% in seconds 31 to 41, with 11,000 connections |
| Also the backoff of spare links | No failure from second 22 on |
| The same with the slower tick, which was dropped | No failure from second 28 on |

The last three builds also had the [longer timeouts](many-clients-cpu-bound-nodes.md#a-second-attempt), which were dropped too.

The final client ran the script's load six times, without its reference load, which fails on a busy machine. From about second 25 on, four runs met the script's limits, with 0, 0, 4,524 and 6,754 failures.
One had full goodput but 33,292 failures. **One had 31% goodput and 32,211 failures**, at the start of a test suite on the other cores; it was not traced. The old client had 21% and 160,762 on the same nodes.
No answer was wrong.

**What remains.** Handshakes and compilation saturate that JVM for 20 to 30 s, and [requests fail meanwhile](cold-cluster-fails-requests.md). Threads still queue on the JVM's own
locks: one dump had 297 in the class loader. Only threads that the clients share would remove those queues, which was not tried.
The fleet's run with 1,000 clients was not repeated.

**Tests.** `ReloadingSupplierTest.stalledReadDoesNotBlockAnotherThread`, `ClientConnectTest.idleClientRunsFewTasks` and
`RelayTest.clientPostponesItsSpareLinksAfterSlowHandshakes`. `races/new-clients-collapse` and `OpenOverloadBugsTest.coldClientsFailRequests` are expected to fail.

## Shared threads

On real machines, 65 clients in each JVM of 4 cores failed 1.0 M requests, 94% of them unsent. Two causes were in the client:

- **Another lock convoy.** A flight recording of one JVM had 3,750 waits for `BufferPool`'s monitor, of 270 ms each. A thread that finds the lock held now bypasses the pool. By itself, that gained nothing measurable on one machine.
- **The compilers starved.** Among 130 runnable threads, C1 and C2 each got 2% of 3 CPUs, and 29% of the I/O threads' samples in 25 s were in the interpreter. The clients now [share threads](../../decisions/client-threads.md#many-clients-in-one-jvm).

`bench --clients 65 --meters 2000000 --write-rate 104000 --duration 15` on 4 CPUs, with 12 new TLS nodes on 16 others and the logs in memory, alternately. The new build has other changes too, such as the longer warm-up.

| | 4fc44505 | 90412379 |
|---|---|---|
| Errors | 56; 0; 731 | 0; 0; 0 |
| Write p99, ms | 3,834; 2,736; 3,899 | 2,490; 1,999; 2,089 |
| Write p50, ms | 155; 55; 147 | 206; 166; 131 |

So that JVM is still saturated for its first seconds. The 700 clients were not run again. `BufferPoolTest.threadDoesNotWaitForAPreemptedLockHolder` and `SharedThreadsTest` fail without the fixes.
