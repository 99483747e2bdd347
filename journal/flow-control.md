# Flow control: queues that are bounded in time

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

**Missed: 200 clients on nodes with 15% of a CPU.** They get 31,000 to 54,000 writes/s, where one client gets 58,000 to
118,000. Both rise through the run, so the compiler probably takes much of the quota. Reads of 100 keys and credits of
16 KiB make many more packets. Not hedging reads in a saturated set cut resends from 3,000 to 6,000 a second to under 130,
and did not change goodput.

## Left out

- **Deadlines in the node's clock.** A frame's deadline still starts when a node reads it. With queues of a few hundred
  milliseconds, work expires only after a pause of over a second, and then at most one credit of it. The Java client's
  deadline now starts when a call is admitted, not when its I/O thread reaches it.
- The cost of flow control at saturation was not isolated from the other changes of this round.

## Full homes

A home had counted as full after any refusal, including those that `OVERWRITE` asks for. Now a refusal only causes a
probe. For joiners that lack a key, sending them `REPLICATE` was the simple fix, but each refused new key would then be
stored there and end as `TIMEOUT`. Instead, an `OVERWRITE` that some home applied is repeated as `REPLICATE`.
