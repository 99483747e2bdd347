# `remove` reported three copies that did not exist, or used a member that was cut off

Status: fixed.

**Found by** an independent tester of the operator's tools (a model). The first two are gaps of [an earlier fix](remove-returns-with-two-copies.md).

| Bug | Cause | Fix | Test |
|---|---|---|---|
| `remove-counts-down-home`: exit 0 beside a home with a hung disk, or behind a partition | Only that home's own reply was checked. | It must also be neither `SUSPECT` nor `DOWN` to the seed. | `DiskFaultIT.removalDoesNotCountAHomeWithAHungDisk` |
| `remove-of-evicted-node-skips-check`: exit 0 with two copies | An evicted node has no partitions in the ring, so none were checked. | All are checked, as for a repeated command. | `MaintenanceIT` |
| `remove-uses-unreachable-member`: a timeout despite a healthy seed | The requests went to the ring's first member, which received no packet. | The operator's seeds come first, and a member that hears a majority is preferred. | `CommandLineIT.removalSucceedsOnlyWithThreeCopies` |

Each script passed 3 of 3 runs, and each control 1, on a build in which a busy home did not count either.

## What a tester of these fixes (a model) found

| Bug | Cause | Fix | Test |
|---|---|---|---|
| `remove-counts-impaired-home`: exit 0 beside a home that does not vote but is not `DOWN` | The gossip state ignores a node's problems. | The command uses the `voting` field of the seed's status. | The `DiskFaultIT` case no longer waits for `DOWN`. |
| `tcp-blocked-seed-fails-maintenance` | The selection ignored that the seed itself did not vote. | It uses the same status. | `VotingViewTest`, `DiskFaultIT.ringCommandsSkipASeedWithAHungDisk` |

Both scripts passed 3 of 3 runs, the first with each of its three faults.

**Both tests passed without their fixes**, when an independent reviewer (a model) undid them.

- `removalDoesNotCountAHomeWithAHungDisk` asserted the failure inside `waitUntil`, which ignores an `AssertionError`. So it repeated a command that had exited with 0, until the home was `DOWN`.
  Now any success fails it, as it did in 3 of 3 runs without the fix. It detects the bug only if the removal is final before gossip suspects the home, so a very slow machine can miss it.
- `VotingViewTest` does not reach the selection of a seed. The new case does, and without the fix it still selected the stalled seed after 2 minutes.
  A hung disk stands in for blocked TCP: either seed hears a majority and does not vote. The case checks the selection, because `maintenance` succeeds through a seed with a hung disk.
