# Independent check of the promises

Status: current for the commits that it names.

[Release 0.4.0](independent-check-0.4.0.md) has its own entry, with the present harness's load and command.

The product's own benchmark, fault test and simulator were written together with the protocol, and
may share its blind spots. This check was written by a model that wrote none of the product, from the
requirements, the README and `docs/`. It speaks RESP and HTTP itself, and calls the Java client through
a small adapter. `bench`, `fault-test` and `check-history` have no part in its verdict.

## Method

The code is in `lumen-experiments/independent-check/`, and needs Python 3.11, `nft` and an unpacked
tarball. `--volatile-disks` also needs FUSE and loop devices.

    unshare --net --mount ./run_faults.py --installation TARBALL --output-directory OUT --nodes 6 --seed 1
    OLD_INSTALLATION=OLD_TARBALL INSTALLATION=TARBALL python3 -m unittest test_upgrade
    INSTALLATION=TARBALL python3 -m unittest       # the checker's own tests, and the interface
    ./workload.py --installation TARBALL --output-directory OUT --credentials DIR HOST:PORT...
    ./pipeline_races.py HOST:PORT...               # every node of an idle cluster without credentials

`LUMEN_PROFILE=small` before the first command selects the small profile, and `--small-racks N` selects
it for `N` racks only. `workload.py` is for nodes on other machines, with faults injected from outside;
creating `OUT/stop` ends its load.

- **Load.** For each protocol, 6 writers, 6 readers and a scanner, closed-loop, about 2,000 writes/s and
  3,000 reads/s in all. Requests go to any node, also on the minority side of a partition. Of the
  writes, 15% are duplicates, stale or conflicting. A value is a function of key and sequence: 200
  bytes, or for one in 256 up to 64 KiB.
- **Pipelines.** Six more RESP clients each send about one pipeline a second: 20, 200 or 1,500 upper-case
  `METER.PUT`s with repeated keys, with up to 20% `METER.GET`s among them. A read must see the earlier
  writes of its pipeline and none of the later ones, and writes with a read between them must have the
  outcomes of their order. The other clients read the hot keys too. This load reaches the RESP fast path:
  `jcmd PID Compiler.codelist` showed `PutBatch.consume` compiled in a node under it.
- **Large batches,** only with `--bulk`. For each protocol, one more writer sends batches of 20, 200 or
  800 records with repeated keys, and one more reader reads those keys. A value keeps its size for six
  versions, and then takes the next of 3,000, 200, 6,000 and 1,000 bytes, so the table acquires and
  releases whole pages.
- **Silent keys.** About 100 keys a second get a few writes and then no more. Those outside the scanned
  sixteenth of the partitions are not read until `METER.LOCATE` has shown all three homes equal.
- **Audit.** After the last fault: locate every key until the homes are equal, read every key, and scan
  everything through each protocol.
