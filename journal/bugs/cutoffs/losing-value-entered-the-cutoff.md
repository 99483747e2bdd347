# A cut-off kept the losing value of a version

Status: fixed, unless the only home that rejected the value does not answer. See [one-conflict-fails-cutoff](one-conflict-fails-cutoff.md).

B and C had saved y, with a time after T. A had missed it, and took x of the same version, with a time before T. The writer of x got `CONFLICT`.
But only records up to T are answers, so the closing compared x with the previous reading, and billed x. Eight executions of `CutoffConflictTest` and `CutoffTrapTest` failed.

The missing invariant: **a value that has a rival counts only if two homes took it**, as for the live records.

- The next reading overwrites y within seconds. So a home that sees both values stores the version in a third key space, in the same commit. New and restarted homes copy it.
- A page also lists the versions of the live records after T, for a pair that no home has seen. The merger parses them only if one home alone has some key's highest answer.
- With three answers, such a value on one home was never acknowledged, and the other two answers cover all that was.
- With two, it may have been saved on the third home. The closing waits for that one, and fails with a cause once the ring has replaced it. A new home abstains.
- A new home drops its own open entries before it copies the answers. Its live copy can take x before y, which made x a second vote.
- Between two values that are both before T, the closing gave the third home only 2 s. It now waits until that is `DOWN`, as a read does.

The seeds now race two values across T, and check that the loser is absent. With `--mutation CUTOFF_FORGETS_CONFLICT`, 2 of 48 failed at 84dc2829.

| Rejected, by argument | Why |
|---|---|
| Always take the second-highest of three answers | It needs no state, but a restarted or new home copies x, which then has two answers. It also gives up the third copy's cover for a rolled-back disk. |
| The router retracts x after `CONFLICT` | x has overwritten an acknowledged reading on A, and the router can crash first. |
| Ask for the live versions in a second round | Without writers' times, each write within the clock skew of T is on one side at one home only, so most pages would need it. |

## What remains

Each execution leaves the homes in the same state as one in which x was acknowledged, and C2 then requires x. Each has an expected-to-fail test.

| Execution | The indistinguishable one |
|---|---|
| A takes x, and B rejects it. C gets it after a higher version, so for C it is a late reading. | The replies of A and C reach the router before that of B: `SUPERSEDED`. [Two ways into this case are closed](rejected-value-arrives-late.md). |
| Only B has rejected x, C has overwritten y, and B is then lost. | y was never written, and A and B saved x. To tell them apart, C must keep every version after T, which is the history that Lumen does not store. |
| The same, but B abstains, is `DOWN`, or leaves the ring while its pages are 2 s late. | The same. A copy cannot wait for a late page, because its ring change may be the one that evicts that home. |

A closing's page that was 2 s late was first listed here too, because waiting needs every running home whenever one alone has a key's highest answer, and without writers' times most pages have such a key.
A review showed that a pause of 4 s then changed a bill. A pause may cost time but no right answer, so the closing now waits (`waitsForTheOnlyRejectingHomeWhileItRuns`). The price is that a slow or half-reachable
home delays it, until that home answers, is stopped or is evicted.

That fix bred a stall, which a second review found. With one broken link, a stalled attempt alternated between the two homes at its ends, and never came to the third. It now passes to each home in turn
(`closesWhileTwoHomesCannotFetchFromEachOther`). Without that, the test's closing took attempts in 7 epochs, and ended only because its first 90 partitions have no such key. The progress message still does not name the awaited home. That review also suspected that two isolated homes could report a closed cut-off as open.
By reading, they can only report it as closing, because the closing needs the result on one of them.

A value that timed out and met no rival may enter the cut-off once a higher version is stored. That is correct: it is then a late reading.
