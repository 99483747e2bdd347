# Admission by packets and handshakes

Status: current.

## The problem

200 new clients on three nodes with a tenth of a CPU got 4% goodput, and never recovered
(`lumen-experiments/races/run many-clients-cpu-bound-nodes`). The CPU time of each thread showed four causes:

| Cause | Share of the quota |
|---|---|
| Handshakes. A cold one takes 3 ms on the handshake thread, of which cryptography is 14%, and as much again in C1, the event loop and the audit log. Timeouts and hedged polls of the ring repeated them. | 30% or more, without end |
| C2. Its nice value orders nothing, because it runs on another CPU of the same quota. | 15 to 50% |
| Packets, and 64 KiB of initial credit for each of 200 senders, which is 4 s of work | The rest |
| `CpuLoadSampler`, at 1.9 ms for each sample | 4% |

## Each step

Each row is one run of a shortened script, judged from second 10. **The CPUs were shared, at load averages of 30 to 240, and the
nodes' work per CPU-second varied by a factor of 2,** so only large differences count.

| Variant | Goodput |
|---|---|
| Before (the full script, from second 20, on reserved CPUs) | 4% |
| The send interval alone | About 4% |
| Also a timeout for each step of a handshake, and hedged polls on the router's links | 0%; with C2 confined, 1 to 3% |
| Also forwarded, with C1 only, but standby links and 64 KiB of initial credit | 3%: a queue of 5 s, all of it expired |
| One link for each client, and 8 KiB of initial credit; C2 as before | About 2% |
| The same with C2 confined | 26 and 42%, nearly all the rest `OVERLOADED` |
| The new router, with reads paced beside a standing queue of writes; three links | 41% |
| The same with one link, and never another (a prototype) | **72%**, and 320 other failures |
| `HandshakeOrder` with a head start of 250 ms | 27%, and 100% from second 30; 0% in a run in which 4 clients got only 66% |
| Side by side at a load average of 240: without it; with up to 1.5 s; with up to 9 s | 29%; 9%; 30% |
| **As shipped:** the full script, from second 20 | **50%**, and 526 failures other than `OVERLOADED` |

No single step gains anything, because each cause alone sustains the collapse. The goal of 90% from second 10 is **not met**.

`HandshakeOrder` (`lumen-experiments/patches/handshake-order.patch`) tried to make the prototype safe: the preferred home gets a head start, and the other
handshakes are cancelled if the first link shows a shortage of CPU. It lost. A sender cannot tell a paused home from a queue of handshakes, so a head start that
is short enough for the first is too short for the second. The next thing to try is to reuse the connection to the seed as the first link.

## Decisions

**The interval** is `(senders - 1) * 1 ms * pressure² / cpuShare`, where the pressure rises from 0 to 1 between 40 and 100% of the event loop's
utilization. Both inputs come from the loop's `schedstat`, whose wait includes a cgroup's throttling, even a quota that was set after the start.
A measured cost of a packet was rejected on paper: repair on the same loop would drive a lone sender's interval to the maximum.
Raising the credit to two intervals failed reads in `OverloadTest`, and the credit's floor covers 500 ms anyway.

**The compiler.** C1 alone under a small quota would halve the capacity for good, and cannot follow a later quota. A compiler directive marks
methods as not compilable for good too. So the threads share one CPU while C2 is busy. With three clients that overload the nodes, it changes nothing:
82,900 writes/s both with and without it, side by side.

**Handshakes.** A node skips the connections in its backlog that were abandoned or have waited for 9 s, and optional links open at
one for every 20 granted intervals. Neither was measured alone.

**One keepalive does not replace the two detectors.** A dead connection must be replaced within about 2 s, and a process that is paused for 5 s must keep
its own. Both are equally silent, so no timeout separates them: only the remote kernel's acknowledgements do, or behind a proxy a second connection.
The keepalive now serves the check's first half and the router's repeated probe, and finds a machine that restarted during a handshake.
Idle links get none: 1,000 clients with 100 links would send more keepalives than data.

## Not reproduced, and not fixed

- One client of three that gets every refusal did not reproduce, and the division of the credit is unchanged. Shares were within 4% in the simulator at 1.1 and
  1.2 times the capacity, and in six of nine runs of `overload-refuses-one-client`. The others had lowest shares of 0.58 before this work, and 0.67 and 0.77 after it,
  on CPUs so busy that the clients may have been the limit.
- In that script, three pairs of runs saved 146,000, 120,000 and 60,000 writes/s on 258f264f, and 105,000, 84,000 and 45,000 on later builds, which also had
  the new router and other changes. The cause is unknown; the send interval was not ruled out.
- `cold-cluster-fails-requests` had 496 failures before and none in one run after, but its first writes still wait for about 3 s.
- `new-clients-collapse` still fails, at 14% goodput, and the clients' JVM ran out of its 20,000 descriptors.
