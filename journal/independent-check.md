# Independent check of the promises

The product's own benchmark, fault test and simulator were written together with the protocol, and
may share its blind spots. This check was written by a model that wrote none of the product, from the
requirements, the README and `docs/`. It speaks RESP and HTTP itself, and calls the Java client through
a small adapter. `bench`, `fault-test` and `check-history` have no part in its verdict.

## Method

The code is in `lumen-experiments/independent-check/`, and needs Python 3.11, `nft` and an unpacked
tarball.

    unshare --net ./run_faults.py --installation TARBALL --output-directory OUT --nodes 6 --seed 1
    INSTALLATION=TARBALL python3 -m unittest       # the checker's own tests, and the interface
    ./workload.py --installation TARBALL --output-directory OUT --credentials DIR HOST:PORT...

`LUMEN_PROFILE=small` before the first command selects the small profile. The last command is for nodes
on other machines, with faults injected from outside; creating `OUT/stop` ends its load.

- **Load.** For each protocol, 6 writers, 6 readers and a scanner, closed-loop, about 2,000 writes/s and
  3,000 reads/s in all. Requests go to any node, also on the minority side of a partition. Of the
  writes, 15% are duplicates, stale or conflicting. A value is a function of key and sequence: 200
  bytes, or for one in 256 up to 64 KiB.
- **Pipelines.** Six more RESP clients each send about one pipeline a second: 20, 200 or 1,500 upper-case
  `METER.PUT`s with repeated keys, with up to 20% `METER.GET`s among them. A read must see the earlier
  writes of its pipeline and none of the later ones, and writes with a read between them must have the
  outcomes of their order. The other clients read the hot keys too. This load reaches the RESP fast path:
  `jcmd PID Compiler.codelist` showed `PutBatch.consume` compiled in a node under it.
- **Silent keys.** About 100 keys a second get a few writes and then no more. Those outside the scanned
  sixteenth of the partitions are not read until `METER.LOCATE` has shown all three homes equal.
- **Audit.** After the last fault: locate every key until the homes are equal, read every key, and scan
  everything through each protocol.
- **Faults on one machine,** 24 in a run: SIGKILL; SIGTERM; pauses of 2 and 7 s; a node cut off; one-way
  links; 15% packet loss; all racks cut from each other; two racks paused, or killed; all nodes killed
  and one erased; corrupt segments; a rollback in place, which keeps the inodes; an erased, a copied and
  a rolled-back disk, each *with a hidden copy*; three joins with two kills; eviction and rejoin;
  partitions during a disk replacement; all nodes killed and the new disk erased during its
  replacement; removal of a live and of a dead node; each rack cut off in turn; one rack cut off for 25 s.
- **With a hidden copy** means: rack C is cut off, writes go to A and B, A loses its disk, B is paused, C
  returns, and A starts. If A and C formed a quorum, they would answer without those writes.

### The checker detects violations

`test_checker.py` plants 24 violations, one at a time, in a correct history, and requires exactly the
expected rule to fire. The fault `negative-control` tests the whole chain on real nodes: it rolls back
all disks in place, which no node can witness and which the manual excludes. The checker then reported
4,574 stale reads, 2,165 reads older than an earlier read, 12 stale writes answered `SAVED`, and 4
incomplete scans (`--nodes 3 --seed 25`, on the final commit).

## Findings

None is a violation of a promise.

| | Finding | On the final commit |
|---|---|---|
| 1 | `docs/http.md` said that a write with status 409 is never applied. Twice in one run a value that got `CONFLICT` was read later, in place of the `SAVED` one, both times while a home could not yet have the first value. The guarantees allow this. | Fixed: the table says so. |
| 2 | `init` failed at once with "connection refused" when it ran before the nodes listened. | Fixed: started 4 s before the nodes, it waits and succeeds. |
| 3 | In a partition, some requests get `OVERLOADED` instead of `UNAVAILABLE`, at a load far below capacity. Both are refusals, and no such write appeared later. | Partly fixed: none with all racks cut from each other. 5,101 writes, 1.1% of the refused ones, still got it: with a hidden copy, or with racks cut off in turn. |
| 4 | Links from the manual to `journal/` and `CONTRIBUTING.md` led nowhere in the tarball. | Fixed: every relative link names a file of the tarball. |
| 5 | Under load in the small profile, one `METER.LOCATE` takes about 30 ms, and a pipeline runs them one after another. | Open: 50 to 68 ms under the heavier load. |
| 6 | Once in the five runs, a node closed a RESP connection with a warning and a stack trace: `epoll_ctl` failed with `ENOENT` in `setAutoRead`, called by `RespConnection.advance`. Probably the client had already closed it after a timeout. | New, open. The node kept serving. |

## The final check

It ran on commit `767cba2cd1ef123c66caa61aafd58b1c226bcfca`, from its tarball, and found **0
violations**. Each run was made once. The four local runs shared one 32-core AMD EPYC VM with each other
and with other work, at a load average of up to 126.

| Run | Faults | Acknowledged writes | Refused writes | Reads | Keys | All homes equal within |
|---|---|---|---|---|---|---|
| `--nodes 3 --seed 21` | 24 | 1,072,669 | 121,931 | 1,335,840 | 51,230 | 15 s |
| `--nodes 6 --seed 22` | 24 | 1,188,159 | 99,390 | 1,544,141 | 55,119 | 19 s |
| `--nodes 9 --seed 23` | 24 | 1,295,427 | 102,575 | 1,802,810 | 58,033 | 18 s |
| `--nodes 9 --seed 24`, small profile | 24 | 2,007,709 | 71,055 | 3,451,661 | 65,035 | 29 s |
| 6 separate machines, TLS | 6 | 798,545 | 74,090 | 889,482 | 36,491 | 15 s |

