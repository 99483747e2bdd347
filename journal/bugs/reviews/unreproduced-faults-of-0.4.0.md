# Faults of 0.4.0 that were seen once, or only by reading

Status: open.

**Found by** independent reviewers (models), in the code and the measurements. None has been reproduced.

| Fault | Cause, if known |
|---|---|
| Unexpected exceptions bypass `FailStop`, without a log line. | `SharedCounts.encodeFailure` converts them, and one cancels `CompilerPriority.updateAffinity` for good. |
| The scrub can verify cached pages, and a restart can replay an unsynced commit. | ext4 ignores `O_DIRECT` with `data=journal` or some encryption. |
| Memory exceeds the plan. | The workers' 15 MiB of direct buffers are not in it, and `memory.high` is not read. |
| At a `pids.max` limit, a node halts under peak load. | The workers start at the first saturation. |
| TLS links never rekey. | BoringSSL does not do so by itself. |
| Closed cut-offs can keep the table from taking new keys. | Nothing drops them for live writes. |
| A Java future can stay incomplete after a full heap. A catch-up below 10 kB/s can time out. | See [the first](../client/dead-io-thread-not-replaced.md) and [the second](../replication/catch-up-never-ends-on-a-slow-link.md). |
| On 60 machines, [0.44% of the writes missed a copy](../../measurements/release-0.4.0-fleets.md). | |
| One overload script's goodput fell by a quarter, restarts had 22 `OVERLOADED`, and 106 of 200 keys once lacked a third copy after 1 s. | |

**Test.** None.
