# Flow control: queues that are bounded in time

Status: current.

## Problem

At 8fcc7be, disks at 75% of the load drove goodput to zero, and one slow disk plus one dead node stopped a replica set.
Credit was a fixed 16 MiB, and third copies needed none, so a slow node queued more than a deadline of work and then
stored only what had expired. docs/flow-control.md has the rules and the final figures.

## Who computes the window

| Option | Result |
|---|---|
| The sender: what the node answered it in 300 ms, plus 8 KiB | The proof of cause. Its author measured shares of 0.41 to 1.55 with 200 clients. Only the constant pulls the shares together, by a few percent in each round trip. Not rerun here. |
| The sender, as a function of each reply's latency | Rejected on paper. 200 idle clients would each learn the disk's full rate from one small request, and together send 2.8 s of work before the first late reply. |
| **The node: half of its drain rate equally, half by each sender's rate** | Shares of 0.90 to 1.07 with 200 clients on real processes. The sum is bounded by construction, and the node knows its commit latency. |

Credit counts bytes when they are answered, so the same rule covers disks, CPUs and links. A disk with slow *small*
commits needs more credit, not less. A first version took the duration of any commit under 64 KiB as that latency; one
slow commit then tripled the queue for good (750 ms in the simulator). `QueueTime` now extrapolates two commits of
different sizes.

## Each step, in the simulator

200 clients, three nodes with CPU for 10,000 writes/s, twice that load. One seed; goodput after the first 3 s.

| Step | Writes/s |
|---|---|
| Credit from the drain rate, frames cut to fit it | Falls from 8,000 to 1,500 to 5,000: each answer released a smaller frame |
| Send only when half of the credit is free; reports travel with the data; 8 KiB at first | 5,100 to 7,100 |
| At least 16 KiB for each sender while the queue stays under four times its target (three is shipped) | 5,700 to 11,000, mean 8,800; some `TIMEOUT` |

A 2 s pause of all nodes had left the same cluster overloaded for good. A client whose first home had answered forwarded
to it after 100 ms, while the others were still working through their sockets, and that home then had one share for
all those clients. Waiting 800 ms while the homes are connected, together with the last row above, removed the failures.

## On real processes

The first build met the disk targets on 12 machines at once (98% and 92% of the disks).

**Missed at d3b3134: 200 clients on nodes with 15% of a CPU.** They got 31,000 to 54,000 writes/s, where one client got 58,000 to
118,000. Both rise through the run, so the compiler probably takes much of the quota. Reads of 100 keys and credits of
16 KiB make many more packets. Not hedging reads in a saturated set cut resends from 3,000 to 6,000 a second to under 130,
and did not change goodput.

## Left out

- **Deadlines in the node's clock.** A frame's deadline still starts when a node reads it. With queues of a few hundred
  milliseconds, work expires only after a pause of over a second, and then at most one credit of it. The Java client's
  deadline now starts when a call is admitted, not when its I/O thread reaches it.
