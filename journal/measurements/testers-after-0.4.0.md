# Independent testers of 0.4.0 and of its first fixes

Status: current.

Each tester is a model. Each worked for 20 to 45 minutes on three or four shared CPUs, on unchanged processes, and saw no developer's log. Each find has its own entry under `bugs/`.

| Part | Build | Finds | What held |
|---|---|---|---|
| Core | 0.4.0 | 4 | 1.2 M checked writes on 3 to 52 nodes, with clock steps, delays, relay failures and ring changes in three racks |
| Clients and connectors | 0.4.0 | 8 | The sink on full nodes through 11 faults; the sink, the mirror and the Java client at round trips of up to 300 to 700 ms |
| Operator's tools | 0.4.0 | 13 | 21 cut-offs under log damage and rollbacks; 5 interrupted recoveries |
| The sink's fixes | 1a61cf43 | 4, all new | An upgrade on Kafka 3.6.0; 198,130 keys through unclean elections |
| Gateways, outcomes, repair | 03174393 | 5, of which 4 new | 1.36 M events with 21 faults, with only the known `DBSIZE` bug; pipelines of mixed sizes, also beside nodes of 0.4.0; convergence in 281 s and erasure in 305 s under link resets |
| Cut-offs, clocks, import | 98e510b2 | 8, of which 4 new | A rolling upgrade over four days; a table at 98% of the limit |
| Storage, counts | 98e510b2 | 2, both new and open | Full disks of 0.4.0 through an upgrade; power cuts inside a split batch; 21,000 counts under inserts and faults |
| The lease, pauses | 66d35357 | 6, of which 3 new; 2 are open | 203,000 writes through 63 faults; blocked UDP; the rise to level 5 |
| Two values, restarts, upgrades | a05141da | 2, both new; one is partly open | 63 M writes and 18 M reads through restarts, an upgrade and a rollback; 13 cut-offs on mixed releases; 78,000 checks of markers in five interfaces |

The fixes of the testers' finds in the later rows have had no tester of their own.

## Reviews of changed tests and adapted scripts

They were by reading, by a tester who had not written them. All were as strict, or stricter, except:

| Item | Verdict | Since then |
|---|---|---|
| `PipelineOrderTest.readsEqualSequential...` | It no longer met `SUPERSEDED`. | The fake backend now reports only an overtaken write as `SAVED`. |
| `ResourceLimitsTest.stopsReadingFrom...` | Slightly weaker, and justified | |
| `WriteChainModel` | Stricter, but durability holds partly by construction. | |
| The script `silent-list-trusts-lost-write` | Acceptable; it hides that `METER.SILENTCOUNT` took over 12 s to time out. | |
| The script `alert-remedy-cancels-daily-cutoff` | Valid; it no longer covers a retried cut-off. | |
| `CutoffTest.takesADailyCutoffUnless...`, `MirrorTarget` | Valid; the first asserts no early warning, and the second cannot show refusals after a clock step. | |
| `ReplicaChecker` | Looser for a valid reason, but it trusts the product's `mayRefuseRecovery`. | |
| `RouterTarget.deleteCurrent` | Weaker: it accepted the refusal without a recovery. | It requires one. |
| `CutoffClockTest`, `CutoffScript.advanceWallClock` | They hide clock steps from the pause detector. | One expected-to-fail case; the timeouts after a step of all clocks have none. |
| The proof for a rollback with all witnesses down | It holds. | Still listed as a bug |
| The proof for a memory snapshot with a live witness | It holds only for narrower cases than its test. | Listed as a bug |
| The key digest of `DBSIZE`, which crafted keys can defeat | A choice, and no limit | |
| The sink's limit "the log starts at the committed offset" | It holds. | |
| The sink's limit "an earlier compaction" | Not proved | It is listed as an open bug. |

Nobody has reviewed the tests that the second round of fixes changed: in `SinkRebalanceTest`, `SinkIsolationTest`, `CutoffClockTest`, `CutoffMoveTest`, `CutoffIT` and `ImportTimeTest`, and one case of `MemorySnapshotTest` that became expected to fail.

## Leads that nobody has reproduced

**Could lose data or answer wrongly:**
- After an outage of all nodes beyond a cut-off's closing time, it closes at once, before Kafka delivers the backlog. After a failover, the first site closes its cut-off from the feed, which skips versions.
- A home that abstains at a listing, with a clock over 36 hours ahead, stays out after the correction. One lost disk then fails the cut-off.
- `verify`, `check-stop` and `remove` do not look at the copies of closed cut-offs. A directory that missed a recovery, lost its identity file or was evicted drops its closed ones.
- In racks of two, one fast node in each of two racks moves the third rack's arrival stamps.
- `--time-format` takes a 13-digit counter for Unix milliseconds.
- A `Lumen-Time` trailer of a chunked `PUT`, and the header `Lumen_Generation`, are ignored.
- With a producer's clock two days behind, the sink rejects a correct generation. A dead letter with a timestamp of 1970 expires at once.
- In a recovery, `ConflictWriter.storeMarkers` marks the version that is stored when it runs, which may be higher than the one that had the conflict.
- Two abstentions during an upgrade can fail partitions of a cut-off. A history of 1.6 M events had three keys with two `SAVED` values, probably the known bug.
- A resumed pull covers no missed delete, so links that keep failing can delay an erasure on a node with few writes.

