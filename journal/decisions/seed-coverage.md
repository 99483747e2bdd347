# The entry points, native paths and wrong clocks in the random seeds

Status: current.

The seeds called routers directly, on heap tables with one thread and the right time. A quarter of the recorded bugs are in the entry points, and
the speed work has moved most writes of a real node to paths that no seed ran.

## What was added, and the evidence that it runs

Counts are totals of `scripts/simulate`. A mutation runs with `--mutation`.

| Addition | Seeds | Count | Mutation, and the seeds that detect it |
|---|---|---|---|
| RESP and HTTP on the node's event loop (`PortTraffic`) | 1/2 | 71,846 commands and 11,197 requests in 500 seeds | `RESP_READ_MISSES_EARLIER_WRITE` and `RESP_WRITE_PASSES_READ`: 3 of 8 each |
| The Java client's workers (`JavaClientProcess`) | 1/3 | 452 workers in 500 seeds | `KEY_MOVES_WITH_OPEN_WRITES`: 1 of 50 |
| Parallel phases (`ParallelInput`) | 1/3 | 57,073 writes and 17,910 reads in 90 seeds | `PARALLEL_WRITE_IS_NOT_LOGGED`: 1 of 6 |
| `FastPath`, with direct receive buffers and values of one size | The same | | `FAST_PATH_SKIPS_CUTOFF`: 12 of 180 |
| Replay in shards | The same | 92,517 records in 500 seeds | `REPLAY_OMITS_SHARD_TOTALS`: 3 of 30 |
| `MirrorWriter`, from the feed into a second cluster (`MirrorTarget`) | About 1/7 | 910 keys compared in 12 such seeds | |
| Suspect records, after a recovery at level 3 | 1/20 | 40 exits in 16 such seeds | |
| Clocks that step by up to 6 h, or 5 s beside cut-offs | 1/4 | 266 faults in 500 seeds | |
| Faults at `GET_WATERMARK`, `QUERY` and `LIST_CHANGES` | All | 404, 165 and 151 in 500 seeds | |

`SeedRangeFixture` requires these counts to be positive.

## Changes to the checks

- **Stricter:** a read of two values is exempt from `AVAILABILITY` only for the key's highest version, and only until the third home is `DOWN`, lost or being evicted.
  `ConflictAvailabilityTest` shows that it detects `CONFLICT_WAITS_FOR_DOWN_HOME`, which 30 random seeds did not.
- **In seeds with wrong clocks,** the bounds on a write's time and on the start of a closing widen by the seed's maximum skew, and a home may limit an imported time to
  its own clock. The manual lets the homes' clocks decide both. Other seeds have a skew of 0, and the same bounds as before.
- A RESP reply does not show the generation, so the check passes if any permitted version matches, and counts the lowest as read.

## What went wrong

- Upgrade seeds alone made no suspect records in 200 seeds, so some now recover first.
- The client kept its detector of sequential writes in a static thread-local variable. A seed then depended on the earlier ones of its thread, which `SeedReplayTest` caught.
- The replay took its tables in the order of their identity hashes, so a restarted node's memory varied by a few hundred bytes between runs of a seed.

## Not covered

- The mirror's threads, cursor file and retries: `FeedFollower` blocks real threads, and reads the real clock. The target has no faults.
- The epoch fence of a phase: with `ParallelReplica.Worker.passesFence` always true, 90 seeds passed.
- Races between the threads of a phase: groups run one after another, in the order of their tickets.
- RESP and HTTP requests with several keys, their scans, and exhausted quotas. The Java client's batch splitter and the failure of a worker have only `SimulatedWorkersTest`.
- Wrong clocks on clients, or beside silent listings.

## Runs

| Seeds | Code | Failures |
|---|---|---|
| 50001 to 50500 | All additions but the parallel phases and the recovery at level 3 | 0 |
| 60001 to 60400 | All but the mirror | 0 |
| 70001 to 70600 | The same | 0 |
| 80001 to 80500 | c550499a | 2 |

- **80332, fixed:** the Java client threw `ClusterChangedException` in its own cluster. Its link to a joiner had been opened before that node's first ring, so the handshake
  had cluster ID 0, and every later poll on that link compared it. `PrematureRefusalTest.linkThatPrecedesAJoinersFirstRingShowsNoOtherCluster` failed before the fix.
- **80208 and 80984, fixed:** a cut-off [broke a tie without the deciding vote](../bugs/cutoffs/tie-lacked-the-deciding-vote.md) (C1). Clock skew, the first guess, had no part.
- **81097, a known issue:** a losing value followed a higher version in one frame, which the checker had not recognized. The same file has its trace.
