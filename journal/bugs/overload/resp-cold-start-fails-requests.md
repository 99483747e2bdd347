# RESP failed requests at every cold start

Status: fixed.

**Found by** the [release's measurements](../../measurements/release-0.4.0-one-machine.md): 353,000 to 682,000 errors at 300,000 writes/s on 6 CPUs.

**Cause.** No node refused anything. Every error was `bench`'s own, at its limit of 128 MiB, which is a backlog of about 2 s. Three things built that backlog:

1. **Netty runs tasks for up to 1 s without reading a socket.** The cold load generator lagged, so it read replies once a second, and throughput stayed at 30,000 to 70,000 writes/s until it had caught up. The Java client's and the nodes' loops had the same default.
2. **The warm-up hardly used the gateway**: 5,000 writes in batches of 8 every fourth round, and no HTTP. The nodes' C2 then took 2 to 2.5 of 5 CPUs for 3 s, and the event loops waited twice as long as they ran.
3. **The warm-up ended after 10 s**, which on shared CPUs was three rounds.

**Fix.** Tasks yield to the sockets after 2 ms. Every second round of the warm-up, and the AOT training, have RESP pipelines, RESP batches and HTTP batches. The warm-up runs until the compilers are mostly idle, for at most 25 s.
`bench` also encodes a RESP command with one buffer call; its bytes and their schedule are unchanged.

Each step, at 250,000 writes/s on 5 CPUs of a busy machine:

| Build | Errors | Worst second's write p99, s |
|---|---|---|
| Before | 116,000; 561,000; 144,000 | Over 5 |
| Tasks yield after 100 ms, in `bench` only | 432,000; 0 | Over 5; 2.0 |
| After 2 ms, and the gateways in a warm-up of 10 s | 0; 9,419; 0 | 1.1; over 5; 1.5 |
| Also 25 s of warm-up | 0 | 0.9 |
| Shipped | 0; 0 | 0.8; 0.3 |

What failed: C2 at nice 10 (100,031 and 0 errors), and a longer `TieredCompileTaskTimeout` (0 and 9,690). A lower `Tier2InvokeNotifyFreqLog` had no error in two runs, but made C2 compile about 1,000 more methods, mostly outside the request path.

**Result.** Three TLS nodes and `bench --protocol resp --meters 2000000 --write-rate 300000 --duration 12` on 6 CPUs of a 32-core EPYC VM, with the logs in memory, alternately. The [65 clients](new-clients-collapse.md#shared-threads) ran on other CPUs.

| | 4fc44505 | 90412379 |
|---|---|---|
| Errors | 397,529; 0; 11,306 | **0; 0; 0** |
| Write p99, ms | 5,014; 1,630; 1,761 | 606; 557; 1,016 |
| Start of the nodes, s | 12; 12; 12 | **22; 21; 19** |

**Cost.** Nodes that share CPUs start later, as the last row shows; 12 nodes on 16 CPUs took 28 s instead of 13. The start on idle CPUs, such as the demo's, was not measured.

**Test.** `PollingEventLoopTest` fails without the first fix. The warm-up's effect is speed, which no test asserts.