The last column counts from the start of the audit, a few seconds after a 25 s partition of one rack
healed, and includes the time to locate every key.

The separate machines were 2-core VMs, with a seventh for the clients and round trips of 2 ms or more.
Their faults were: a power cut of one; of all; of all with the disks capped at 100 operations/s, after
which one disk was erased; of all during a partition, after which one node stayed off for 18 s; all racks
cut from each other; and one rack cut off for 25 s. Only the erased node took a new disk ID. The Java
client's writes resumed 7.3 to 8.3 s after each power cut of all, of which 2 s passed before the start.

### Promises and evidence

Counts are sums over the five runs.

| Promise | Evidence |
|---|---|
| P1: acknowledged only when durable on 2 homes | None of 182,551 operations succeeded while there was no quorum. Nothing was lost in a power cut of all nodes with one disk then erased. |
| P2: survives one lost node, a crash of all, and both | 6,362,509 acknowledged writes; every key read back at least that new, through 4 power cuts and all disk faults. |
| P3: a read is as new as every acknowledged write | 9,023,934 reads, none stale. |
| P4: reads never go back | The same reads, across all clients and protocols. |
| P5: a lower sequence never wins | 390,560 writes below an acknowledged sequence; none was `SAVED`, and no read went back. |
| P6: explicit errors; a refused write never appears | 469,041 refused writes; none in a read, a scan or any replica at the audit. Every error reply was a documented outcome. |
| P7: a wrong suspicion loses nothing | Pauses, one-way links and packet loss; every returned byte was compared. |
| P8: convergence within 10 minutes | All 265,908 keys equal on three homes within 29 s, before the audit read any. The first pass found 73 to 6,901 unequal in the four local runs, so repair did the work. |
| P9: an old or empty disk catches up first | 22,337 silent records inspected on a node from the moment it was ready, none behind. No stale read with a hidden copy. A peer's witness detected all 8 rollbacks in place. |
| They hold during ring changes | The same rules during joins, removals, evictions and interrupted replacements. |
| `SUPERSEDED` and `CONFLICT` have a cause | Checked for each of 524,714 and 105,141. |
| A scan returns each acknowledged key once | 2,206 complete scans, with no omission or duplicate. |
| Pipelined commands that share a key take effect in order | 7,474 pipelines under faults, with 3,405,135 acknowledged writes and 280,729 reads, none out of order. Without faults, each reply to a pipeline of 30,000 commands, invalid ones included, equals that of a sequential model. |
| Clients see no error when one node stops, stalls or is cut off | None through the Java client in those faults, nor with packet loss, one rack cut off, an eviction or a removal. It got 46 `UNAVAILABLE` in one join, when the two killed nodes were in different racks, and 7 `OVERLOADED` in the small profile with racks cut off in turn. |
| Limits and their errors, commands, exit codes, JSON fields, HTTP codes, roles and `MULTI` (also in deep pipelines), backup, `OVERLOADED` at the memory limit, `recover`, requests of nearly 16 MiB in the small profile | The 19 tests of `test_interface.py` pass, with TLS. One expected value was changed; see below. |
| The README, from a fresh clone | `demo` (2,025,000 writes, 0 errors, 0 wrong answers) and the local cluster commands work. |
| The manual, from the tarball | Credentials, the example configuration, `init`, `redis-cli` and `curl` with TLS, `--moved` with a new address, a reissued certificate, the refusal of a duplicate name or directory, and a spreadsheet's CSV all work. |

**One interface test failed at first.** It expected exit code 1 from a node that has no credentials off
loopback. Commit `2bb125f` had changed that code to 2 on purpose, and `docs/configuration.md` says so. The
node still refuses to start and names the cause; the test now requires exactly 2.

### What this check does not show

- The power cuts drop unsynced page-cache writes but keep `O_DIRECT` writes, and the log uses `O_DIRECT`.
  They show recovery and the durability of the other files, but would not expose a missing fsync of the
  log. Only the simulator covers that.
- The load is light, and no cluster had more than 12 nodes. The job's rates, 1,000 nodes, detection
  times and the published figures were not checked here. Nothing shows that the load filled the queue to
  a stalled home, or that the Java client's seeds were all replaced.
- 509,118 writes got no reply, because a connection broke or the client's timeout of 1 or 8 s expired. They
  count as `TIMEOUT`, and the replies of a pipeline that was cut short are not checked.
- Two reads of one key in one pipeline count as concurrent, so P4 is not checked between them.
- The P9 inspection locates up to 1,000 keys one after another, which takes up to a minute in the small
  profile. Only its first keys show the node's state at the moment it became ready.
- Not run: stock client libraries, the systemd unit, token and secret rotation, a full disk, `mvn verify`.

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

These runs had no deep pipelines. During the local ones on `da42180` the development VM froze for about
85 s: its wall clock advanced that much more than its monotonic clock. Around the freeze, the Java clients
of all three runs got errors in the same 7 s, about 7,000 in all. A `demo` that ran at that moment had
701,552 errors and 0 wrong answers, and exited 0; the manual now says that it fails above 0.1% of errors.

The shutdown of the paused nodes looked like a product bug. They had received SIGHUP when the shell that
started the driver exited; a stopped Python process in the same position received it too. Run the
driver in the foreground, or under `setsid`.

Two mistakes in the check itself were corrected on the way. Its first partitions were so short that TCP
delivered every write afterwards, and the audit found nothing to converge; hence the 25 s partition. And
the audit located keys on one connection, which took 112 s across machines; it now uses 32.
