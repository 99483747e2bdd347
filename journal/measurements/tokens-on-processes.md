# Aligned against random tokens on 90 processes

Status: current for the commits that it names.

[ring.md](../decisions/ring.md) compares the rings; this measures what the extra peers cost. Method:
[speed.md](speed.md), with `CLUSTER_SIZE=90 PROFILE=small` and `--meters=1200000 --write-rate=81000
--warmup=12 --duration=15`. Both ran at the same time on 16 cores each, once, with no errors.

| Tokens per node | Cores per node | Write p50, p99, ms | Read p50, p99, ms | Collections |
|---|---|---|---|---|
| 4 aligned (shipped) | 0.051 | 90, 141 | 34, 61 | 2,113 |
| 16 random, `-Dlumen.randomTokens=16` | 0.084 | 94, 147 | 38, 68 | 3,632 |

Random tokens cost 65% more CPU for the same load, since records spread over more links in smaller
frames. Latency is set by the small profile's 100 ms commits.
