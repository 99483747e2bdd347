# The closing trusted a restarted home before it had the others' answers

Status: fixed, except for a second disk that is lost before that home is ready.

A and B saved a reading, and A's disk was rolled back without a witness. A caught up with the live records, became ready, and merged the open answers
(the *refresh*) in the background. The closing took the answers of A and C, and lacked the reading, in three executions:

| B | Fix | Test in `CutoffTrapTest` |
|---|---|---|
| Loses its disk after A is ready | A is ready only after the refresh, unless a page is 2 s late. It votes meanwhile, so no write waits. | `keepsARolledBackReadingWhoseOtherDiskIsLostOnceItsHomeServes` |
| Runs, but sends no page for 2 s | A page says whether its home has refreshed. The closing needs two such pages, or an answer from every home. | `delayHolderDuringRefresh` |
| Stops during the refresh, and returns | The refresh needs each home that has run since it began. So the closing waits for B, or for its replacement. | `stopHolderDuringRefresh` |

The first attempt had only the last two rules. An existing test restarts one node and stops another as soon as all are ready, and its closing then
waited for ever. Hence the first rule.

## What remains

B's disk is lost before A is ready. No home has the reading then, so the cut-off cannot be exact. It cannot fail either: A and C are in the same state as
after a plain restart of A and the loss of B, without that write, and a cut-off must survive those two faults. Failing would destroy every bill after faults
that the promises cover, to flag one that they exclude. Delaying A's votes until the refresh ends would make writes wait, and save nothing, because the reading leaves B no earlier.
Live records have the same limit during A's catch-up. `lacksARolledBackReadingWhoseOtherDiskIsLostDuringTheRefresh` is the expected-to-fail test.
