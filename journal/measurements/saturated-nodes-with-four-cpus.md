# Three saturated nodes with 4 CPUs each

Status: current.

a99c34ce against 358eb0c, alternately, on 20 CPUs of their own, while builds ran on the other 12. TLS, logs in memory, 25 s of warm-up and 20 s measured.

    with_ram_disk measure_cores --rounds 3 --warmup 25 --duration 20 --rate 0 NEW/bin/lumen OLD/bin/lumen

| Build | M writes/s | Thousands per server CPU-second | Write p99; read p99, ms | Third replica's share |
|---|---|---|---|---|
| New | 2.72, 2.78, 2.95 | 433, 439, 466 | 34, 32, 30; 41, 40, 34 | 1, 1, 1 |
| Old | 1.91, 2.39; the third run hit a time limit | 622, 784 | 45, 37; 144, 112 | 1, 0.98 |

That is 1.2 to 1.5 times, against a goal of 2.5, and **each write costs 35 to 80% more CPU** once the workers run. The old second run does not count by the 99.9% rule.
The event loop is 84% busy, the workers use 1.15 cores, and the client 4.5 to 5. So a node still uses only two of its four CPUs. Whether the loop's serial part or the generator's window limits it was not separated.
