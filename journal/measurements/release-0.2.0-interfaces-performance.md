# Performance of the interfaces, in release 0.2.0

Status: current for that release. [Benchmarks](../../docs/internals/benchmarks.md) has the main figures.

What the same work costs through the Java client, RESP and HTTP. The runs have a fixed, modest
concurrency, so they compare the interfaces; they are not the cluster's peak throughput.

Each cell has **Java; RESP; HTTP**. No run had an error.

| Value | Operation | Records/s | Server µs | Client µs | p99 ms |
|---|---|---|---|---|---|
| 200 B | put | 52,821; 35,335; 34,893 | 10.7; 53.4; 69.3 | 32.0; 36.6; 65.3 | 1; 1; 1 |
| 200 B | get | 58,894; 41,482; 39,958 | 3.7; 38.3; 42.1 | 32.8; 35.2; 48.8 | 1; 1; 1 |
| 200 B | put 100 | 876,463; 761,370; 573,939 | 1.7; 2.8; 4.1 | 1.2; 1.0; 2.2 | 1; 2; 2 |
| 200 B | get 100 | 1,281,766; 1,081,273; 862,934 | 0.6; 1.8; 2.4 | 1.1; 0.9; 2.1 | 1; 1; 1 |
| 200 B | scan | 2,369,192; 1,869,116; 1,397,878 | 0.8; 1.5; 2.2 | 0.8; 0.6; 1.3 | 3; 4; 5 |
| 200 B | locate | 77,753; 57,331; 45,898 | 12.8; 43.7; 55.1 | 37.1; 32.4; 53.8 | 1; 2; 2 |
| 200 B | silent | 1,488,043; 1,156,057; 1,209,483 | 1.1; 1.7; 1.9 | 0.5; 0.2; 0.4 | 18; 30; 34 |
| 200 B | delete | 46,657; 34,773; 33,877 | 15.8; 55.5; 66.4 | 35.4; 38.3; 57.1 | 1; 1; 2 |
| 200 B | reset | 18,099; 18,761; 15,496 | 42.8; 96.7; 131.5 | 48.8; 42.3; 81.7 | 4; 2; 6 |
| 64 KiB | put | 15,071; 10,285; 8,480 | 188; 345; 387 | 206; 133; 168 | 2; 3; 7 |
| 64 KiB | get | 14,502; 17,799; 17,423 | 102; 149; 154 | 193; 79; 89 | 3; 1; 2 |
| 64 KiB | put 16 | 18,641; 12,373; 10,440 | 150; 251; 343 | 180; 70; 237 | 11; 11; 15 |
| 64 KiB | get 16 | 19,686; 20,495; 13,655 | 106; 136; 240 | 105; 37; 194 | 6; 6; 10 |
| 64 KiB | scan | 18,726; 16,077; 11,038 | 102; 161; 241 | 117; 40; 184 | 7; 8; 13 |

- Batch small records: per record, a batch of 100 costs the servers 17 to 21 times less than single requests
  through RESP or HTTP, and 6 times less through the Java client, which merges concurrent calls.
- Batches and scans cost the servers 1.3 to 3 times as much through RESP as through the Java client, which
  coordinates in its own process, and 2.3 to 4 times through HTTP, which adds JSON and base64.
- The widest gaps are HTTP's: it writes 64 KiB values at 56% of the Java client's rate, and a single small read
  takes 11 times the server CPU.

## Method

    lumen-experiments/scripts/run interfaces.InterfaceBenchmark --directory DIRECTORY --seconds 1

| | |
|---|---|
| Cluster | 3 nodes over loopback, without TLS; 256,000 meters of 200 B, or 2,048 of 64 KiB |
| Clients | Blocking calls from 64 threads, or 16 for batches and scans: one shared `LumenClient`; a Jedis connection per thread, not pipelined; `HttpURLConnection` with Jackson. RESP and HTTP threads are spread over the nodes. |
| Traffic | Writes visit the meters in turn, reads are Zipf-like, and a scan asks for pages of 1,000. One `silent` request lists a sixteenth of the meters, 10 times a second in the open loop. `delete` and `reset` use new keys. Every reading and outcome is checked; of `silent` and `locate`, the counts. |
| Records/s, CPU | A closed loop of 1 s. CPU is per record: all of the three server processes, and of the client. |
| Latency | An open loop of 1 s, per request, from the scheduled send time. Requests/s for single records, batches and scans: 1,000, 200 and 50 at 200 B; 250, 25 and 6 at 64 KiB. With so few requests, p99 of a batch or scan is near the maximum. |
| Figures | The median of three rounds after one of warm-up, at commit ff02a53. A row's slowest round had 55 to 100% of its median rate, and its highest p99 was up to 10 ms higher. |
| Machine | An otherwise idle 32-vCPU AMD EPYC (Zen 3) VM, with `DIRECTORY` on a [volume in memory](release-0.2.0-performance.md#method). A commit took 0.4 ms at 200 B and 1.6 ms at 64 KiB. |
