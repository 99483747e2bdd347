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

The last command is for nodes on other machines, with faults injected from outside; creating
`OUT/stop` ends its load.

- **Load.** For each protocol, 6 writers, 6 readers and a scanner, closed-loop, about 2,000 writes/s and
  3,000 reads/s in all. Requests go to any node, also on the minority side of a partition. Of the
  writes, 15% are duplicates, stale or conflicting. A value is a function of key and sequence: 200
  bytes, or for one in 256 up to 64 KiB.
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

`test_checker.py` plants 20 violations, one at a time, in a correct history, and requires exactly the
expected rule to fire. The fault `negative-control` tests the whole chain on real nodes: it rolls back
all disks in place, which no node can witness and which the manual excludes. The checker then reported
3,305 stale reads, 1,932 reads older than an earlier read, 60 stale writes answered `SAVED`, and 7
incomplete scans.

## Findings

1. **A wrong sentence, corrected.** `docs/http.md` said that a write with status 409 is never applied.
   Twice in one run a value that got `CONFLICT` was read later, in place of the `SAVED` one, both times
   while a home could not yet have the first value. The guarantees allow this; the table now says so.
2. **`init` failed at once** with "connection refused" when it ran before the nodes listened. This had
   been fixed by the time of the next build.
3. With all racks cut from each other, some writes get `OVERLOADED` instead of `UNAVAILABLE`, at a
   load far below capacity. Both are refusals, and none appeared later.
4. Links from the manual to `journal/` and `CONTRIBUTING.md` lead nowhere in the tarball.
5. Under load in the small profile, one `METER.LOCATE` takes about 30 ms, and a pipeline runs them one
   after another.

No finding required a change of the product's code.

## The final check

It ran on commit `da4218020dc56713ced8224679e177a8150ecb05`, from its tarball, and found **0
violations**. The three local runs shared one 32-core AMD EPYC VM with each other and with other work,
at a load average of 30 to 65.

| Run | Faults | Acknowledged writes | Refused writes | Reads | Keys | All homes equal within |
|---|---|---|---|---|---|---|
| `--nodes 3 --seed 11` | 24 | 532,522 | 68,358 | 1,032,019 | 38,913 | 20 s |
| `--nodes 6 --seed 12` | 24 | 597,146 | 48,627 | 1,228,695 | 41,558 | 23 s |
| `--nodes 9 --seed 13` | 24 | 588,897 | 38,503 | 1,222,378 | 40,575 | 24 s |
| 6 separate machines, TLS | 6 | 298,726 | 36,352 | 544,938 | 21,192 | 13 s |

The last column counts from the start of the audit, a few seconds after a 25 s partition of one rack
healed, and includes the time to locate every key.

The separate machines were 2-core VMs, with a seventh for the clients and round trips of 3 ms or more.
Their faults were: a power cut of one; of all; of all with the disks capped at 100 operations/s, after
which one disk was erased; of all during a partition, after which one node stayed off for 18 s; all racks
cut from each other; and one rack cut off for 25 s. Only the erased node took a new disk ID. The Java
client's writes resumed 7 to 10 s after each power cut of all, of which 2 to 3 s passed before the start.

### Promises and evidence

Counts are sums over the four runs.

| Promise | Evidence |
|---|---|
| P1: acknowledged only when durable on 2 homes | None of 54,037 operations succeeded while there was no quorum. Nothing was lost in a power cut of all nodes with one disk then erased. |
| P2: survives one lost node, a crash of all, and both | 2,017,291 acknowledged writes; every key read back at least that new, through 4 power cuts and all disk faults. |
| P3: a read is as new as every acknowledged write | 4,028,030 reads, none stale. |
| P4: reads never go back | The same reads, across all clients and protocols. |
| P5: a lower sequence never wins | 156,215 writes below an acknowledged sequence; none was `SAVED`, and no read went back. |
| P6: explicit errors; a refused write never appears | 191,840 refused writes; none in a read, a scan or any replica at the audit. Every error reply was a documented outcome. |
| P7: a wrong suspicion loses nothing | Pauses, one-way links and packet loss; every returned byte was compared. |
| P8: convergence within 10 minutes | All 142,238 keys equal on three homes within 24 s, before the audit read any. The first pass found 1,164 to 3,535 unequal in three of the runs, so repair did the work. |
| P9: an old or empty disk catches up first | 18,311 silent records inspected on a node as soon as it was ready, none behind. No stale read with a hidden copy. |
| They hold during ring changes | The same rules during joins, removals, evictions and interrupted replacements. |
| `SUPERSEDED` and `CONFLICT` have a cause | Checked for each one. |
| A scan returns each acknowledged key once | 1,017 complete scans, with no omission or duplicate. |
| Clients see no error when one node stops, stalls or is cut off | None through the Java client in those faults, except during the stall described below. |
| Limits and their errors, commands, JSON fields, HTTP codes, roles, pipeline order, backup, `OVERLOADED` at the memory limit, `recover` | The 15 tests of `test_interface.py` pass, with TLS. |
| The README, from a fresh clone | `demo` and the local cluster commands work. |
| The manual, from the tarball | Credentials, the example configuration, `init`, `redis-cli` and `curl` with TLS, `--moved` with a new address, a reissued certificate, the refusal of a duplicate name or directory, and a spreadsheet's CSV all work. |

**The development VM froze** for about 85 s during the local runs: its wall clock advanced that much
more than its monotonic clock. Around the freeze, the Java clients of all three runs got errors in the
same 7 s, about 7,000 in all, while each had only a rack cut off or a node being removed. A `demo` that
ran at that moment had 701,552 errors and 0 wrong answers, and exited 0; repeated afterwards, it had
0 errors.

### What this check does not show

- The power cuts drop unsynced page-cache writes but keep `O_DIRECT` writes, and the log uses `O_DIRECT`.
  They show recovery and the durability of the other files, but would not expose a missing fsync of the
  log. Only the simulator covers that.
- The load is light, and no cluster had more than 12 nodes. The job's rates, 1,000 nodes, detection
  times and the published figures were not checked here.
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

The shutdown of the paused nodes looked like a product bug. They had received SIGHUP when the shell that
started the driver exited; a stopped Python process in the same position received it too. Run the
driver in the foreground, or under `setsid`.

Two mistakes in the check itself were corrected on the way. Its first partitions were so short that TCP
delivered every write afterwards, and the audit found nothing to converge; hence the 25 s partition. And
the audit located keys on one connection, which took 112 s across machines; it now uses 32. The final
local runs still used one.