**Availability:**
- After values shrink, a catch-up of a full node omitted 21 to 25% of the keys with its table at 70%, in 2 of 2 runs; 0.4.0 had all. Repair ended that within 20 s. A rolling restart of large tables may rely on it.
- A batch that an open cut-off splits blocks its home's later writes. After one value of 64 KiB, a parallel phase takes only 128 records.
- `RingLease` asks the same first 8 pending members over TCP in each retry. A cut-off group whose ring is still at level 4 never loses its lease.
- Aborting the eviction of the last node of 0.4.0 may block the others' rollback (`findCommonLevel`). `ParallelCopier`'s buffers, at most 4 MiB, are not charged to `ResourcePlan`.
- One timed-out key beside two full homes makes the feed repeat every key in each round.
- A closing that waits for a stopped home delays all later ones, whose open spaces the capacity formula omits. A cluster of 0.4.0 with more kept cut-offs than the heap quota allows may fail each new one.
- A truncated read gets a second deadline of 5 s, and a connection's whole reads run one at a time.
- `export --cutoff --keys` of a partly failed cut-off writes nothing.
- `maintenance --for` and a mirror depend on one machine's clock. One rejecting node can fail the sink's task.
- A space's ID overflows after epoch 715 M, and a forced recovery adds up to 33 M.

**Not tried:** relays on nodes or with TLS, `recover` on delayed links, slow disks and real power cuts beside cut-offs, token revocation on the new build, Java clients of 0.4.0 in a mixed cluster, and Kafka's cooperative assignor with the new sink.

## Testers of the speed changes, and of the fixes of sections 3 to 5

Each is a model, and worked for 20 to 50 minutes on four CPUs of a machine with a load average of 40 to 150.

| Part | Build | Finds | What held |
|---|---|---|---|
| Core | 475a730a | 2, both fixed | 122 M writes and 3.3 M events; 18 catch-ups with faults; 20 damaged logs. Beside a source with 30 to 50% of its CPU, the worst second's write p99 was 69 to 148 ms, against 201 to 270 for 0.4.0, in 4 alternating pairs without errors. |
| Clients, gateways | 475a730a | 3, all fixed; 1 was new | 3 M writes; 1,900 closes on shared threads; 412,000 keys through the sink with the cooperative assignor |
| Operator's tools | 475a730a | 6, fixed wholly or in part | 43 cut-offs under 93 faults; commands at a one-way delay of 450 ms |
| Verdicts, restarts | The first fixes of these | 4, of which 2 new | 814,000 writes and 20.8 M reads through 26 network faults; 6 evictions beside faulty receivers |
| Data path, connectors | The same | 3, in the new code | 3.4 M events; 97,000 repeated reads; 1,072 viewers |
| Memory, disks | The same | 1, new | 85 scrubs beside recycling, bad sectors and power cuts; upgrades of full clusters |
| Cut-offs | With the fix of outages | 4, in the new code | 7 outages; 3 overdue closings beside a replacement; a forced recovery; an upgrade |

The fixes of the last four rows' finds have had no tester.

**Leads that nobody has reproduced:**
- A rolled-back node that votes through an indirect pull, and restarts again after enough commits, may never be exposed by its witness. **That could give stale reads.**
- A clock step does not clear `mergedPartitions`, so a resumed memory snapshot may skip the refresh of its open answers.
- `EvictionPolicy` adds its observer's own pause to the sums, so only the speed of gossip prevents a wrong eviction.
- `Link.getMinRoundTripNanos` is 0 on a connection that the other end opened. `SendWindow` and `InboundProbe` use it.
- With a small heap, a mirror's pages that wait for an unavailable replica set keep their memory, and may stall the other ranges. Beside a full target, its load grows with the time since the first refusal.
- Beside 6,500 idle connections, a large HTTP upload on loopback took 10 to 25 s: its window is below that interface's segment size.
- A scrub omits a retired segment that is recycled during its pass, and counts one bad sector up to three times.
- On the HTTP port, an inline RESP command that is split, long or followed by an empty line gets status 400.
- Early records make the sink repeat dead letters. A token supplier that throws an `Error` failed writes of its client.

**Seeds.** Of 600 new seeds from 900001 at 6304258f, only 900197 failed, with the open bug of two `SAVED` values. `scripts/test-upgrade` passed from 0.4.0 on that commit, with 480,000 checked writes.