- **Faults on one machine,** 24 for release 0.1.0, and [more](#release-020) since: SIGKILL; SIGTERM; pauses of 2 and 7 s; a node cut off; one-way
  links; 15% packet loss; all racks cut from each other; two racks paused, or killed; all nodes killed
  and one erased; corrupt segments; a rollback in place, which keeps the inodes; an erased, a copied and
  a rolled-back disk, each *with a hidden copy*; three joins with two kills; eviction and rejoin;
  partitions during a disk replacement; all nodes killed and the new disk erased during its
  replacement; removal of a live and of a dead node; each rack cut off in turn; one rack cut off for 25 s.
- **With a hidden copy** means: rack C is cut off, writes go to A and B, A loses its disk, B is paused, C
  returns, and A starts. If A and C formed a quorum, they would answer without those writes.

### The checker detects violations

`test_checker.py` plants over 40 violations, one at a time, in a correct history, and requires exactly the
expected rule to fire. The fault `negative-control` tests the whole chain on real nodes: it rolls back
all disks in place, which no node can witness and which the manual excludes. The checker then reported
7,557 stale reads, 2,870 reads older than an earlier read, 17 stale writes answered `SAVED`, and 4
incomplete scans (`--nodes 3 --seed 45`, on `a61c1ac`).

## After release 0.2.0

A model that was fixing the project's checks updated the RESP and HTTP deletes, [narrowed two exemptions](../bugs/reviews/weakened-tests.md), and ran the check on 32 shared cores.

| Commit | Settings | Load average | Acknowledged writes | Reads | Result |
|---|---|---|---|---|---|
| `94bb83a5` | `LUMEN_EVICTION_DELAY=15s`, `--nodes 6 --seed 81`, the faults below | 106 to 221 | 2,308,373 | 2,997,809 | **184 violations** of one rule. The check's new code did not parse a version that ends in `:deleted`, sent sequence 0, and rightly got `SUPERSEDED`. |
| `e16e4b18` | The same, with that corrected | 38 to 95 | 1,781,633 | 2,324,822 | No violation |
| `e16e4b18` | `LUMEN_MEMORY_LIMIT=96m`, `--nodes 3 --seed 74 no-fault fill-memory kill clients-cut-off-from-rack` | 47 to 72 | 293,887 | 502,366 | No violation |

    no-fault detection-times clients-cut-off-from-rack kill-client pause-client-and-roll-back-voter kill pause-7s isolate-node
    kill-two-racks kill-all-and-erase rollback restore-in-place-with-hidden-copy pause-deleting-client kill-deleting-client
    delete-with-home-down rotate-credentials join remove-live isolate-rack

The 24 tests of `test_interface.py` passed on `94bb83a5`. Not run: the other faults, Kafka, restores, erasure, `test_upgrade.py`, and clusters large enough to forward or relay.

## Release 0.2.0

A fourth model, which wrote none of the product, extended the check from the rewritten manual, and ran it with TLS on the
tarball of commit `f45c653` (`mvn -q package -DskipTests -Dlint.skip`). Ten runs had 12.6 M acknowledged writes and 18.0 M reads,
and **no violation of P1 to P9 or of the other promises below**.

- Nine runs exited 0. **One exited 1**, because [a rule was wrong](#changed-rules). Its recorded history passes the corrected
  rule, as do the other nine; none of them was repeated.
- **One liveness defect remains** ([G](#findings-of-this-check)). Four more runs repeated the rotation of credentials, and one of
  them exited 1: 301 writes of one RESP pipeline got `TIMEOUT` when all 66 nodes dropped the old secret together.

### Runs of `f45c653`

Each run is `run_faults.py` with these settings and faults. Runs 1 to 8 had four eight-core VMs to themselves; 1 and 2 shared one,
and runs 3 to 5 saturated theirs (load average 34 to 104). The others shared 22 cores with other work, at a load average of about 45.

| Run | Settings | Acknowledged writes | Reads | Exit code |
|---|---|---|---|---|
| 1 | `LUMEN_EVICTION_DELAY=15s`, `--nodes 6 --seed 73 --restore --erasure`, Kafka | 2,031,177 | 3,205,264 | 0 |
| 2 | `LUMEN_EVICTION_DELAY=15s`, `--nodes 6 --seed 81`, Kafka | 2,880,579 | 4,527,444 | **1**; 0 with the corrected rule |
| 3 | `LUMEN_PROFILE=small`, `--nodes 66 --seed 76` | 1,206,817 | 1,302,789 | 0 |
| 4 | `LUMEN_PROFILE=small`, `--nodes 78 --seed 75` | 836,213 | 797,920 | 0 |
| 5 | The same | 1,009,344 | 1,046,747 | 0 |
| 6 | `--nodes 3 --seed 72 --volumes` | 519,961 | 827,161 | 0 |
| 7 | `LUMEN_MEMORY_LIMIT=96m`, `--nodes 3 --seed 74` | 714,635 | 1,269,269 | 0 |
| 8 | `LUMEN_EVICTION_DELAY=15s`, `--nodes 6 --seed 72 --volumes` | 512,777 | 590,565 | 0 |
| 9 | `--nodes 6 --seed 85 --volumes` | 2,593,278 | 4,099,003 | 0 |
| 10 | `--nodes 3 --seed 82 --volatile-disks` | 309,511 | 369,117 | 0 |
| Control | `--nodes 3 --seed 77 negative-control` | 29,518 | 41,663 | 1, as intended: 9,968 stale reads, and seven more rules |
| Control | `--nodes 3 --seed 84 --volatile-disks no-fault power-cut-negative-control`: the disks ignore flushes | 128,192 | 157,549 | 1, as intended: 11,889 stale reads, and seven more rules |

    1   no-fault kill-kafka-worker pause-kafka-worker kill-kafka-broker clients-cut-off-from-rack pause-client kill-client
        pause-client-and-roll-back-voter pause-client-and-erase-voter kill terminate export-with-node-down pause-2s pause-7s
        import-old-export pause-two-homes isolate-node one-way-links packet-loss isolate-all-racks
        isolate-all-racks-except-clients pause-two-racks kill-two-racks kill-all-and-erase corrupt rollback
        erase-disk-with-hidden-copy restore-copy-with-hidden-copy restore-in-place-with-hidden-copy delete-with-home-down
    2   no-fault new-client new-client-with-paused-rack pause-racks kill-racks pause-deleting-client kill-deleting-client
        restart-racks rotate-credentials scrub maintenance join evict-and-rejoin partition-during-replacement
        kill-all-and-erase-during-replacement remove-live remove-dead abort-join isolate-racks-in-turn isolate-rack
    3   no-fault kill-client pause-client-and-roll-back-voter kill pause-7s pause-two-racks isolate-rack
        new-client-with-paused-rack pause-deleting-client kill-deleting-client rotate-credentials rotate-credentials-in-turn
    4   no-fault kill-client pause-client clients-cut-off-from-rack kill pause-7s pause-two-homes isolate-node
        isolate-all-racks erase-disk-with-hidden-copy join remove-live isolate-rack
    5   no-fault isolate-rack new-client new-client-with-paused-rack pause-racks kill-racks rotate-credentials
        pause-deleting-client kill-deleting-client
    6   slow-disk-and-kill slow-all-disks fill-disks kill pause-7s kill-two-racks free-disks kill
    7   no-fault fill-memory kill pause-7s clients-cut-off-from-rack kill-client isolate-node kill-two-racks rollback
        kill-all-and-erase isolate-rack
    8   no-fault evict-slow
    9   detection-times slow-disk evict-and-rejoin
    10  no-fault power-cut power-cut-torn power-cut-and-erase power-cut-torn power-cut power-cut-torn power-cut-and-erase
        power-cut-torn

The four rotation runs had `LUMEN_PROFILE=small` and `--nodes 66 --seed 76 no-fault rotate-credentials rotate-credentials-in-turn`,
each on one such VM. No other rule failed in their 2.0 M acknowledged writes, which the sums below leave out.

The paths are inferred from the nodes that received 90% of one Java client's bytes with no fault: all of 3 or 6 nodes (direct);
22, 0 and 9 in the racks of 66 (forwarded); and 11 or 15 of 78, which have 26 replica sets (relayed).

| Promise | Evidence, summed over the ten runs |
|---|---|
| P1, P2: durable, and kept through a crash of all nodes | 8 power cuts that drop or tear unflushed sectors, direct I/O included; 2 of them with an erased disk |
| P1, P6: no success without a quorum | 96,871 operations |
| P2, P3, P4, P7 | 16,362,010 reads |
| P5 | 620,437 stale writes |
| P6: a refused write never appears | 404,768 refused writes |
| P8 | 545,694 keys, equal within 56 s of the audit's start |
| P9 | 14,197 records on nodes that had just become ready |
| Delete and reset, also through a client that is paused or killed in mid-request | 37,722 deletes, 11,391 resets, 1,505,457 reads |
| Deleted values leave the files within 10 minutes, also on a home that was down | 2,022 keys, in 344 s; the search found all 7,820 live values |
| Silent keys; a scan or export returns each key once | 3,262 listings; 3,271 scans |
| A restore keeps values, receive times and tombstones | 82,455 rows and 1,980 tombstones |
| Kafka: a committed offset is stored or is a dead letter, and an aborted record never appears | 136,200 records, and 2,727 invalid and 2,727 aborted ones; the worker and the broker were killed. Dead letters are only counted. |
| A read orders the writes of a pipeline | 357,672 reads and 4,027,834 writes |
| No Java client error while one node or rack fails; reads and overwrites on full nodes | 5,348,335 records |
| No RESP or HTTP error from the other two racks meanwhile | 5,927,872 records |
| No error at the start of a cluster and its clients | 714,011 records |
| Writes go on with slow disks, also with a second home dead | 8 probes |
| A node with a slow disk is `SLOW`, is evicted, and rejoins when restarted | `SLOW` after 50 s in 2 of 2 trials; 1 eviction |
| `DOWN` after about 1, 6.2 and 30 s | 0.7, 6.7 and 30.3 s, for a killed, a cut-off and a paused node |
| Eviction after 5 minutes, and rejoin | Both within 313 s |
| `check-stop`, `maintenance`, `abort-change`, scrubbing | 3 rack restarts, and one trial each |
| Data and exports of `5585528` and `8fcc7be` open whole | `test_upgrade.py` for each: 6 nodes and 60,000 keys, after SIGTERM and after SIGKILL |
| Limits, errors, commands, roles and import columns | The 24 tests of `test_interface.py` |

### Findings of this check

| | Finding | State |
|---|---|---|
| B | A slow disk was never `SLOW`. | Fixed: 4 of 4 trials, on `24f6b09` and `f45c653` |
| C | Relayed writes timed out when a rack was cut off. | Fixed: no Java client error in 4 such faults on dedicated VMs, on the same commits |
| D | A new client's first requests failed. | None on `f45c653`, in 12 starts with that rule and 11 later clients. Shortly before that commit, 6 requests timed out in one start of 66 nodes, whose handshakes took 3 to 4 s. |
| G | Deleting a token or the cluster secret, and reloading all nodes together, closes their connections at once. On `24f6b09`, 2 of 2 runs with 66 or 78 nodes had `UNAVAILABLE` for 2 s: 119 and 1,830 records. After `19dbbe2`, 4 of 10 rotations had 1 to 10 errors. The manual said that no request fails. | **Open.** On `f45c653`, 1 of 6 such rotations on 66 or 78 nodes had errors: 301 `TIMEOUT`s, and none through the Java client. Five rotations with 0.15 s between the nodes had none. The manual was narrowed to advise that. |
| H | After 7 s cut off and a pause of 30 s, a node was `SLOW` for 24 s. With an eviction delay of 15 s it was evicted for 30 minutes, and the driver timed out (`24f6b09`). | Allowed. `detection-times` now requires the default delay. |
| I | When a member and a joining node are killed at the start of a join, requests for moving partitions fail: 744 records of one Java client in run 2, and 21 in run 4. In run 4 that lasted for the 2 s in which the other joining nodes were still `VERIFYING`. | Open, like finding 7 of 0.1.0. The errors are explicit, and no rule forbids them. |

On cores shared at a load average of 220 to 250, two runs with 78 and 66 nodes (`24f6b09`, `19dbbe2`) had about 1,700 and 800 Java client errors in their
first minute, with no fault. That is why the large runs moved to dedicated VMs. Two other trial runs ended early because the
new `scrub` fault required equal replicas right after a restart. One of them also reported 37 reads of Kafka records; the examples
were from its last seconds, and the check records a Kafka write only at its commit.

### Changed rules

| Rule | Change | Reason |
|---|---|---|
| No reading after an acknowledged delete | A delete without a sequence is exempt if no earlier reply had shown a reading of the key. | In run 2, a paused client's first write of one key got `TIMEOUT`. Such a delete followed and was `SAVED`, a read found nothing, and then the write appeared, in 13 later reads. A write that timed out "may appear later", and deleting a key with no reading "changes nothing". So after a `TIMEOUT`, delete with the sequence. No second model has reviewed this change. |
| Order of one key's writes (E) | No reordering in a call under 6 ms, the earliest hedge; at most 10% overall. It was none in any call. | The manual lets writes race when a coordinator is slow. With no fault, 135 of 34,518 were reordered on 78 nodes, and none of 112,604 on smaller rings. Only 2,629 were in calls under 6 ms. |
| Three copies of a new key (F) | A home that reports itself full is exempt. Two copies are still required. | The manual lets the other two homes take the key. |

Not shown:

- A cluster across separate machines, more than 81 nodes, the job's rates, open-loop overload, and all latency figures.
- Liveness of RESP and HTTP requests that got no reply within the client's 1 or 8 s, and of RESP and HTTP while racks fail in turn.
- Kafka, full and slow disks, full memory and power cuts on 66 or 78 nodes.
- Renewal of the certificate or authority, slow CPUs and links, and the systemd and Prometheus examples. The examples of
  `5585528`'s manual were last run on `6e89686`.

## Release candidate `6e89686`

A third model, which wrote none of the product, extended the check from the manual and ran it on the tarball of
commit `6e89686`, with TLS. It found **no violation of P1 to P9**, and none of delete, reset, silent, backup, Kafka or
upgrade. **Two statements of the manual are violated** (findings B and C below), and five of the six runs exit 1.
The runs shared 10 cores of one VM, two or three at a time, and those cores were saturated.

### What is new in the check

- **Delete and reset.** Each protocol writes, deletes and resets keys while others read them. A key's changes have
  increasing ranks, and no read, scan, export or silent listing may return a lower rank than an earlier reply.
- **Silent.** Each scanner also lists the keys that are silent for 10 s. The list must be current and complete, and no
  receive time may precede the write.
- **Kafka** (`--kafka-class-path 'KAFKA/libs/*'`). A Kafka 4.3.1 broker and a standalone worker run the tarball's sink.
  A record counts as acknowledged when its offset is committed, and is read at once. The worker is killed and paused.
- **Backups.** An export with a node down counts as a scan, and is imported later under load. `--restore` imports the final
  export into a new cluster, and compares every row. `--erasure` searches the members' files for deleted values.
- **Disks** (`--volumes`). Each node has its own tmpfs, which is filled, and `overload/slow-disk.c` limits it to 0.3 MB/s.
  Overwrites of equal size must succeed on full nodes.
- **Paths,** from the socket byte counters. A Java client sent to all of 6 nodes; mostly to the 22 of one rack among 66 (one
  of the two clients used all racks in the final run); and to 12 to 22 among 78.

### Runs

Settings are the defaults, except for the variables shown.

| Run | Faults | Acknowledged writes | Reads | Rules that failed |
|---|---|---|---|---|
| `LUMEN_EVICTION_DELAY=15s`, `--nodes 6 --seed 73`, Kafka, `--restore --erasure` | All 36 | 3,066,769 | 4,766,850 | None |
| `LUMEN_PROFILE=small`, `--nodes 78 --seed 75` | 13 | 912,329 | 705,166 | C, D, E |
| `LUMEN_PROFILE=small`, `--nodes 66 --seed 76` | 7 | 449,787 | 358,733 | E |
| `--nodes 3 --seed 72 --volumes` | 8 | 492,742 | 708,775 | B |
| The same, to diagnose B | `slow-disk` | 234,362 | 254,292 | B |
| `LUMEN_MEMORY_LIMIT=96m`, `--nodes 3 --seed 74` | 11 | 594,250 | 953,541 | F |
| `--nodes 3 --seed 77 negative-control` | 1 | 21,832 | 33,107 | As intended: 3,664 stale reads, 1,437 regressions, 166 life cycle reads, 4,675 omitted silent keys, and five more rules |

The faults of the second, third, fourth and sixth run:

    no-fault kill-client pause-client clients-cut-off-from-rack kill pause-7s pause-two-homes isolate-node isolate-all-racks erase-disk-with-hidden-copy join remove-live isolate-rack
    no-fault kill-client pause-client-and-roll-back-voter kill pause-7s pause-two-racks isolate-rack
    slow-disk-and-kill slow-all-disks fill-disks kill pause-7s kill-two-racks free-disks kill
    no-fault fill-memory kill pause-7s clients-cut-off-from-rack kill-client isolate-node kill-two-racks rollback kill-all-and-erase isolate-rack

| Promise | Evidence, summed over the six runs | Violations |
|---|---|---|
| P1, P6: no success without a quorum | 81,395 operations | 0 |
| P2, P3, P4, P7 | 6,921,417 reads, after 5,750,239 acknowledged writes | 0 |
| P5 | 261,518 stale writes | 0 |
| P6: a refused write never appears | 410,685 refused writes | 0 |
| P8 | 269,910 keys, equal within 78 s of the audit's start | 0 |
| P9 | 12,182 records on nodes that had just become ready | 0 |
| Delete and reset | 13,097 deletes, 3,670 resets, 550,468 reads | 0 |
| Deleted values leave the files within 10 minutes | 2,902 keys, in 287 s; the search found all 11,259 live values | 0 |
| Silent keys | 1,485 listings with 3,216,205 rows | 0 |
| A scan or export returns each key once | 1,497 | 0 |
| A restore keeps values, receive times and tombstones | 110,521 rows; 2,861 tombstones superseded a write | 0 |
| Kafka: a committed offset is stored, and all are committed in the end | 104,800 records, 20,717 of them deletes | 0 |
| A read orders the writes of a pipeline | 185,460 reads and 2,090,741 writes | 0 |
| Writes go on with slow disks, also with a second home dead | 8 probes | 0 |
| No Java client error while one node or rack fails; reads and overwrites on full nodes | 1,429,423 records | **37** (C, D) |
| A node with a slow disk is `SLOW` after about 30 s | 2 trials | **2** (B) |
| Data of `5585528` and `8fcc7be` opens whole | For each: 6 nodes and 60,000 keys, after SIGTERM and after SIGKILL, with unchanged disk IDs; its export too | 0 |
| Limits, errors, commands and roles | The 22 tests of `test_interface.py` | 0 |
| The examples of `5585528`'s manual | 34 commands and programs, at lower rates and sizes. `--linger` and `--ramp-up` were dropped, as the changelog says. | 0 |

### Findings

| | Finding | At `6e89686` |
|---|---|---|
| A | On `9633c4f` and `71afee0`, a pipelined write got `SUPERSEDED` from a later write, although the read between them returned it: 72 times in four runs. | [Fixed](../decisions/resp-hot-keys.md) |
| B | A node whose disk takes 0.3 of 1.5 MB/s is only `BUSY` after 50 s, and stays ready. It received 42,730 copies in 44 s, and its co-replica 217,689. | **Open** |
| C | On 78 nodes, a rack is cut off from the others while the Java client reaches all nodes. 31 writes of the first second got `TIMEOUT`, although their keys had a quorum; 23 on `9633c4f`. None on 3, 6, 45 or 66 nodes, which have no relays. | **Open** |
| D | The first requests of a new client to a new cluster failed: 129 records on 78 nodes, of which the rule counts 6, and 147 on 66. The saturated cores may be the cause. | Not judged |
| E | 1,335 of 54,442 increasing writes of one key were `SUPERSEDED` with no fault. The rule is [stricter than the manual](#the-order-of-writes). | Allowed |
| F | 6 new keys had two copies where the rule requires three. The third home had reported `MEMORY_FULL`, and the manual lets the other two take such keys. | Allowed |

Commits `9bcf9c0` and `d3b3134` changed the product afterwards. One short run of `d719ef7` on 78 nodes, again on busy cores, showed C
(6 writes) and D again. It was stopped before its audit, so it has no verdict on safety.

The check was wrong once: on `9633c4f` it reported 1,024 Kafka records as saved without a quorum, because the fault that cuts
the clients off from two racks left the worker connected. It now cuts the worker off too. A full node is never ready, so the
driver now waits until such a node votes.

Not shown: power cuts and fsync, separate machines, the job's rates and all latency figures, the default eviction delay, delete
and reset through a client that is deliberately interrupted in mid-request, erasure on a home that was down throughout, Kafka's
dead letters, transactions and broker failures, credential rotation, `maintenance`, `abort-change`, `check-stop`, the import's
column options, and the systemd and Prometheus examples.

## A prerelease of 0.2.0

Another model that wrote none of the data path extended the check, and ran it on the tarball of commit
`a0e4256`. It found **no violation of P1 to P9 or of the manual**. **One run fails** a stricter rule on
[the order of writes](#the-order-of-writes). Each run was made once, with `LUMEN_WARM_UP=0` and no TLS, on
one shared 32-core VM at a load average of up to 225.

What is new in the check:

- Two Java clients use only the tarball's client jar. The packet filter can cut each off from any node.
- One of them sends a write that reaches one rack only. It is then killed, or paused: for 3 s, or while a
  home of that rack is rolled back or erased.
- Both are cut off from one rack, so they must forward. Two homes of one replica set are paused.
- `fill-memory` adds keys until the nodes refuse them, and later faults run at that limit.
- Every protocol also sends increasing sequences of one key, in batches and as overlapping single writes.
- Three more rules: the Java client gets no error while one node or rack fails; acknowledged writes have
  enough copies; and no such increasing write is `SUPERSEDED` in a period with no fault.

| Run | Faults | Acknowledged writes | Refused writes | Reads | Result |
|---|---|---|---|---|---|
| `--nodes 6 --seed 61` | All 32 | 1,395,238 | 167,815 | 1,769,298 | Passed |
| `LUMEN_MEMORY_LIMIT=192m`, `--nodes 3 --seed 53` | 12 | 616,460 | 142,061 | 1,294,976 | Passed |
| Small profile, `--nodes 78 --seed 57`: clients forward, and nodes relay | 12 | 688,201 | 15,945 | 724,684 | **Failed** the order rule only |
| Small profile, `--nodes 3 --seed 66 --bulk` | 7 | 500,357 | 39,068 | 544,790 | Passed |
| `--nodes 3 --seed 65 negative-control` | 1 | 3,722 | 10,401 | 17,098 | As intended: 1,311 stale reads, 758 regressions, 4 incomplete scans |

The faults of the second, third and fourth run:

    no-fault fill-memory kill pause-7s clients-cut-off-from-rack kill-client isolate-node kill-two-racks rollback kill-all-and-erase erase-disk-with-hidden-copy isolate-rack
    no-fault clients-cut-off-from-rack kill pause-7s pause-two-homes isolate-node isolate-all-racks pause-two-racks erase-disk-with-hidden-copy join remove-live isolate-rack
    no-fault clients-cut-off-from-rack kill-client pause-client-and-roll-back-voter pause-7s pause-two-racks kill-all-and-erase

| Promise | Evidence, summed over the first four runs |
|---|---|
| P1, and P6's explicit errors | None of 76,853 operations succeeded without a quorum. Every error reply was a documented outcome. |
| P2, P3, P4, P7 | 3,200,256 acknowledged writes and 4,333,748 reads: none stale, none older than an earlier read, no wrong byte |
| P5 | 149,598 writes below an acknowledged sequence, none `SAVED` |
| P6 | 364,889 refused writes, none in a read, a scan or a replica |
| P8 | All 202,346 keys equal on three homes within a minute of the audit's start, before it read any |
| P9 | 11,706 silent records inspected on nodes that had just become ready, none behind |
| One node or rack that stops, stalls, leaves or is cut off causes no error | 802,689 records through the Java client. Writes at the memory limit are exempt. |
| A client that is cut off from a home forwards; an interrupted client loses no acknowledged write | 2,200 keys located: each acknowledged one on 3 homes in the first case, and on at least 2 in the second |
| A scan returns each acknowledged key once | 1,112 complete scans |
| A pipelined read sees the earlier writes of its key and no later one | 87,234 reads |
| Limits, errors, commands, roles and backup, with TLS | The 22 tests of `test_interface.py`, on `a567cf1` only |

A later commit changed the handling of a refused hedge. One more run, on `dfb2c50`, passed with 284,602
acknowledged writes: small profile, `LUMEN_MEMORY_LIMIT=48m`, `--nodes 6 --seed 67 fill-memory pause-2s kill
pause-two-homes packet-loss`.

As in finding 7 below, a join during which a member and a joiner are killed still refuses some requests.

### The order of writes

The router was meant to apply one client's writes of a key in order while no node fails or stalls. As seen from
outside, that holds only while nothing is sent twice, and a hedge needs no more than a late reply.

| Case | `SUPERSEDED` among increasing sequences |
|---|---|
| No fault, 3 or 6 nodes | 0 of 39,088 |
| No fault, 78 small nodes on the overloaded machine | 346 of 22,459 |
| Removal of a live node, with no failure | 277 on 6 nodes, and 595 on 78 |

`pipeline_races.py` separates the cause by `resent_records_total`. On 6 otherwise idle nodes (`c20383e`), the
13 pipelines with no resend matched the sequential model exactly, and the 7 with one had 20 such outcomes.
The highest sequence was always stored. The manual allows this race, and must go on doing so.

### Earlier runs of this release

| Commit | Run | Result |
|---|---|---|
| `a567cf1` | 3 nodes, the unchanged check | 9,548 successes "without a quorum", all of the Java client while the racks were cut from each other. **The check was wrong**: a direct client that reaches two racks has a quorum. That fault now cuts the clients off too, and the old form is a fault of its own. |
| `a567cf1` | 6 nodes; 3 at the memory limit; 54 small ones | **Each failed**: a client that was cut off from one rack never forwarded, so its writes had two copies. `PathPolicy` reset the timer each second, which a simulator test had just found too; fixed since. The 54 nodes also failed the order rule, with 1,039 of 21,110. |
| `cd9d1b3` | 3 small nodes, `--bulk`, 31 faults | Passed, with 2,261,789 acknowledged writes |
| `cd9d1b3` | `negative-control` | Violations, as intended |
| `c20383e` | 78 small nodes | Failed the order rule only, with 276 of 23,720 |

Not shown for this release: power cuts and fsync, faults with TLS, separate machines, the job's rates, the
Kafka sink, and that every overwrite succeeds at the memory limit.

## Findings on release 0.1.0

None is a violation of a promise.

| | Finding | On the final commit |
|---|---|---|
| 1 | `docs/http.md` said that a write with status 409 is never applied. Twice in one run a value that got `CONFLICT` was read later, in place of the `SAVED` one, both times while a home could not yet have the first value. The guarantees allow this. | Fixed: the table says so. |
| 2 | `init` failed at once with "connection refused" when it ran before the nodes listened. | Fixed: started 4 s before the nodes, it waits and succeeds. |
| 3 | In a partition, some requests get `OVERLOADED` instead of `UNAVAILABLE`, at a load far below capacity. Both are refusals, and no such write appeared later. | Partly fixed: none with all racks cut from each other. Without `--bulk`, 2,757 writes, 0.6% of the refused ones, still got it: with a hidden copy, or with racks cut off in turn. |
| 4 | Links from the manual to `journal/` and `CONTRIBUTING.md` led nowhere in the tarball. | Fixed: every relative link names a file of the tarball. |
| 5 | Under load in the small profile, one `METER.LOCATE` takes about 30 ms, and a pipeline runs them one after another. | Fixed for pipelines: the first pass of the audit took 6 s for 27,127 keys, and the 24 faults 8 minutes. |
| 6 | Once in the five runs on `767cba2`, a node closed a RESP connection with a warning and a stack trace: `epoll_ctl` failed with `ENOENT` in `setAutoRead`, called by `RespConnection.advance`. Probably the client had already closed it after a timeout. | Open: seen once more, in the small profile, with racks cut off in turn. The node kept serving. |
| 7 | If one member is killed as a node of another rack starts to join, the moving partitions are `UNAVAILABLE` for up to 2 s. The new homes then need the joining node, which by the timing is still waiting for its witnesses. The Java client got 89 such errors on 3 nodes, and 5 on 6. | Open. The refusals are explicit, and the restart rule implies them. |
| 8 | `test_deep_pipeline_matches_sequential_model` required outcomes in strict order, which `docs/resp.md` does not promise. [It failed](#the-failed-interface-test) on a busy machine. | Fixed after the check: the test allows the documented race in a hedged round, and requires one unhedged round in strict order. [Another model reviewed it](../bugs/reviews/test-changes.md#fourth-review-d16d20a). |

## The final check of release 0.1.0

It ran on commit `a61c1ac17ce90999dea7613481a2ec87b708ee12`, from its tarball, and found **0 violations
of a promise**. **One of the 26 tests failed,** because it required more than the manual promises, and has
since been replaced; see [below](#the-failed-interface-test).
Each run was made once, with the checker unchanged. The first five
have the same load as on `bf40e62`. The local runs shared one 32-core AMD EPYC VM with each other and with
other work, at a load average of up to 100.

| Run | Faults | Acknowledged writes | Refused writes | Reads | Keys | All homes equal within |
|---|---|---|---|---|---|---|
| `--nodes 3 --seed 41` | 24 | 885,420 | 104,496 | 1,168,846 | 45,403 | 16 s |
| `--nodes 6 --seed 42` | 24 | 1,024,175 | 117,353 | 1,323,244 | 49,457 | 17 s |
| `--nodes 9 --seed 43` | 24 | 1,040,149 | 84,932 | 1,379,567 | 49,035 | 14 s |
| `--nodes 9 --seed 44`, small profile | 24 | 586,493 | 52,359 | 779,765 | 27,127 | 51 s |
| 6 separate machines, TLS | 6 | 1,130,093 | 94,437 | 1,419,658 | 49,444 | 18 s |
| `--nodes 3 --seed 46 --bulk` | 24 | 1,148,056 | 184,307 | 1,368,547 | 57,147 | 14 s |
| `--nodes 6 --seed 47 --bulk --small-racks 1` | 24 | 1,340,616 | 132,197 | 1,668,177 | 57,202 | 35 s |
| `--nodes 3 --seed 48 --bulk`, small profile | 24 | 1,513,513 | 254,561 | 2,058,911 | 55,583 | 55 s |
| `--nodes 3 --seed 49 --bulk --small-racks 2`, with JFR | 9 | 390,689 | 67,189 | 448,021 | 26,202 | 35 s |
| 6 separate machines, TLS, `--bulk` | 6 | 1,375,503 | 99,625 | 1,543,545 | 56,324 | 19 s |

The last column counts from the start of the audit, a few seconds after a 25 s partition of one rack
healed, and includes the time to locate every key. `lumen verify` exited 0 after every run. The faults of
the run with JFR were `pause-7s isolate-node packet-loss isolate-rack pause-2s join isolate-node pause-7s
isolate-rack`.

The separate machines were 2-core VMs, with a seventh for the clients and round trips of 2 ms or more.
Their faults were: a power cut of one; of all; of all with the disks capped at 100 operations/s, after
which one disk was erased; of all during a partition, after which one node stayed off for 18 s; all racks
cut from each other; and one rack cut off for 25 s. In each run, only the erased node took a new disk ID.

### Promises and evidence

The list was compared again with the requirements, the README and the manual. It gained the rows on
repeated keys in a batch, `EXISTS` and `METER.LOCATE`. Counts are sums over the ten runs.

| Promise | Evidence |
|---|---|
| P1: acknowledged only when durable on 2 homes | None of 360,751 operations succeeded while there was no quorum. Nothing was lost in a power cut of all nodes with one disk then erased. |
| P2: survives one lost node, a crash of all, and both | 10,434,707 acknowledged writes; every key read back at least that new, through 8 power cuts and all disk faults. |
| P3: a read is as new as every acknowledged write | 13,158,281 reads, none stale. |
| P4: reads never go back | The same reads, across all clients and protocols. |
| P5: a lower sequence never wins | 653,665 writes below an acknowledged sequence; none was `SAVED`, and no read went back. |
| P6: explicit errors; a refused write never appears | 1,191,456 refused writes; none in a read, a scan or any replica at the audit. Every error reply was a documented outcome. |
| P7: a wrong suspicion loses nothing | Pauses, one-way links and packet loss; every returned byte was compared. |
| P8: convergence within 10 minutes | All 472,924 keys equal on three homes within 55 s, before the audit read any. The first pass found 1,130 to 14,387 unequal in four runs; in the other six, at most 15 were left by then. |
| P9: an old or empty disk catches up first | 46,933 silent records inspected on a node from the moment it was ready, none behind. No stale read with a hidden copy. A peer's witness detected all 14 rollbacks in place. |
| They hold during ring changes | The same rules during joins, removals, evictions and interrupted replacements. Each of the 14 `lumen remove` commands returned, and each live removed node exited. |
| `SUPERSEDED` and `CONFLICT` have a cause | Checked for each of 862,633 and 170,415. |
| A scan returns each acknowledged key once | 2,956 complete scans, with no omission or duplicate. |
| With one key several times in a batch, the highest sequence is stored | The five runs with `--bulk`, through all three protocols, under the rules above. |
| Pipelined commands that share a key take effect in order, except writes with no read between them | 4,419,296 acknowledged writes and 391,867 reads in pipelines under faults, none out of order. |
| `EXISTS` between two writes orders their outcomes | 30,000 writes in 100 pipelines, each with a node paused for 30 ms. |
| Concurrent `METER.LOCATE`s keep their order in a pipeline | Each of 3,000 saw the write before it on 2 homes, and not the one after it. |
| Clients see no error when one node stops, stalls or is cut off | None through the Java client in those faults, nor with packet loss, one rack cut off, an eviction or a removal. Exceptions: joins (finding 7), and `OVERLOADED` with `--bulk` on small nodes, whose commit buffer those batches exceed. |
| Limits and their errors, commands, exit codes, JSON fields, HTTP codes, roles and `MULTI` (also in deep pipelines), backup, `OVERLOADED` at the memory limit, `recover`, requests of nearly 16 MiB in the small profile | 21 of the 22 tests of `test_interface.py` passed, with TLS, and so did the 4 of `test_checker.py`. With the failed test replaced, all 26 passed in one later run. |
| The README, from a fresh clone | `demo` (2,025,000 writes, 0 errors, 0 wrong answers) and the local cluster commands work. |
| The manual, from the tarball | Credentials, the example configuration, `init`, `redis-cli` and `curl` with TLS, `--moved` with a new address, a reissued certificate, the refusal of a duplicate name or directory, and a spreadsheet's CSV all work. After `cluster stop` and `cluster start`, a removed node stays stopped. All 87 relative links name a file. |

### The failed interface test

`test_deep_pipeline_matches_sequential_model` sent 32,000 commands in one pipeline, with no fault. At a
load average of about 50, command 425 got `SUPERSEDED` instead of `SAVED`. Command 451 writes a higher
sequence of the same key, with no read between them. That test was not rerun.

The cause could have been a hedge, or the new fast path's handling of a repeated key. `pipeline_races.py`
tells them apart: it sends that pipeline 30 times on new keys, and compares the coordinators' count of
attempts with the number of writes. Both commits ran at the same time, on 3 nodes each:

| Commit | Rounds with no extra attempt | Replies that differ in those | Rounds with extra attempts | Replies that differ in those |
|---|---|---|---|---|
| `a61c1ac` | 23 | 0 of 736,000 | 7 | 7 of 224,000 |
| `bf40e62` | 23 | 0 of 736,000 | 7 | 9 of 224,000 |

All 16 were `SUPERSEDED` for a write that a higher one followed with no read between them. Every read
and every final value was that of the model. So hedges cause it, and it is not new. It did contradict the
manual of `bf40e62`, which allowed it only when a coordinator fails. That check missed it: the test
passed there, and the checker has always let such writes swap their outcomes.

After the check, commit `d16d20a` replaced the test with rounds of `pipeline_races.py`, up to the first
one without a hedge. A model that did not write the change [reviewed it](../bugs/reviews/test-changes.md#fourth-review-d16d20a)
and added one assertion. The whole suite then ran once on `a61c1ac`, at a load average below 10, and all 26
tests passed.

### Writes of one key in a pipeline may race

Commit `0b95513` narrowed the manual's statement instead of changing the router. **That is compatible
with the requirements.**

- They promise no order among the commands of a pipeline or the records of a batch. They define a write
  as `max(stored, new)`, and call retries and hedges always safe. The stored result is the same in either
  order, so P1 to P5 are not affected.
- `SAVED` for the lower write is true: "this sequence or a higher one" is durable. `SUPERSEDED` is
  guaranteed only if the higher one was acknowledged before the write began, which it was not.
- `SUPERSEDED` for the earlier, lower write is true too: the higher one was stored when the attempt that
  answered ran.
- For two values with one sequence, `CONFLICT` is best-effort in a race, and either value may win.

The cost is that Redis users expect strict order, and that a healthy meter can get a rare `SUPERSEDED`.
The manual states the exception and a workaround, and says to alert only on a lasting rate.

### The load reaches the changes since `bf40e62`

JFR's `jdk.MethodTiming` and `jdk.MethodTrace` events counted calls on the six nodes of the run with
seed 49, up to its last fault.

| Change | Calls |
|---|---|
| Fast path, and the digest | 519,209 of `FastPath.tryReplaceVersion`; 376,467 of `RecordTable.store`, for new keys, size changes and the like; 55,311 records moved by compaction |
| Key index | 89,906 frames decoded; 4,203 sent with a conflicting record replaced |
| Fetch byte limit | 990 fetches served, with both profiles in one cluster |
| Concurrent locates | 599 of `canOverlapQueries`; every audit also pipelines its locates |
| `SlicingWriter` | 71 sliced requests, and 12 retries |
| Huge page promotion | Only 2. `test_growing_table_keeps_every_byte` was added for it: 162 promotions on 3 nodes, and 446 MB of values compared through each node. |

### What this check does not show

- The power cuts drop unsynced page-cache writes but keep `O_DIRECT` writes, and the log uses `O_DIRECT`.
  They show recovery and the durability of the other files, but would not expose a missing fsync of the
  log. Only the simulator covers that.
- The load is light, and no cluster had more than 12 nodes. The job's rates, 1,000 nodes, detection
  times and the published figures were not checked here. Nothing shows that the load filled the queue to
  a stalled home, or that the Java client's seeds were all replaced.
- 899,007 writes got no reply, because a connection broke or the client's timeout of 1 or 8 s expired. They
  count as `TIMEOUT`, and the replies of a pipeline that was cut short are not checked.
- Two reads of one key in one pipeline count as concurrent, so P4 is not checked between them.
- The P9 inspection is one pipeline of up to 1,000 locates, so it shows a node's state shortly after it
  became ready, not at that moment.
- Nothing shows that a sliced record stayed `OVERLOADED` because of a later one with its key, or that a
  frame reached its size limit. `SlicingWriterTest` and `FrameLimitTest` cover those.
- No run cuts the power between the final epoch of a removal and its fsync; `RemovalTest` and the
  simulator cover that. The separate machines had no P9 inspection, and their audit's first pass already
  found every key equal.
- Not run: stock client libraries, the systemd unit, token and secret rotation, a full disk, a clean
  restart of a whole rack, the limit on memory mappings, `mvn verify`.

## Earlier runs

| Commit | Run | Acknowledged writes | Result |
|---|---|---|---|
| About `07fcb29` | 3 nodes, twice | 0 | **Failed** before any load: a compile error in the adapter, then finding 2. |
| About `07fcb29` | 3 nodes, 16 faults | 521,440 | **Failed** at the join: a rebase had deleted the driver's working directory, so no JVM could start. No violation up to then; no audit. |
| `db55309` | 6 nodes, 23 faults | 522,611 | 0 violations; finding 1 |
| `db55309` | 3 nodes, 7 faults | 234,296 | 0 violations |
| `db55309` | 3 nodes, `negative-control` | 16,332 | Violations, as intended |
| `db55309` | 9 nodes, 6 of 11 faults | 454,359 | **Failed**: two paused nodes shut down. No violation up to then; no audit. |
| `db55309` | The same, under `setsid` | 283,074 | 0 violations |
| `1283380` | 3 nodes, 24 faults | 525,495 | 0 violations |
| `1283380` | 9 nodes, small profile, 24 faults | 599,688 | 0 violations |
| `3eb267b` | 6 nodes, 24 faults | 567,845 | 0 violations |
| `3eb267b` | 6 separate machines, 6 faults | 367,448 | 0 violations |
| `da42180` | 3 nodes, 24 faults | 532,522 | 0 violations |
| `da42180` | 6 nodes, 24 faults | 597,146 | 0 violations |
| `da42180` | 9 nodes, 24 faults | 588,897 | 0 violations |
| `da42180` | 6 separate machines, 6 faults | 298,726 | 0 violations |
| `767cba2` | 3 nodes, 24 faults | 1,072,669 | 0 violations |
| `767cba2` | 6 nodes, 24 faults | 1,188,159 | 0 violations |
| `767cba2` | 9 nodes, 24 faults | 1,295,427 | 0 violations |
| `767cba2` | 9 nodes, small profile, 24 faults | 2,007,709 | 0 violations |
| `767cba2` | 6 separate machines, 6 faults | 798,545 | 0 violations |
| `bf40e62` | 3 nodes, 24 faults | 1,061,177 | 0 violations |
| `bf40e62` | 6 nodes, 24 faults | 1,223,965 | 0 violations |
| `bf40e62` | 9 nodes, 24 faults | 1,274,591 | 0 violations |
| `bf40e62` | 9 nodes, small profile, 20 of 24 faults | Not counted | **No verdict**: it did not finish, because of finding 5. No audit, and the history was not checked. |
| `bf40e62` | 6 separate machines, 6 faults | 951,316 | 0 violations |
| `bf40e62` | 3 nodes, `negative-control` | 18,711 | Violations, as intended |

On `767cba2` one interface test failed at first. It expected exit code 1 from a node that has no
credentials off loopback, which commit `2bb125f` had changed to 2 on purpose; the test was corrected.

The runs before `767cba2` had no deep pipelines.
During the local ones on `da42180` the development VM froze for about
85 s: its wall clock advanced that much more than its monotonic clock. Around the freeze, the Java clients
of all three runs got errors in the same 7 s, about 7,000 in all. A `demo` that ran at that moment had
701,552 errors and 0 wrong answers, and exited 0; the manual now says that it fails above 0.1% of errors.

The shutdown of the paused nodes looked like a product bug. They had received SIGHUP when the shell that
started the driver exited; a stopped Python process in the same position received it too. Run the
driver in the foreground, or under `setsid`.

Two mistakes in the check itself were corrected on the way. Its first partitions were so short that TCP
delivered every write afterwards, and the audit found nothing to converge; hence the 25 s partition. And
the audit located keys on one connection, which took 112 s across machines; it now uses 32.

### Review of the changes from `767cba2` to `bf40e62`

Reading them found no defect that loses data or gives a wrong answer. The fetch limit with its
missing test, and the gap in `docs/formats.md`, have since been fixed.

- **Fetch replies sized by the commit buffer (`ed1a6fd`).** A reply still advances by at least one record,
  the puller queues the rest of the interval again, and the default profile keeps its 1 MiB. The limit
  comes from the *source's* buffer, so a small-profile node that pulls from a default-profile one can
  still discard replies under load (from the code; not run). The commit adds no regression test.
- **A removal waits until two racks have stored the final ring (`bf40e62`).** `RemovalTest` passes, and
  fails with the whole fix reverted, with only the wait of the node reverted, and with only the wait of
  `lumen remove` reverted. `docs/formats.md` does not say that `ANNOUNCE_RING` now gets `UNAVAILABLE`
  until the ring is durable.
- **The expected exit code in `test_interface.py` (`40cc4e4`).** The test of a node without credentials off
  loopback expects 2 instead of 1, and is as strict as before: it requires exactly that code, and
  `credentials` in the message. `docs/configuration.md` gives 2 for a wrong setting.

## Before release 0.3.0

An independent tester of the core (a model) checked 15fd2269 with three checkers, each of which detected its planted violations. 492,000 operations of all kinds on up to 30 nodes, and 7.1 M writes
under overload, had no violation. 289,000 operations with racing resets, deletes and imports showed [a repeated reset](../bugs/versions/one-reset-runs-twice.md) and [a misreported delete](../bugs/versions/applied-delete-reported-as-refused.md).

A new tester (a model) then checked d931d88c under faults: 412,000 operations in five runs with conflicts, deletes, resets, restores and recoveries, 115,000 in recovery and upgrade runs, and 8.8 M under overload.
None showed a loss or a wrong value. It did not cover scale, flow control, detection times, full disks, power loss or the relayed path.
**One lead was not followed:** in one run, after a recovery, 11 keys had a receive time up to 2 s after their acknowledgement. The surviving home had been paused during those writes, and probably kept its own later time.
