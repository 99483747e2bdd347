# The status page made twelve false statements

Status: fixed.

**Found by** an independent tester of the status page (a model), in Chromium. Each test below runs in Chromium, and failed without its fix.
Tests without a class name are in `StatusPageIT`, which uses real nodes.

| | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| S1 | A slow lookup replaced a later one's answer. | Every answer was rendered. | Only the latest lookup renders, and it first clears the old result. | `showsOnlyTheAnswerOfTheLatestLookup` |
| S2 | Values and keys were altered. | The decoder dropped a byte order mark, control characters and spaces were not visible, and the hexadecimal form was ambiguous. | The escapes of `lumen get`, and preserved spaces | `showsKeysAndValuesAsTheCommandLineDoes` |
| S3 | "0 keys" with no voting home | An estimate from no partition was 0. | `counted_partitions`. The page and `lumen status` say "unknown" or "about", and `lumen_cluster_records` is `NaN`. | `showsAnUnknownKeyCountWhileNoHomeVotes` |
| S4 | Paused nodes counted as voting. | `nodes[].voting` was the gossiped flag. | It follows the rule of the partition counts, also for `lumen status`. | `doesNotCountPausedNodesAsVoting` |
| S5 | "three healthy copies" while copies differed | The page knows only the homes' state. | It says "three healthy homes". Why one large batch loses third copies was not examined here. | `claimsHealthyHomesButNoCopies` |
| S6 | Progress began at two thirds. | The total included the node's old partitions. | For a voting node, the total is its incoming partitions. It still advances by whole replica sets. | `LargeStatusPageIT.countsOnlyTheIncomingPartitionsInTheProgressOfACopy` |
| S7 | History omitted a pause. | An old survey's answer hid the silence. | A fully answered survey counts for 1 s. | `listsAPauseThatHappenedWhileNoPageWasOpen` |
| S8 | A returned node's timeline stayed red. | A newly listed disk was assumed `ALIVE`, so it had no event, and timelines went by name. | It continues from its name's last state, and timelines go by disk ID. | `showsTheReturnOfANodeWithAnEmptyDirectory`; for an eviction, `ClusterStatusTest.returnOfAnEvictedNodeIsAnEvent` in the simulator |
| S9 | A deleted key "has nothing"; `.` and `..` failed. | `:locate` omitted the tombstone, and browsers remove dot segments. | `deleted_sequence`; the lookup uses `:batchGet`. | `showsTheSequenceOfADelete`, `looksUpKeysThatAreDotSegments` |
| S10 | One `CONFLICT` made "Requests are failing". | Every unacknowledged outcome was a failure. | A `CONFLICT` is none, as in the alert rule. | `doesNotCountAConflictAsAFailure` |
| S11 | A recreated cluster showed the old ring. | The ring was cached by epoch. | By cluster ID and epoch | `LargeStatusPageIT.fetchesTheRingOfARecreatedClusterWithTheSameEpoch` |
| S12 | An oversized token hid the form. | Status 431 counted as a lost connection. | A message, and the form | `MonitoringIT.statusPageAsksAgainAfterAnOversizedToken` |

The first version of S4's test passed on the old code, probably because it paused the nodes before their votes had been gossiped. It now waits for that.
