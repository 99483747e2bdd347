# One resource plan, and one gateway for RESP and HTTP

Status: current.

## Problem

In release 0.1.0 the table took half of the memory and the heap up to 1 GiB, whatever the cgroup allowed.
Six classes took their own shares of the heap limit, several of them for memory outside the heap. At their
limits RESP closed the largest connection and HTTP answered 429, so a burst of valid batches lost requests.

`python3 lumen-experiments/faults/memory_limit.py LIMIT_MIB` runs three TLS nodes with default settings,
each in its own cgroup. In its first phase 40 connections send requests of 16 MB. The kernel killed the
0.1.0 node in that phase at both 512 MiB and 1 GiB, after 2 and 20 answered requests.

## The plan

`ResourcePlan` subtracts every bound from the memory and gives the rest to the table. The JVM needs the
heap size earlier. `MaxRAMPercentage` with `ErgoHeapSizeLimit` gives "30%, at most 1 GiB" with no
arithmetic in the launchers. `MaxDirectMemorySize` stays unlimited, because reaching it would stop the node.

Peak anonymous memory of the largest node in MiB; in brackets with its kernel socket buffers. One run of
20 s a phase, in this order, on a 32-core VM with a load average of 100 to 160. No node died.

| Phase | 512 MiB | 1 GiB |
|---|---|---|
| 40 connections send 16 MB requests (164 and 177 answered, none failed) | 363 (393) | 576 (611) |
| A Java client reads 60 KB values and is paused | 342 (355) | 494 (504) |
| Saturation until the table is full | 363 (364) | 631 (632) |
| RESP saturation, each node paused for 2 s | 366 (369) | 623 (630) |
| 60 connections read 6 to 16 MB each (276 and 356 answered, none failed) | 389 (391) | 703 (706) |
| 120 connections ask for the same and never read | 384 (384) | 704 (707) |
| 2,000 connections, half of them stalled inside a request | 395 (404) | 723 (760) |
| All but the previous one together | 457 (493) | 788 (816) |
| All together | 435 (490) | 738 (818) |

A second run at 512 MiB peaked at 456 (519), again with no death.

Steps on the way, for the phase with all loads but the connections, at 512 MiB, one run each:

| Variant | Peak |
|---|---|
| First plan (two runs) | 501 (531), 482 (514) |
| With `TrimNativeHeapInterval=1000` | 475 (508); not worth an option |
| With one Netty arena, and 5 MiB less table | 459 (490) |

The guess was that freed `malloc` memory made the excess. Native memory tracking showed instead that 48 MiB
of direct buffers never went away: each thread of the warm-up had left a 4 MiB chunk in an arena of its own.
With one arena that floor is 8 MiB. It also showed 50 MiB for the class archive, so the runtime's part went
from 112 to 128 MiB. The live heap after a full collection peaked at 83 of 152 MiB.

The price is a small table in a small cgroup: 55 MiB of 512, and 183 of 1,024, where the worst phase left
200 MiB unused. Most of the fixed cost comes from the request limit of 16 MiB.

## Socket buffers

Cgroup v2 counts socket buffers, so the figure in brackets is the one that matters there, and at 512 MiB it had no
margin. This machine has the memory controller only in version 1, so the script adds the two counters and fails if the
sum reaches the limit. No run used version 2 itself.

| Option | Result |
|---|---|
| A receive buffer of 32 KiB for every connection, counted in full | Below the window of the handshake. On loopback, 65 KB sent to a paused reader took 156 ms after it resumed, against 0.1 ms with 48 KiB or more. |
| 64 KiB, counted in full | By arithmetic: 1.3 GB for 12,500 connections, nearly all of them idle. |
| **Fixed sizes from 64 KiB up, charged only while a side does not read** (`SocketQuota`) | Chosen. Beyond the quota a connection is closed. The table loses up to 28%. |

A connection whose lone request waits is still read, and so is not charged; otherwise 10,000 simultaneous `GET`s
would be evicted for buffers that they do not use. The peer port's sockets are left to credit.

That was not enough, because anonymous memory alone reached 492 MiB. Native memory tracking and the table explained about
310. The earlier guess about `malloc` was right after all: glibc raises its thresholds after the first large `free`.

| 512 MiB, peak of each run of the phase with all loads but the connections | Anonymous (with sockets) |
|---|---|
| `SocketQuota` alone | 492 (508), 446 (462), 463 (472), 459 (472) |
| With `MALLOC_MMAP_THRESHOLD_` of 512 KiB | 414 (420), 404 (412), 412 (415), 410 (414), 401 (412) |
| **With 5 MiB, and a trim threshold of 16 MiB** | 409 (416), 447 (452), 424 (431), 430 (440) |

