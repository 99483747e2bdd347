# A tester's five reads of a losing value

Status: current; the reproduced ones are the documented limit.

A [tester](../../measurements/testers-of-the-parallel-node.md) counted five reads of a value other than the `SAVED` one, only in runs with faults. Its logs are gone, so those five cannot be checked.
Its load ran again on three processes, with 20 to 60 times as many conflicts, and logged each such read with the key's recent writes.

| Build | CPUs | Keys that are read | Faults | `CONFLICT`s | Reads | Of a losing value |
|---|---|---|---|---|---|---|
| 0f5d54da | 4 | 20,000 | Pause, partition, kill, kill of all, erased disk | 5.5 M | 0.9 M | 0 |
| 0f5d54da | 3 | 2,000 | Pause, partition, kill | 15.5 M | 34 M | 0 |
| 0f5d54da | 2 | 200,000 | All of those, and a rolled-back disk | 2.0 M | 6.9 M | 5, of two keys |
| The tester's | 2 | 40,000 | The same | 6.9 M | 2.4 M | 184 |

In the third run, y was saved on B and C while A was paused. x followed 0.3 s later, in the same clock second, and got `CONFLICT`. C was then partitioned, and a read met two values.
It waited for 4.4 s, and returned x 26 ms after C became `DOWN`. So A had missed y and taken x; its table was not inspected. The later reads of that key saw the write-back.

In the fourth run, all 184 reads ended in four bursts, each as a node was killed. For each, the nodes' logs have a home as `DOWN` between the write of y and the end of the read.
Wherever the log has both writes, x was sent at most 0.2 s after the answer to y.

[The manual](../../../docs/guarantees.md#two-values-of-one-version) says so: with the third home `DOWN`, the earlier value wins, or either within one second. No read returned a loser without a `DOWN` home.

Receive times in milliseconds would have kept y in most of these cases, but records have only seconds. They would not help if x is the earlier write.
