# Overload and new clients after the router's redesign

Status: current.

a99c34ce, on CPUs of their own, beside a little other work. Each script is `lumen-experiments/races/run NAME`.

| Script | Result |
|---|---|
| `overload-refuses-one-client`, alternating with 258f264f | 171,000 and 178,000 writes/s, against 170,000 and 182,000. All shares were within 2%. So the loss of 25 to 30% in `decisions/send-interval.md` came from the shared CPUs. |
| `many-clients-cpu-bound-nodes`, once | Fails: 49% goodput from second 20, and 3,485 `TIMEOUT` or `UNAVAILABLE`. |
| `cold-cluster-fails-requests`, once | Fails: 861 failures, against 496 in one run before this work, and none in one run between. |
| `new-clients-collapse`, once | Fails. The clients could no longer open their credentials files, as when their JVM ran out of descriptors before. |

A rolling upgrade from 358eb0c to that commit passed, with 480,000 writes.

## Release 0.4.0

90f76952, or the commit before its huge pages, on CPUs of their own of a busy 32-core Xeon VM. No run had a wrong answer.

| Script | Result |
|---|---|
| `many-clients-cpu-bound-nodes`, once, with the first of the new links | Passes: 99% goodput from second 20. 2,960 `OVERLOADED` in the first 10 s, and no other failure. Its clients connect before the limit applies. |
| The same, with the limit before they connect, four at a time | Passes: 100%, with 2,830 `OVERLOADED` in the first 15 s. 200 simultaneous handshakes were not run. |
| `cold-cluster-fails-requests`, four times | Passes, with no failure. 0f5d54d had 12 in one run. |
| `new-clients-collapse`, once | Fails: 31,749 failures in the first 25 s, 97% of them `UNAVAILABLE`. Then 100% goodput and no failure. |

New nodes still fail requests near their CPU limit: the warm-up of `measure_new_clients`, on 75 new TLS nodes with 4 CPUs, had 28,969 errors in 8 s, and the same load on warm nodes 1,928 to 4,449.
[1,000 new nodes](../decisions/small-nodes-cold-start.md#at-full-size-the-goal-is-still-missed) had 7,188.

The stress tester's five original scripts passed, once each: its versions of `many-clients-cpu-bound-nodes` and `new-clients-collapse` (which judges only from second 25), `slow-rack-uplink-fails-requests`,
and, on shared CPUs, `recurring-pauses-evict-node` and `pause-in-each-burst-makes-node-slow`.
