# Netty's epoll against io_uring

Status: current for the commits that it names.

Kernel time is a quarter of a saturated node and half of a lightly loaded one, so batching system
calls looked promising. Method: [speed.md](speed.md), with `-Dlumen.ioUring=true` on the nodes, Netty
4.2's defaults and Linux 6.18. One run each.

| Load | epoll | io_uring |
|---|---|---|
| Standard run, 9 s: writes per server CPU-second | 784 k | 738 k |
| The same: writes/s | 2.49 M | 2.07 M (commits took twice as long) |
| 9 nodes at 9,000 writes/s each: cores per node | 0.181 | 0.195 |
| The same: write p50, p99 | 9.0, 15.9 ms | 14.3, 21.9 ms |

epoll stays. The kernel's time is in TCP, copies and task switches rather than in entering it. The
added latency is probably the 2 ms poll, which submissions wait for. Buffer rings, multishot receives
and zero-copy sends were not tried.
