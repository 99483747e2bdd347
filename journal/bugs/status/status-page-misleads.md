# Six faults of the status page

Status: open.

**Found by** an independent tester (a model).

- With a closed cut-off, a ring change's progress falls back to 0%: `computeCopiedFraction` is 0 while cut-offs are copied.
- A closing's progress is only the serving node's share, and can be 100% while it waits.
- A failed cut-off looks like a closed one, and the history does not name its events.
- A cut-off's time is UTC and the others are local, with no zone.
- A resumed node is `BUSY` for 5 s, while the history says `ALIVE`.
- A replaced disk's node is at once `DOWN`, joining, lost and copying.

**Test.** None: they were seen in a browser, and no test was written.
