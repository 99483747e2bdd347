# The writer names the generation

Status: current. It supersedes restamping, reset times and new seals in [life-cycle.md](life-cycle.md).

## Problem

Release 0.3.0 listed 12 ways to lose data and 6 wrong answers. Most had one cause: a write carried no generation, so the router guessed it
(restamping). Each guess needed evidence that the write was younger than the reset: arrival clocks in the gateways, pause detection, timestamps
from Kafka, reset times in records and exports, and a Paxos instance for each reset. Four rounds of fixes each left a window, because an old meter's
resent reading and a new meter's reading are the same bytes.

## Decision

A version is (generation, sequence, tombstone), the caller states it, and every operation stores the maximum. A key is a max-register.

| Choice | Alternative | Why |
|---|---|---|
| A generation above 31 is in the 8-byte trailer, with descriptor bits 0 | A new header field | No stored record or digest changes, and generation 0 costs nothing. 21 trailer bits stay free for the writer's time; comparisons, digests and the keyed hash already ignore them. |
| The store has one *generation limit* for clients' writes: 0 below feature level 4, and the clock plus a day from then on | A lookup pass in `ReplicaWriter` below level 4; a role check for markers | One comparison on the general path serves the upgrade and the clock rule. The extra pass would have doubled the lookups during an upgrade. |
| A home answers a generation above its clock with `OVERLOADED`, for that record | `REFUSED` for the frame | A node's router merges the records of many clients, and `REFUSED` fails them all. The sender's router gives the clear error; the home only guards against a wrong clock there. |
| An undecided record is read, and then sent again in its own request | Rewrite it in a new request, as restamping did | It needs no copy of the request, no second path around the sequencer, and no recursion. `UndecidedRecords` has 110 lines for 450. |
| Below level 4, a generation above the stored one is `TIMEOUT` after one read | Resend until the deadline | No home would take it. A home with a newer marker may have, so it cannot be a refusal. |
| A write-back below a home's generation is still no vote, so the read starts again | Count it as `SUPERSEDED` | An abandoned seal can still erase that version at level 4. The retry is rare, and needs no case for the level. |
| `reset` returns an `Outcome` in Java | `void` and an exception, as before | It is a write now, and can be stale. |
| `delete(key)` ignores a reset marker that only one home holds | Take the highest version of any home | The marker has no sequence, so the delete would write nothing, and the reading would stay on a quorum. |

Only a rise over a stored record starts an erasure. The first write of a key with a generation must not, or a fleet that always sends generations
would rewrite its logs while it fills.

## Found on the way

- A 0.3.0 node closes the connection on an unknown metrics event, so a client reports `STALE_GENERATION` only from level 4 on.
- `FastPath` compared descriptors, which no longer prove equal generations. It now decodes the trailer.
- `WriteChain` compared writes without their generation. A write now waits for each earlier one of another generation.
- The first version of the record test assumed that a key length of 257 is malformed. That descriptor is now a 1-byte key with a trailer.

## Tests that went with their mechanism

| Deleted | What it promised to users is now in |
|---|---|
| `ResetSealTest` | `AbandonedSealTest` (seals that 0.3.0 left), `GenerationTest` |
| `WriteTimestampTest`, `ResetInPipelineTest`, the pause cases of `LifeCycleTest` | `GenerationTest.resentReadingOfTheOldMeterIsStale`, which holds after any delay |
| `ResetKeyBatchTest`, `StalledResetKeyTest` | `GenerationTest.otherKeysOfABatchFailNoUndecidedWrite` |
| `LifeCycleGuardTest` | The feature level cases of `GenerationTest`. The write role may now reset. |
| `RestoreOrderTest`, `RestoreModelTest` | `GenerationTest.anyPermutationAndDuplicationGivesOneState`, and the import's tests |

## Not yet done

- Pipelined `METER.RESET` commands run one at a time: a tester saw about 30 a second. Java batches and swaps by a plain write do not have that limit.
- `lumen-experiments/independent-check` still sends the resets of 0.3.0, and its life-cycle checker has their semantics.
- Suspect records, `FastPath` and a narrower exemption for two values reached the random seeds [later](seed-coverage.md).
- Of 4,000 new seeds on 258f264f, three fail: [10513](../bugs/overload/late-write-waits-behind-a-refused-value.md), and [21027 and 21222](../bugs/restart/omission-outlasts-a-full-disk.md).
