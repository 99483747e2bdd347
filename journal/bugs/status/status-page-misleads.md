# Six faults of the status page

Status: fixed.

**Found by** an independent tester (a model).

- With a closed cut-off, a ring change's progress falls back to 0%: `computeCopiedFraction` is 0 while cut-offs are copied.
- A closing's progress is only the serving node's share, and can be 100% while it waits.
- A failed cut-off looks like a closed one, and the history does not name its events.
- A cut-off's time is UTC and the others are local, with no zone.
- A resumed node is `BUSY` for 5 s, while the history says `ALIVE`.
- A replaced disk's node is at once `DOWN`, joining, lost and copying.

**Fix.** A copied table counts as 99%, and the notice names the phase. A closing shows its bar only for an unfinished share, and names the nodes that do not vote.
A failed cut-off turns the headline red, `RingEvents` names each change of a cut-off, and times name their zone. Two disks of one name are labelled.
The report of a pause replaced the only `BUSY` event, which also stood for the lag that followed; that lag now has its own.

**Test.** Two cases of `LargeStatusPageIT` in Chromium, on synthetic responses; `RingEventsTest`; `PauseHistoryTest.historyEndsWithTheStateOfANodeThatLagsAfterAPause`.
