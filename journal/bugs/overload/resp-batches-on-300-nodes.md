# RESP batches at any node collapse on 300 one-core machines

Status: open.

**Symptom.** At 01966a18, 2.7 M writes/s of `bench --protocol resp_batch` delivered 1.5 to 1.9 M, with a p99 of 24 s, in [two runs](../../measurements/release-0.4.0-fleets.md#why-did-resp-fail) on different machines.
Nearly all errors are `OVERLOADED`. No answer was wrong. 0.2.0 carried that load with no error and a p99 of 483 ms. Neither it nor 0.3.0 ran beside these runs.

**Cause.** Unknown. The first guess, a cold gateway, is wrong: it lasted 160 s. From second 25 of the first run, a median server was 19% idle, and the busiest not at all.
Each node routes to all 100 replica sets here, so the router's redesign is the first suspect. A slow node that blocks its clients' pipelines is the second. HTTP batches take the same path, and were not run.

**Test.** None. It was found after the last change of the router, and has not been reproduced on one machine or in the simulator.
