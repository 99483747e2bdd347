# Hot keys in a RESP pipeline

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
