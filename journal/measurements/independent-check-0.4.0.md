# Independent check of release 0.4.0

Status: current for the commits that it names.

A model that wrote none of the product listed the promises of the requirements and the manual, recorded what clients sent and got back
during faults, and checked that record. It found **no loss and no wrong value** outside the manual's listed limits, and one wrong error message ([F](#findings)).
`bench`, `fault-test`, `check-history` and the simulator have no part in the verdict. [Earlier releases](independent-check.md) have their own entry.

    sudo lumen-experiments/independent-check/run_check UNPACKED_TARBALL NEW_DIRECTORY [SCENARIO...]

Without a scenario it runs `power` and `ring`, which took 8 minutes 19 s on `0f35e788`. It needs Python 3.11, `nft`, a C compiler, FUSE 3 and loop devices.
The script lists each scenario's faults. In that directory, `python3 -m unittest` runs the checker's own tests, and with `INSTALLATION`
and `OLD_INSTALLATION` also those of the interface and the upgrade.

## Method

Nodes are separate processes of the tarball, with TLS, in private network and PID namespaces. Settings are the defaults, except where `run_check` sets them.
All runs shared a 32-core VM with other work, at load averages of about 30 to 260, so they show no speed.

- **Recorded load.** Closed-loop RESP, RESP pipelines, HTTP and two Java clients, about 2,500 writes/s. Requests go to any node, also on the minority side of a partition.
  Of a meter's writes, 3% are swaps, 4% deletes, 2% resets, 15% resends and 2% a second value, and 6% leave a reading to arrive up to 25 s late.
  Eight readings in eleven state a time. A value is a function of key, version and variant, so every byte is checked.
- **Bursts.** Every 2.5 s, 12 or 16 more Java clients write and read up to 160,000 keys at the same instant, with overlapping and late batches.
  `BurstLoad.java` checks each answer itself, also of cut-offs and one feed. The driver reads the CPU time of the nodes' worker threads, to show that they ran.
- **Cut-offs.** One to three are scheduled or open at all times, for up to 120 s. The last closed one is read and scanned through every protocol, and finally exported.
- **Feed.** Each client has three consumers. They change nodes within a round, and one keeps its cursor for up to 80 s.
- **Power cuts.** Each disk is ext4 on a loop device with a volatile cache. A cut of all disks drops the unflushed sectors, or keeps a random 30% or 70% of them.
- **Audit.** About 100 keys a second are written a few times and then left alone. After the last fault, the homes of every key must become equal before anything reads it.

## Promises and evidence

The counts are the checks of a rule, summed over the nine runs of `c78fc5fa`. None failed.

| Promise | Checks |
|---|---|
| P1, P2: an acknowledged write survives a crash of all nodes, also with a lost disk | 4 power cuts, one with an erased disk; 3 kills of all nodes with an erased disk |
| P1, P6: no success without a quorum | 6,260 requests |
| P3, P4, P7: a read is current, never regresses, and has the written bytes; so do deletes, resets and swaps | 5,727,744 recorded and 26,055,000 burst reads, after 203,619 recorded deletes and 100,246 resets |
| P5: a write below an acknowledged version gets `SUPERSEDED` or `STALE_GENERATION` | 482,108 |
| Those two outcomes and `CONFLICT` have a cause | 602,946 |
| P6: a refused write never appears | 349,389 recorded and 2,169,085 burst refusals |
| P8: the homes converge | 282,293 keys, equal within 47 s of the audit's start |
| P9: a ready node has caught up | 7,763 records |
| A key's writes in a batch, a pipeline or overlapping calls get their outcomes in order; a pipelined read sees the earlier ones only | 6,621,405 writes; 125,627 reads |
| Of two values, the saved one stays while no home is `DOWN` or lost | 53,897 |
| A record keeps its stated or arrival time | 9,546,160 |
| A scan or export returns each key once | 2,393 |
| Silent listings and counts are current and complete | 1,854 and 1,805 |
| A cut-off has the highest version up to its time, late readings included, and no later one | 888,838 answers of 40 cut-offs, and 3,169,700 burst reads |
| A closed cut-off never changes | 1,438,605 repeated answers |
| The feed's versions are durable and never decrease; a round covers every earlier acknowledged write | 3,064,318 recorded and 1,717,568 burst records; 8,362 recorded rounds |
| `lumen mirror` makes a second site equal; the events of `lumen watch` alternate, and end at the listing | 34,605 records; 27,869 events |
| Kafka: a committed offset is stored or is a dead letter, and an aborted record never appears | 38,000 records; the worker and the broker were killed. Dead letters are only counted. |
| A restore keeps versions, values, times and tombstones | One export, compared whole |
| Deleted values and earlier generations leave the files within 10 minutes, also on a home that was down | One run: 311 s |
| No Java client error while one node or rack fails; none from the other racks' RESP and HTTP | 118,648 and 82,407 requests |
| Limits, errors, roles, a daily cut-off's exports, `recover`; data and exports of `358eb0c` open whole | The 28 tests of `test_interface.py` and `test_upgrade.py` |

