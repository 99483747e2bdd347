# Delete, reset and silent keys

Status: superseded by [versions](versions.md) for resets; current for deletes and silent keys.

Problem: an outage dashboard needed a full scan, a reading could not be removed, and one garbage sequence
froze a meter. The [record format](record-format.md) had the fields; [erasure](erasure.md) has its own entry.
The choices in the first table were made by argument, and only the result was measured.

| Question | Choice | Rejected |
|---|---|---|
| Who may raise a generation | Only a reset marker, whose role the first node checks. An administrator's import sends a marker before each row above generation 0. | Any write of an administrator: a forwarded frame has the peer role, so it would need its own frame types on three paths. |
| A home with another generation | Ends the record as soon as a quorum has answered. The router reads the key, and writes again only if the stored version is lower. | Waiting for the third home stalls while it is paused. Always writing again loops while a timed-out marker is on the one home that reads skip. |
| The mismatch code | A wire code, and a list beside the outcomes | A constant of the public `Outcome` breaks users' exhaustive switches. |
| Writes to a key that was reset | Write, read, write: 22 to 25 ms instead of 10 over RESP, on a busy machine | A cache of generations costs a lookup for every write. |
| Silent candidates | Homes list only durable versions, so one that all lists agree on needs no read. | Reading each: a scan takes 709 bytes per key, a listing 130. |
| Tombstones in the homes' lists | Always, so each costs as much as a silent key | Without them, a delete that timed out on one home hides a key from one listing and not from the next. |
| The clock | Each home's | The caller's: a laptop's clock would decide the answer. |
| Parallelism | Two partition ranges per replica set, in the client | Inside one page: it needs an estimate of the density, and discards work at the page's end. |

A listing can omit one kind of key: its newer, unacknowledged reading is on one of the two listing homes, and
the other has no version at all. That meter has reported recently.

## Cost of a listing

`lumen-experiments/faults/silent-keys.sh`: TLS, data in memory, nodes and load on 8 cores of a shared VM. It lists
every 5 s in alternate phases of 10 s. One row is one run; the times leave out a client's first listing.

| Pacing | Nodes, meters, silent | Seconds | Share of a scan's bytes | Write p99 without, with (ms) |
|---|---|---|---|---|
| 8,192 records, then 0.1 ms | 3, 12 M, 1% | 2.0 to 2.8 | 0.18% | 18.5, 19.2 |
| | 3, 12 M, 25% | 6.2 to 7.4 | 4.7% | 12.9, 24.3 |
| | 9, 1.2 M, 1% | 0.07 to 0.14 | 0.19% | 7.9, 8.7 |
| The same, dashboard on other cores | 9, 1.2 M, 1% | 0.05 to 0.10 | 0.19% | 5.3, 6.3 |
| | | 0.06 to 0.09 | 0.19% | 5.4, 7.6 |
| **Spread over 0.6 s** | 9, 1.2 M, 1% | 0.67 to 0.69 | 0.19% | 4.8, 6.2 (includes the first listing) |
| | | 0.66 to 0.69 | 0.19% | 5.1, 5.3 |
| The same, and a listing in the warm-up | | 0.68 to 0.73 | 0.19% | 5.8, 6.0 |
| | | 0.70 to 0.74 | 0.19% | 10.1, 10.3 |

- Short steps were not enough: the seconds with a listing had a p99 of 6.5 to 8.8 ms instead of 5. With the
  listing spread over 0.6 s they have 4.4 to 5.5.
- **Open:** a new cluster's first listing coincides with one second whose p99 is 40 to 164 ms, in all six runs
  that were examined. The guess was cold code, but a listing in the warm-up and the AOT training did not
  remove it, and was dropped. It is not traced.
- At 25%, 3 M keys passed through a client heap of 64 MiB, and a node's peak memory rose by 9 MiB.

## Cost for ordinary writes

`AlternatingBenchmark`, 2 M keys, 24 pairs of cycles: an overwrite takes about 2% longer in the store, 3 ns
of 160. That includes keeping a restored receive time.

The standard run at 5 M meters, 500,000 writes/s and 30 + 30 s. Commits 413cc79 and cbc836c ran at the same time, on
four cores each; both already keep restored receive times. Thousands of writes per server CPU-second:

| Earlier commit on | Before | After |
|---|---|---|
| The first four cores | 352, 383 | 330, 334 |
| The second four cores | 337, 343 | 348, 374 |

The geometric mean is 2% lower. The cores differ by more than that, so this does not resolve 3%.

## Checks

| Check | Result |
|---|---|
| Seeds 201 to 400 at cbc836c and 1001 to 1800 at 20b2b2f | No failure; 27,748 deletes, 11,078 resets and 118,440 listed or omitted keys |
| `fault-test`, 6 minutes, all ten faults | No violation; 1,844 deletes, 835 resets, 9,420 listed or omitted keys |
| `rolling-upgrade.sh` from 413cc79 to cbc836c, 6 nodes at 27,000 writes/s | 0 errors in 3.24 M writes. `delete` was refused before each restart, and level 2 came 4 s after the last. |
| Seeds 1 to 30 with a rule removed | `NO_GENERATION_CHECK`, `MISMATCH_IS_A_VOTE` and `NO_RESTAMPING` fail 15, and `SILENT_FROM_ONE_LIST` 7. `RESTAMP_EVERY_WRITE` and `SILENT_BEFORE_FSYNC` fail none, so every rule has a script. |

The JSON fuzzer found that `received_at` made a `batchGet` response invalid as a `batchPut` request.