512 KiB lost on CPU: a record of a 1 MB `METER.MPUT` cost 1,084 and 1,209 µs instead of 571 and 731, on a busy machine.
With the chosen values, one run of all phases peaked at 424 (436) of 512 MiB and at 723 (735) of 1,024. In its phases with
2,000 connections, 1,500 to 3,600 attempts of clients that do read were refused or closed.

## The gateway

- **Input is charged as it arrives.** Reserving the announced size cannot deadlock, but a few bytes of
  header would then hold 16 MiB, and RESP announces no total. So one connection at a time is exempt from
  the quota. The first draft let any number of connections grow through the pool for small requests into
  the full pool for large ones. The second had one exemption for both pools, and a 68 KB request waited
  for over a minute behind 50 stalled uploads; each pool now has its own. A large request still waits
  until the stalled ones before it have timed out.
- **A read reserves its largest result**, and the unsent reply stays in the same quota. Reads so wait for
  slow readers instead of pushing the node to evict. A reader is evicted only if a reply has been unsent for
  eight ticks of 250 ms while another request waits. With a clock in place of ticks, a 2 s pause of the node
  would make every client look slow. The cost: slow readers of 10 MB replies left a 512 MiB node at about one
  a second, and other batch reads queue behind them. Single reads do not.
- **Waiters are resumed inside the gateway's task.** A grant that is handed over, or a wake-up of only the
  first waiter, is lost when that connection has closed or become unwritable in between.
- **Slicing is gone**, because the router waits for credit. That exposed that a new router refused its first
  16 MiB request while its probes were pending; its bound on held writes now includes one request.

The cost is within this machine's noise. Before and after, run side by side on three nodes without TLS, at a
load average of 130 (`lumen bench --meters 400000 --write-rate 0 --protocol P`, one run each):

| | Before | After |
|---|---|---|
| `resp`, thousands of writes per server CPU-second | 176 | 158 |
| `resp_seed` | 161 | 167 |
| `http` | 195 | 196 |
| `RespCostExperiment`, median ns per command, three runs | 284, 234, 202 | 283, 226, 261 |

## A Netty bug that the experiment found

Slow readers that closed their sockets stopped a node with `epoll_ctl: No such file or directory`. Netty
4.2.21 removes a half-closed socket from epoll and later tries to modify its entry. In 0.1.0 the same bug
truncated replies: a client that had closed its sending side got 8.7 of 26.2 MB. `HalfCloseEpollHandler`
keeps the socket registered.

## Inventory

Every buffer, queue and table whose size a client, a peer or the data can influence. `H` is the heap, and `M` the memory. `ResourcePlanTest` checks the sum of the first group from 512 MiB on,
and `MemoryLimitIT` runs all together; see [what that found](../bugs/disk/all-limits-together-exhaust-heap.md).

| Outside the heap | Bound |
|---|---|
| Records, indexes and the cut-offs' backlog | `memory-limit`, plus the spare memory for recovery |
| Two commit buffers | `M`/128 each; `DisplacementLimit` bounds a commit |
| Input and unsent replies of RESP and HTTP, events included | `GatewayLimits` |
| Incomplete frames and unsent replies of the peer port | `M`/24 |
| Links to stalled homes | Two of `H`/16 |
| TLS sessions; socket buffers | 40 KiB for each connection; `SocketQuota` |
| Each worker's ciphertext, frames, found records and copied input | 2.3 MiB, which limits the worker count |
| A replay's extents | 36 MiB, in place of the network's buffers |
| The event loop's own such buffers, its copies of one frame, the scrub's and the cut-offs' staging buffers, spare huge pages | Fixed sizes, in the runtime's 128 MiB |

| On the heap | Bound |
|---|---|
| Indexes of cut-offs; silent sets, outdated snapshots and viewers | One quota, of `H`/6 to 3/8 `H`; `H`/2 for a new home's copy of closed cut-offs |
| Connections | 13 KiB each, subtracted before that quota |
| Small input; writes in flight; results | `H`/8; `H`/24 or one request; `H`/7 |
| A large HTTP body and its records | `HeapHeadroom` |
| Replies that wait for a commit | At most 64 MiB |
| Each queue of a replica: forwarded requests, writes, reads and three kinds of listing | `H`/16 |
| Relayed results | Two results |
| Pages and summaries of silent keys; passes of counts; steps of viewers | `H`/16 each, and `H`/64, plus one task |
| Results of counts | 8 encoded ones of 2.6 MiB; trees are softly referenced |
| Audit entries | `H`/16 |
| Spare buffers | Softly referenced |

Not charged, by reading: up to 3 MiB of scratch buffers for each open cut-off (`OpenRule`), and the live table's index objects, 3.8 MB plus a byte for every 8 slots.