- The cost of flow control at saturation was [measured later](../measurements/flow-control-runs.md#the-cost-of-flow-control-at-saturation).

## Full homes

A home had counted as full after any refusal, including those that `OVERWRITE` asks for. Now a refusal only causes a
probe. For joiners that lack a key, sending them `REPLICATE` was the simple fix, but each refused new key would then be
stored there and end as `TIMEOUT`. Instead, an `OVERWRITE` that some home applied is repeated as `REPLICATE`.

## Many senders on a slow node, after 5b291d2

`OverloadTest` and `SharedHomeTest` had lost the cases that the product failed. The guess was that credit should go out in
fewer, larger turns. That was not built: a sender already sends its whole credit in one packet, and gets one answer for it.
Counting each node's packets by their frame types showed other causes.

Figures are from the simulator, with the scenario of `clientsShareTheCapacityFairly`: 200 clients, a capacity of
10,000 writes/s and twice that load. A cell has the goodput of the first 3 s and of all 18 s, in percent, with seed 1.
Each group of rows starts from its first row, and removes or varies one change.

| Change | Disk | CPU | Cause |
|---|---|---|---|
| **5b291d2** | 72, 101 | 33, 85 | |
| **With the next four** | 96, 97 | 79, 94 | |
| Without frames that end with a call | 83, 98 | 49, 76 | A credit of 8 or 16 KiB cut each call of 11.5 KB in two. |
| Without a limit on a commit's duration | 85, 102 | the same | One commit took the credit of all senders, and answered after 0.7 s. |
| Without a limit of 16 sockets for each turn of the event loop | the same | 49, 97; shares 0.75 to 1.38 | A turn took over 1 s, and each step of a write needs one. |
| Without metrics reports that follow the requests' latency | 95, 98 | 78, 87 | |
| **With waits reported in the next request**, and rarer ring polls | 96, 98 | 82, 103 | The reply to each `PROBE` was a packet of its own. |
| **With a handshake that replaces the first probe**, and cuts at the nearest end of a call | | 80, 101 | |
| Without that handshake | | 84, 100 | It gained 4 points at 10 times the load, and lost them here; see below. |
| Without the rarer polls | | 79, 96 | |
| No hedge of a direct write while its queue waits for credit | | 91, 103 | |
| The first writes wait 250 instead of 100 ms for the third connection | | 90, 102 | |
| **Both, and 8 sockets for each turn** | | 94, 103 | |
| Without the handshake (and with metrics 16 latencies apart) | | 88, 100 | |
| **Shipped** | 95, 96 | 95, 101 | Shares are 0.95 to 1.07, with no `TIMEOUT`. |

Two earlier attempts in [simulated-load.md](simulated-load.md) had each removed one of these causes, and so looked useless.

The faster handshake first made the result worse. Two nodes acknowledged 500 frames each, but only 443 calls completed. All
clients poll their first seed, so its handshake came last, it missed the first copy, and that write was then hedged. Requiring
more credit for a hedge changed nothing.

The simulator's event loop changed with the node's, through one shared constant. With 32 sockets, the first window was 6 points lower
than with 16. On real processes the first four changes together did not raise the goodput under a CPU quota, and the limit was not measured alone there.

### The length of a commit

With a target of 125 ms, single seconds on real processes had 33,000 to 43,000 writes/s; the target is now 62 ms plus 8 times the
latency of a small commit. The cost is on disks with erratic fsync latency, where one slow commit looks like a lack of bandwidth.
8 clients send 6,000 writes/s, and after 3 s every fsync takes 1 to 900 ms:

| Limit after a slow commit | Writes/s over 30 s, by seed |
|---|---|
| None (5b291d2) | 5,782; 5,761 |
| What the disk stored in the target time | 3,980 |
| Three quarters of the previous limit | 5,703; 5,738. Rejected on paper: after a fall to 0.3 MB/s, 20 commits would be too long. |
| The same, but at most 8 times the second row | 5,130; 3,976 |
| At most 16 times | 5,338; 4,798; 5,441 |
| **Shipped:** and one fast commit only halves the error of the latency estimate | 5,593; 5,248; 5,610 |

With a constant fsync latency of 700 ms it is 5,130 instead of 5,274, and with 1.5 s 841 instead of 1,032 (measured before the last two rows).

### Forwarding clients

| Change | Slow set of `SharedHomeTest`, % | 8 new clients at twice a CPU capacity of 2,000 writes/s, % |
|---|---|---|
| 5b291d2 | 18 | 60, with 8.6% `TIMEOUT` |
| **All of the next five** | 87 | 77 |
| Without the yielding of a sender that has only third copies | 43 | 76 |
| Without a strict limit for a home that keeps lagging | 48 | 76 |
| With a constant headroom of 256 KiB in each pool | 84 | 59, with 5.6% `TIMEOUT` |
| Without a share of the link's credit for each queue (removed) | 88 | 76 |
| Without withholding credit for refused records (removed) | 89 | 75 |
| A larger margin at the coordinator (not kept) | 88 | 78 |
| **Shipped** | 91 | |

Reading the code had suggested the last three, and none mattered. The 315 to 385 writes/s of [simulator.md](simulator.md) have no recorded
scenario; at three times the capacity, 5b291d2 gets 920.

A lagging home could exceed its credit for 250 ms whenever its queue had drained. The first strict rule used the latency of its last reply.
With 40,000 writes/s on the other set that gave 14 to 18%, because one prompt reply admitted another 3 s of copies. Now the home
has no such allowance for 1 s after each lost copy: about 80%, **but only from 5 to 11 s after the fault**, while the first burst drains.

### A collapse beyond the tests

`overload/run.sh cpu-quota` with 200 clients and single-key reads fell to almost 0. Two similar collapses exist in the simulator.
200 connected clients, percent of the capacity over 30 s from the limit:

| Scenario | 5b291d2 | The changes above | With `SustainedLatency` |
|---|---|---|---|
| Disks of 4,000 writes/s, 5 times that load | 21 | 35; 90 with a frame of at most twice its credit | 95 |
| Disks of 2,000, 5 times | 15 | 66 | 79, with 8% `TIMEOUT` |
| CPU of 5,000, 4 times | 13 | 19 | 77 |
| CPU of 10,000, 3 times, and 300 single-key reads/s | 33 | 40 | 70 |
| The same with 1,000 reads/s | 10 | 10 | 56 |
| CPU of 40,000, twice, and 5,000 reads/s | 43 | | 64 |

The nodes kept acknowledging, but too late: a client completes one frame a second, so its mean latency needed half a minute to reach the
margin. And a read of one key uses almost no credit. The margin and the spacing of small packets now follow the lower latency of the last two
round trips. The last one alone would refuse the backlog of a single pause.

### Seed 8993

One forwarding client got 39% of three CPU-bound homes with tiny logs, and `GOODPUT` requires 40%. That scenario alone gave 43% at 5b291d2 and
44% at 19dbbe2. A trace showed one packet in flight: just under half of the credit was free, and the sender waited for half. Forwarded writes
now wait only for the credit of one pipelined frame, which gives 48%. By the simulator's costs, the one coordinator can reach about 51% with such frames.
Twice the least headroom gave 46%, but cost 8 forwarding clients 10 points.

## Real processes at ff02a53 and f45c653

Three nodes with TLS and defaults, logs on tmpfs, on a 32-core VM with a load average of 16 to 66. The runs had a raised CPU weight, except
those for memory and hash tags and the first `overload-cpu.sh` of 5b291d2. No read was wrong. The two commits differ in relays and reconnection.
The first scripts below are the overload reproductions of 8fcc7be, which are not in this repository. Their load generator connects
its clients before the load, and sends calls of 100 to 500 records.

### Disks of 10 MB/s (`overload.sh`, ff02a53)

Thousands of writes/s from the start of the overload. No run had a `TIMEOUT` or a failed read, and those that block had no refusal.

| Clients, load | First second | First 3 s | 24 s | Lowest later second | Shares |
|---|---|---|---|---|---|
| 200, twice, at 5b291d2 | 31.5 | 35.6 | 39.1 | 35.2 | 0.91 to 1.09 |
| 200, twice | 32.4 | 38.1 | 39.1 | 35.6 | 0.91 to 1.06 |
| 200, 10 times | 38.9 | 36.2 | 38.8 | 29.4 | 0.85 to 1.08 |
| 8, twice | 36.0 | 40.8 | 39.8 | 37.3 | 0.94 to 1.06 |
| 8, 10 times | 33.3 | 41.6 | 40.2 | 36.7 | 0.97 to 1.03 |
| 8 that block, twice | 35.4 | 40.4 | 40.2 | 36.5 | 0.96 to 1.04 |
| 8 that block, 10 times | 33.9 | 40.4 | 40.1 | 37.9 | 0.96 to 1.04 |

**The first second alone misses 90%** in four of six runs, with 83 to 88%. It includes the first commit, whose answers come only at its end.
With the new clients of `flow-control.sh` (f45c653), it is 65 to 83%.

### A second home dies beside a disk of 4 MB/s (`slow-home.sh`)

That disk stores about 16,300 writes/s. Write-backs of reads take 8 to 11% of it.

| Commit | First, second, third and fourth second after the kill, % |
|---|---|
| 5b291d2 | 58, 75, 88, 85 |
| ce7ca5f, before its rebase | 45, 87, 82, 88 |
| f45c653 | 45, 82, 87, 87; and 49, 90, 75, 96 |

### A 2 s pause of all nodes (`pause-all.sh`, ff02a53)

200 clients that never block send 300,000 writes/s and 44,000 reads/s in calls of 500. The nodes share two cores, and get `SIGSTOP` three times,
14 s apart. Latencies count in the second of the answer. Before the first pause, write p99 is 32 to 41 ms and read p99 28 to 44. No request failed.

| Pause | The backlog ends in this second after it | Write p99 of the next second, ms | Read p99 of the next four | Resent records and keys |
|---|---|---|---|---|
| 1 | 3rd | 33 | 93, 108, 61, 38 | 28,000 |
| 2 | 3rd | 38 | 113, 88, 101, 38 | 61,000 |
| 3 | 2nd | 23 | 74, 63, 47, 25 | 16,000 |

So the earlier "normal 4 s after the pause" was the backlog itself. **Reads miss the 1 s**: while the backlog drains, one home lags and loses
30,000 to 170,000 copies, and reads of those keys write back until they are overwritten. At 5b291d2 the backlog ended in the 2nd, the 4th, and the 6th second or later.

### Nodes with 15% of a CPU

Thousands of writes/s in the 35 s under the quota. Runs on different lines had different machine loads, so compare only within a line.

| Scenario | Commit | 1 client | 200 clients | Their `TIMEOUT` |
|---|---|---|---|---|
| `overload-cpu.sh`: the quota begins after 15 s of light load | 5b291d2 | 150 | 109 | 412 |
| | f45c653 | 132 | 81 | 0 |
| The same after 45 s at 200,000 writes/s | 5b291d2; 8963afa, side by side | | 168; 166 | 19,714; 0 |
| | ce7ca5f, before its rebase | 143 | 113 | 0 |
| | f45c653 | 148 | 146 | 0 |
| `cpu-quota`, whose reads have one or two keys | f45c653 | 216 | 138 | 31,515 |
| | 5b291d2, load average 24 | | 152 | 7,914 |
| | 5b291d2; 8963afa; an early build without the limit on sockets, side by side at load average 243 | | 81; 61; 57 | 48,137; 68,542; 18,780 |
| | a913823, three runs; 8963afa, two runs; load averages 54 to 227 | | 50, 66, 81; 70, 59 | 22,000 to 95,000 |

    WRITE_RATE=250000 CLIENT_COUNT=200 lumen-experiments/overload/run.sh DIRECTORY PORT cpu-quota 15 \
        --never-block --read-rate 3000 --batch-delay 100ms

**The simulator's gain for CPU-bound nodes was not confirmed, and these runs cannot exclude a loss.** The "half of one client" was mostly not flow control. In `perf`, the
two JIT compilers take 28 to 45% of such a node, and with warm nodes both commits are equal. In the last two lines every build, old or new, falls to
between 0 and 40 for many seconds. One profile of that state has 37% in C2, and many forwarded reads open at the coordinators. Not tried: a read that the homes
dispute takes four hops, each of which waits for a turn over all senders, so reading the peers' sockets first should shorten it.

### The other requirements

| Script | Commit | Result |
|---|---|---|
| `flow-control.sh`, bursts from 2, 8 and 200 clients, disks of 10 MB/s | ff02a53 | 0 failures. An earlier run with 4 instead of 9 client cores had 29,367 from 200 clients, which stored almost nothing in their first 2 s. |
| The same with fast disks and all nodes on one core | f45c653 | 0, 0 and **111,195**, of which 63,874 `TIMEOUT`. A burst is 4.5 s of the peak, and 200 clients get 64 to 99% of it once connected. |
| `cold_start.py` | ff02a53; f45c653 | 0 failures. Write p99 is 6 to 12 ms; 6 to 10 ms from second 10 on. |
| `reconnect_storm.py` | ff02a53; f45c653 | All 10,000 are back 10.0; 8.1 s after the kill. The other client's worst p99 is 16; 11 ms. |
| `memory_limit.py` 512 and 1024 | ff02a53 | No kill in nine phases each; peaks of 443 and 756 MiB. Cgroup v2 was not run. |

`measure_hash_tags` at ff02a53, in seconds, spread and then under one tag:

| Keys | Import in key order | Import of the export | Join | Repair | Export |
|---|---|---|---|---|---|
| 0.5 M | 6.4; 7.1 | 7.6; 6.0 | 6.8; 5.3 | 17.4; 16.8 | 2.6; 5.6 |
| 5 M | 33.4; 32.7 | 28.5; 26.6 | 25.9; 12.9 | 22.7; 25.8 | 8.8; 35.4 |
