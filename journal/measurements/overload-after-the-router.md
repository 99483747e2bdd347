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
