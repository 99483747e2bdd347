# A ring change beside a stopped home hides a saved value

Status: fixed, unless the evicted home's successor has changed or is away when it returns.

**Found by** an independent tester (a model), on a05141da. A key had two values of one version, and a holder of the `SAVED` one was stopped for 15 s, while a node joined its rack.
58 of 120 keys then read `CONFLICT` until a higher version, in 2 of 2 runs; the control had none. The eviction of a paused holder did the same, in one run.

**Cause and fix** for the join are those of [the concurrent joins](concurrent-joins-replace-saved-value.md). `ConflictCopyTest.joinInTheRackOfAStoppedHomeWaitsForIt` fails without that fix.
The tester's script now exits with 2, because it awaits the join before it starts the holder; it was not adapted.

## An eviction

It must end without the home, so the new home stores a marker. The evicted node returned, and dropped the value that would decide.

**Fix.** The new home lists each marker with the disk whose value it lacks (`MissingVotes`). A node outside the ring asks the members of its rack for such keys, and sends its records, before it joins again (`ValueOffers`).
The value replaces only that marker, so the set ends as if the copy had waited, which `JointConflictModel` covers. The model has no late offer.

| Rejected, by reasoning | Why |
|---|---|
| Any former home's value replaces any marker | A home whose value was copied to its successor would count twice, and could replace the saved value. |
| Any former home of that rack | It may hold a value from before its successor saved another one. |
| The join waits until every offer has succeeded | One half-reachable member would keep an evicted node out for good. It waits for the first attempt. |

**Cost.** One request to each member of the rack when an evicted node returns, and one commit for each marker. It needs feature level 5.

**Test.** `ConflictCopyTest.evictedHomeReplacesItsSuccessorsMarkersWhenItReturns`, also after a restart of the successor, and with keys that the evicted home lacks. Both cases fail without the offers.

## What remains

- The marker stays if the successor has passed the partition on, or is `DOWN` until the evicted node has joined. So it does beyond 16 KiB of markers (about 300), and if one change replaced two homes. `markerStaysIfTheSuccessorLeavesBeforeTheEvictedHomeReturns` shows the first.
- A join beside a `DOWN` home of such a key waits, and is aborted. The new home may take neither value, and omitting the key lets repair bring either. Only a marker would end the wait, and two of them hide a value that the home will bring back.
- `verify` reports a key with a marker until its next version. Its homes do differ, and [making them equal would erase an acknowledged value](saved-value-replaced-while-home-is-down.md).
