# Hot keys in a RESP pipeline

Status: current, but reads are no longer repeated: see [versions-in-gateways](versions-in-gateways.md).

## Problem

Each command waited for the conflicting command before it, so a key got one step for each round trip. A key
with more commands than that built a backlog without bound, and replies are in order. On 30 machines,
`--hot-percent 3` gave all keys a p99 of 1,200 to 2,500 ms.

## Options

    lumen-experiments/scripts/measure --protocol=resp --hot-percent=3 --write-rate=200000 \
        --meters=1000000 --warmup=15 --duration=10

Three nodes and the load on 8 cores of a shared 32-core VM, without TLS, alternating. No run had a wrong answer.

| Option | Write p99, ms | Errors |
|---|---|---|
| Before: levels | 33; 6,259; 7,733 | 0; 1.2 M; 1.4 M |
| A. Writes do not wait for writes | 5,014; 7,340; 3,064 | 0.3 M; 1.4 M; 0 |
| **B. A, and reads merge the earlier writes instead of waiting** | 26; 28; 28 | 0; 0; 0 |
| C. A, and writes do not wait for reads | Not built | |

The wrong guess was that A suffices. The hottest key is also the most read one, and each change between
reading and writing still cost a round trip. C is simpler than B, but `GET` and then `PUT` in one pipeline, which
is how a program fetches the previous reading, could return the new one.

With B a write waits for a read, and a read for nothing, so no command takes more than two round trips.
`PipelineOrderTest` counts them.

## Why the merge is safe

The reply is the newest of the quorum read's result and the connection's earlier acknowledged writes. The result
alone satisfies P3. An acknowledged write, or a higher one, is durable on a quorum, which gives P4. Failed writes
and conflicts are not merged.

Sequences do not order a write against a delete or a reset. Another client can delete the key after the write
is stored and before its acknowledgement arrives; merging would revive it. So a result that is absent, or of a
generation above 0, is discarded, and the read is repeated after the earlier writes. A key that was ever
reset, and is both read and written faster than once per round trip on one connection, therefore still builds a backlog.

## Outcomes of writes with a read between them

[The router's order](../bugs/gateways/false-superseded-in-pipeline.md) has since replaced this design.

B broke a released promise: that a read between two writes orders their outcomes. The independent check saw it
in 1 of 142,719 pipelines: `PUT 810` got `SUPERSEDED`, the next `GET` 810, and `PUT 812` `SAVED`. The second write
waits for the read, but the read does not wait for the first write, so 812 can overtake 810 or its retry.

| Option, compared by reasoning | Result |
|---|---|
| The second write waits for the first | One step for each round trip again. |
| `SAVED` whenever a later write of the connection is higher | Wrong for a stale or conflicting first write. |
| Only a sequence that does not rise waits | A hot key with duplicates or reordered readings stalls the connection. |
| **Derive the outcomes when the replies are written** | Chosen. |

- A `SUPERSEDED` write is compared with the next read's result and with the connection's earlier acknowledged
  writes. That read ended before any later write began, so this gives `SAVED`, `CONFLICT` or `SUPERSEDED` as in order.
- A lower write that overtook an acknowledged higher one is `SUPERSEDED`, unless it met a reset.
- For two values of one sequence, order decides what is stored. So the connection stops parsing at the second until
  the first is answered. It also does so for a sequence that is more than 1,024 unanswered writes of its key late.

`PipelineOrderTest` has the check's case, and a property that compares every reply with sequential execution under
random completion order. Both failed on the old code. Duplicate and lower sequences still take two round trips.

Two limits remained, from the code. A read that fails has no result, and leaves the first write's `SUPERSEDED`; repeating
it would build a backlog on an unavailable hot key. The other, a reset between the read and a lower write, is
fixed: see [superseded-after-reset.md](../bugs/versions/superseded-after-reset.md).

After the change, the command under Options gave a write p99 of 144, 6.2 and 5.8 ms, with no error or wrong answer, at a
load average of 45 to 70. The first run's cause is unknown, and the old version did not run beside it. In
`RespCostExperiment`, side by side, the medians were 185, 174 and 174 ns for a command, against 280, 159 and 278 before.
By the best rounds, 164 against 154 ns, the change costs about 10 ns.
