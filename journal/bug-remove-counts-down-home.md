# `remove` reported three copies that did not exist, or used a member that was cut off

**Found by** an independent tester of the operator's tools (a model). The first two are gaps of [an earlier fix](bug-remove-returns-with-two-copies.md).

| Bug | Cause | Fix | Test |
|---|---|---|---|
| `remove-counts-down-home`: exit 0 beside a home with a hung disk, or behind a partition | Only that home's own reply was checked. | It must also be neither `SUSPECT` nor `DOWN` to the seed. | `DiskFaultIT.removalDoesNotCountAHomeWithAHungDisk` |
| `remove-of-evicted-node-skips-check`: exit 0 with two copies | An evicted node has no partitions in the ring, so none were checked. | All are checked, as for a repeated command. | `MaintenanceIT` |
| `remove-uses-unreachable-member`: a timeout despite a healthy seed | The requests went to the ring's first member, which received no packet. | The operator's seeds come first, and a member that hears a majority is preferred. | `CommandLineIT.removalSucceedsOnlyWithThreeCopies` |

Each script passed 3 of 3 runs, and each control 1, on a build in which a busy home did not count either.

## What a tester of these fixes (a model) found

| Bug | Cause | Fix | Test |
|---|---|---|---|
| `remove-counts-impaired-home`: exit 0 beside a home that does not vote but is not `DOWN` | The gossip state ignores a node's problems. | The command uses the `voting` field of the seed's status. | The `DiskFaultIT` case no longer waits for `DOWN`; it was not run on the earlier fix. |
| `tcp-blocked-seed-fails-maintenance` | The selection ignored that the seed itself did not vote. | It uses the same status. | `VotingViewTest`, of the new class |

Both scripts passed 3 of 3 runs, the first with each of its three faults.
