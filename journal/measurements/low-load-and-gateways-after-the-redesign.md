# Low load, RESP and HTTP against release 0.3.0

Status: current.

**Method.** ceacef62 against 358eb0c, alternately, three runs each, on an otherwise idle 32-core EPYC VM. Three TLS nodes with defaults for each case, logs on an ext4 volume in memory, 120 s of warm-up and 60 s measured.
**The three cases ran at the same time**, on 10, 10 and 12 CPUs of their own, so they shared the cache and the memory bus.

    taskset -c CPUS with_ram_disk measure_one_machine --lumen LAUNCHER --port PORT CASE:--warmup=120:--duration=60

| Case | Build | Thousands of writes per server CPU-second | Write p50, ms | Write p99, ms | Client cores |
|---|---|---|---|---|---|
| `steady:27000` | old | 39.2, 40.0, 40.3 | 1.6, 1.8, 1.6 | 3.6, 3.8, 3.6 | 0.41, 0.41, 0.40 |
| | new | 123.7, 123.0, 96.2 | 8.0, 8.0, 8.5 | 14.0, 13.9, 15.2 | 0.28, 0.28, 0.33 |
| `resp:300000` | old | 171, 170, 181 | 9.2, 9.2, 8.9 | 12.9, 12.5, 12.3 | 0.84, 0.81, 0.78 |
| | new | 230, 234, 121 | 11.7, 11.6, 21.5 | 16.9, 16.6, 141 | 0.79, 0.78, 1.18 |
| `http:300000` | old | 148, 145, 152 | 8.2, 8.3, 8.0 | 11.7, 11.9, 11.7 | 0.79, 0.83, 0.77 |
| | new | 212, 217, 104 | 9.3, 9.3, 16.5 | 16.1, 15.8, 105 | 0.75, 0.79, 1.14 |

The ratios of the medians are 3.1 (goal 2.5), 1.35 and 1.43 (goal 1.6). Commits took 0.35 to 0.9 ms.

The third new run was worse in all three independent clusters at once, and so were their generators and commits (1.4 ms). That suggests the host, but is not proved; its steal time was 0.87 s against 0.15 to 0.46.
No measured interval had an error. RESP had errors in the warm-up of two old runs (2.9 M; 42,000) and of that new one (28,000).