## Runs

Writes are those acknowledged as `SAVED` or `SUPERSEDED`, or committed by the sink. None of these runs was repeated.
**`ring` on `01966a18` exited 1** for [finding F](#findings). All others exited 0.
After its fix, `power` and `ring` exited 0 on `e6ae5ea7` and on the final code, `d75f7d36`. The author of those fixes ran them, with the checker unchanged.

| Commit | Scenario | Nodes | Faults | Recorded writes | Recorded reads | Burst writes | Burst reads | Cut-offs | Workers' CPU seconds |
|---|---|---|---|---|---|---|---|---|---|
| `01966a18` | `power` | 3 | 7 | 506,453 | 366,276 | 9,051,293 | 10,270,000 | 3 | 40.6 |
| `01966a18` | `ring` | 6 | 9 | 735,913 | 565,576 | 1,050,313 | 1,134,000 | 4 | 0.6 |
| `0f35e788` | `power` | 3 | 7 | 432,604 | 310,749 | 7,573,388 | 8,510,000 | 4 | 56.9 |
| `0f35e788` | `ring` | 6 | 9 | 723,476 | 578,476 | 989,914 | 1,062,000 | 5 | 0.8 |
| `0f35e788` | `workers` | 3 | 6 | 537,926 | 414,742 | 8,216,947 | 9,120,000 | 4 | 57.4 |
| `0f35e788` | `disks` | 6 | 9 | 648,175 | 530,573 | 0 | 0 | 6 | 6.0 |
| `c78fc5fa` | `power` | 3 | 7 | 471,783 | 316,835 | 8,115,750 | 9,710,000 | 4 | 22.4 |
| `c78fc5fa` | `ring` | 6 | 9 | 741,216 | 562,116 | 1,132,647 | 1,206,000 | 5 | 0.4 |
| `c78fc5fa` | `workers` | 3 | 6 | 574,157 | 402,524 | 8,361,681 | 9,340,000 | 5 | 27.0 |
| `c78fc5fa` | `clients` | 6 | 12 | 969,800 | 852,788 | 372,875 | 414,000 | 4 | 0.0 |
| `c78fc5fa` | `disks` | 6 | 9 | 753,407 | 607,957 | 0 | 0 | 6 | 5.1 |
| `c78fc5fa` | `erasure` | 3 | 1 | 939,772 | 826,976 | 4,775,083 | 5,250,000 | 6 | 0.1 |
| `c78fc5fa` | `kafka` | 6 | 12 | 919,985 | 956,705 | 0 | 0 | 5 | 0.5 |
| `c78fc5fa` | `full` | 3 | 8 | 524,928 | 788,389 | 0 | 0 | 2 | 2.5 |
| `c78fc5fa` | `relays` | 78 | 7 | 547,653 | 413,454 | 130,454 | 135,000 | 3 | 0.0 |

`c78fc5fa` had 71 faults of 47 kinds: kills, pauses, partitions, packet loss, paused and killed clients, erased, copied, corrupt and rolled-back disks, joins, removals,
an eviction, an aborted join, interrupted replacements, full memory and power cuts. In `full`, one cut-off failed for lack of memory, as the manual says it does.

Twelve earlier runs of `0f5d54da`, `2925e038` and `25aa0005`, with the harness still changing, had no loss or wrong answer either; one had 10 power cuts.
Four of them did not exit 0: one for a bug of the harness, one for [a wrong rule](#changes-to-the-checker), and two for findings C and D.
Two further trials ended early, by a stop and by finding A. The stopped one had finding E, and six reads of writes that the stop had left unrecorded.

## The checker detects violations

- `test_checker.py` plants 64 violations of 37 rules in a correct history, one at a time.
- The scenario `control` makes the real disks ignore flushes for 3 s before a power cut. On `c78fc5fa`, 14 rules fired: among them 6,161 stale reads, 304 stale writes,
  1,170 wrong answers of cut-offs, 7,541 omissions from the feed, and four rules of `BurstLoad.java`. Its other rules, and those of the mirror, the watch and Kafka, have no planted violation.

## Findings

| | Finding | State |
|---|---|---|
| A | The Java client refused a read of over 10,000 keys from a cut-off, although the manual says that it splits batches. | Fixed by `f7d0ba82`. The scenario `erasure` reads 25,000. |
| B | In `ring` on `c78fc5fa`, a value that had got `CONFLICT` replaced the `SAVED` one of one key, live and in a cut-off. Both arrived in one second, just after a partition; a removal followed, and 17 s later a home was `DOWN`. | [A listed limit](../../docs/guarantees.md#two-values-of-one-version). In a directed trial on `0f35e788`, 173 of 600 such keys got the rejected value with a rack `DOWN` for about 39 s, and 0 of 1,800 with only a removal. |
| C | On `25aa0005`, one feed page of each Java client got `TIMEOUT` while a rack was paused. | Probably the documented wait for a key with two values; not proven. Nine such pauses without second values had no Java error. |
| D | On `2925e038`, one Java read got `OVERLOADED` while a node was cut off, with all processes on six saturated CPUs. | An explicit error under overload; not seen again. |
| E | On `0f5d54da`, at a load average of 150, 106 of 200 new keys lacked their third copy after 1 s. | Not seen again. |
| F | A node that is cut off during a closing answers reads of the closed cut-off, after 5 s, with `ERR the cut-off ... is open` or HTTP 409, instead of `UNAVAILABLE`. `AnyHomeCall` reports one home's refusal at its deadline. | Fixed after `01966a18`, on which `ring` exited 1: a refusal now always needs two homes (`CutoffIsolationTest`). `stale_cutoff_state.py` reproduced it. Without the partition, and after it heals, the read succeeds. |

**This check missed the bug that `0f35e788` fixes**, a rejected value in a cut-off after a pause during the closing. It would also have excused it after a pause of 7 s:
the rule for two values exempts every fault that might make a home `DOWN`, from the first write to the read, whether or not it did.

## Changes to the checker

No second model has reviewed these.

- One model of versions replaces the rules for deletes and resets, and applies to every key. The exemption for a delete without a version is gone: the load sends one only after a saved write.
- Rules of availability, and that for the third copy, still fail a run, but with exit code 3.
- A cut-off may fail for lack of memory or disk space once a fault has filled the nodes. The first `full` run exited 1 without that exemption.
- Each protocol has 4 writers and 4 readers instead of 6, beside its new consumers.

## Not checked

- Separate machines, more than 81 nodes, sustained saturation, and all latency figures. The workers ran only in bursts, and mostly on 3 nodes.
- Relays are not confirmed: on 78 nodes, the one Java client whose paths were measured forwarded to one rack.
- Full and slow disks, power cuts of single nodes or during a join or removal, clock skew, and the detection times.
- `recover` under load, returning directories after it, the feed's `RECOVERED`, and a rolling upgrade under load.
- Stock Redis libraries, the HTTP event stream, a mirror in both directions, and a daily schedule over several days.
- Liveness of RESP and HTTP requests that got no reply within the client's 1 or 8 s.
