# Upgrade, demo and two-core checks of release 0.4.0

Status: current for the commits that it names.

All ran once, on a 32-core Xeon VM that other work kept at load averages of 35 to 150, so the times are no measure of speed.

## Upgrades

    scripts/test-upgrade RELEASE_DIRECTORY...

It passed on c761a634, and on the release's code, c78fc5fa.

| Scenario | From | Result on c78fc5fa |
|---|---|---|
| Full stop, while one node stays off and is evicted | 5585528 (0.1.0), 8fcc7be, 0beeb8a (0.2.0), 358eb0c (0.3.0) | All 300 keys read back through every node, with the deletes and resets of the last two. |
| Node by node, with one rollback, at 2,000 checked writes/s | 358eb0c | 480,000 acknowledged writes, no error, no wrong answer |
| A disk that a recovery gave up returns | 358eb0c | Both lost keys return. |

## The demo, on c78fc5fa

| Run from | Acknowledged writes | Errors; wrong answers | Wall time |
|---|---|---|---|
| A fresh clone, with the build | 1,049,074 | 0; 0 | 98 s |
| The tarball, outside the checkout and without `JAVA_HOME` | 2,023,127 | 0; 0 | 43 s |

## The manual's commands

The command line's examples ran against a tarball of c761a634, most of them with smaller loads or other addresses. All did what the manual says. Two outputs were wrong, and are fixed:
`locate` labelled versions `SEQUENCE`, and `abort-change` took the refusal of a read token for a stable ring.
The steps with `sudo`, systemd and `cryptsetup` were not run; the examples of Kafka and the Redis libraries are left to their tests.

**`fault-test --duration 5m` missed its 80%,** on a build from before 44e24fd5, confined to four CPUs that other work also used, at a load average of 130.
73% of the writes and 70% of the reads succeeded. Its 27 faults and 1.85 M operations violated no other rule. It was not repeated on idle CPUs, so the share of the machine in that miss is unknown.

The tables of flow control and of the fault scenarios were of earlier releases, and were not measured again. They left the manual, and remain in [overload](overload.md) and [fault-tests](fault-tests.md).
The manual's times of failure detection are from before 0.3.0, and say so.

## The whole suite on two cores

`.ci/run -Dmaven.test.failure.ignore` ran on a fresh clone of 0f5d54da, in a cpuset of two CPUs, for 101 minutes. **Two tests failed.** Lint, the 2,850 unit tests and the other 330 multi-process tests passed.

| Failure | Cause | Since then |
|---|---|---|
| `BackupIT`, in its setup: no 57 consecutive ports were free | A JVM keeps its `FreePorts` reservations until it exits, and one JVM ran every class. A second suite on the machine shared the lock file, and failed in the same way. | Each class has its own JVM (`reuseForks=false`). |
| `RollingUpgradeIT`: the `export` of 0.3.0 got no ring from four running nodes of 0.3.0 within its 5 s | Not proven. No node had been upgraded, and the test's load logged no failure. Probably the cold JVM, which the test builds without an AOT cache, lacked CPU. | **Unchanged, so it can fail again on two cores.** One more run passed; its export took 9.7 s, and began beside 17 runnable threads. Building 0.3.0 with its cache was not tried. |

The wrong first guess for the second was the removed node among the seeds: the message names only the last seed that failed.

On 0f35e788 with the new setting, these passed on the same two CPUs: `RollingUpgradeIT`, `BackupIT`, `CutoffIT`, `DataDirectoryIT`, `AuditIT`, `PackagingIT` without its two cases of the AOT cache, `GracefulStopIT`, `StockClientBugsIT`.
The whole suite was not repeated on two cores, so the unit tests that changed after 0f5d54da have not run there.

`RollingUpgradeIT` now builds 0.3.0 with its AOT cache. That has not been run on two cores.

## The last commits

| Commit | The whole suite on 32 cores | Upgrades and the demo |
|---|---|---|
| c78fc5fa | 71 multi-process tests failed. Those that were inspected found no free ports, beside the run on two cores. | See above |
| 4c30ce86 | Passed in 762 s | All six scenarios passed on cf2e5666, which has the same product. |
| e6ae5ea7 | Passed in 1,010 s, beside the seeds and the independent check | All six scenarios, and both demos |
| d75f7d36, the final code | Passed in 952 s, beside them too | The three scenarios from 358eb0c, with no failed request, and the demo from a fresh clone |
