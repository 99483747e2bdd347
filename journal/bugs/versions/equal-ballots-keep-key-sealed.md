# Two homes with equal ballots kept a key sealed

Status: fixed. Since [versions](../../decisions/versions.md), only release 0.3.0 starts seals.

**Fixed** before any release.

**Found by** the developer of the [check of silent links](../overload/dead-proxy-connections.md) (a model). Its frames reordered `ResetSealTest.resetInterruptedAtAnyTimeErasesNoLaterWrite`.

**How it showed.** With the proposer cut off, a write got `TIMEOUT` at two healthy homes. A trace showed that both had begun to resolve the abandoned seal in the same tick, twice in succession.

**Cause.** Both chose the seal's ballot plus 1, promised it to themselves, and so rejected each other. Each then waited another 2 to 3 s.

**Fix.** A ballot is congruent to the proposer's index among the homes, so the higher of two simultaneous ones is granted. Safety still depends only on the rule that a ballot is promised once.
The proposer of ring changes also uses plain counters. It was not changed, because no read or write waits for it.

**Test.** `ResetSealTest.simultaneousProposersResolveASealAtTheirFirstAttempt` fails without the fix.
