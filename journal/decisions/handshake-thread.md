# The handshake thread

Status: current.

## The problem

Release 0.1.0 accepted one connection for each turn of its event loop, and ran TLS handshakes there.
After a pause of a loaded node, most of 3,000 clients never got back in; 1,000 reconnects raised
another client's p99 to 1.2 s; and 1,100 connections under `ulimit -n 1024` left storage without a
descriptor. The target: 10,000 TLS connections return within 15 s of a restart, while other clients'
p99 stays under 25 ms.

## The design

| Option | Verdict |
|---|---|
| More accepts for each turn | Not built: a login costs 0.45 to 0.9 ms of CPU, which would stay on the event loop. |
| Netty's executor for delegated TLS tasks | Not built: accepts and the peer port's challenge would stay on the event loop. |
| I/O threads that own the connections | Not built: every request would change threads twice. |
| Handshake on a second thread, then register the channel with the event loop | Shipped. Established connections pay nothing. |

## Measurements

    lumen-experiments/connections/reconnect_storm.py [--one-core] [--fault pause --connections 3000]

Three nodes with TLS and default settings on a 32-core AMD EPYC VM. RESP clients have a 2 s timeout and
retry within 1 s. One node is killed and restarted, beside 27,000 writes/s from a Java client, which
had no error in any run of the new code. Times run from the kill. **The machine was shared and
mostly overloaded**, so the load average explains more of the spread than the code does. One run a row;
fsync latency was not recorded.

| Code | Clients | Load average | Node listens, s | All 10,000 back, s | Worst second's write p99, ms: before; after the kill |
|---|---|---|---|---|---|
| Shipped | Java | 53 | 5.1 | 14.3 | 26; 57 |
| Shipped | Java | 125 | 5.3 | 15.1 | 25; 53 |
| Shipped | Java | 136 | 6.8 | 20.8 | 27; 55 |
| Shipped, one shared core | Java | 64 | 6.0 | 32.0 | 54; 53 |
| Shipped, one shared core | Java | 165 | 5.3 | 26.3 | 46; 67 |
| First version, on the data path of 0.1.0 | Python | 20 | 3.0 | 9.2 | 23; 44 |
| First version, one shared core | Python | 73; 101 | 7.9; 5.9 | Only 375; 3,805 after 40 s | 33; 26, and 23; 25 |
| With the backlog filter, one shared core | Python | 45 | 7.9 | 33.1 | 12; 37 |
| 0.1.0, with no other load | Python | 112 | 7.9 | Only 1,596 after 40 s | |

After a 5 s pause with 3,000 clients, all were back 2.1 s later (first version, load average 72);
with 0.1.0 it took 17.2 s (load average 174, no other load).

The handshake thread needs 4.5 to 8.7 CPU-seconds for the 10,000 logins. On one core it shares that core
with the compilers of a cold JVM, and missed 15 s by far on a shared core. No run kept
the p99 under 25 ms in every second. Repeat both on idle machines.

## What failed

- **A first-in, first-out backlog does not recover.** On one busy core the node spent 18 CPU-seconds
  on handshakes and kept few clients. Once the wait reaches the clients' timeout, each handshake is
  for a client that is about to leave. `BacklogFilter` learns the timeout from abandoned connections, and
  skips those that have used three quarters of it. Its rows above differ in load too, so the cleaner
  evidence is the queue model in `BacklogFilterTest`.
- **The filter first skipped every connection that the client had closed.** That included clients that
  close only their sending side and expect a reply.
- **A scan of the anonymous connections at each accept** took about a fifth of the thread's CPU in a
  profile. It now runs only while accepts are paused.
- **The first load generator was the bottleneck.** Under a load average of 49 to 185, eight further runs
  with Python's asyncio clients never completed (64 to 8,596 clients). The first guess was that the node
  closed slow handshakes after 1 s; raising that to 5 s changed nothing measurable, and was kept as the
  safer value. Scheduler statistics then showed the client process saturated and the handshake thread
  half idle. With Java clients, which skip certificate verification, every run completed.
