# A home with a slow clock refused every time after a restart beside a dead home

Status: fixed for clocks that differ by up to a day.

**Found by** two independent testers (models); the other report was `slow-home-beside-dead-home-refuses-readings`.
One clock was 5 minutes behind, and 80 of 80 writes with a time ended as `TIMEOUT`.

**Cause.** The restarted home knew only one other clock, and so used its own.

**Fix.** Of two clocks, the later counts, up to a day past the earlier. If the later one is wrong, a writer with that clock blocks a key for at most two days.

| Rejected | Why |
|---|---|
| Always the later clock | One that is a year ahead would [block a key for a year](fast-clock-home-blocks-meter.md). |
| Always the earlier one, as the first fix of that bug had it | A restart of the home with the correct clock then fails the writes too. |
| Storing the offsets | A restart is when a clock changes. |

**Tests.** `WriterTimeTest.twoHomesOfWhichOneHasAWrongClockTakeThePresentTime` and `twoHomesRefuseTheTimeOfOneClockThatIsFarAhead`.

**Cost.** If the slow clock is over a day behind, such writes get a retryable outcome until it is corrected or the third home returns.
That now also holds after a restart of the home with the correct clock, which cannot tell that it is not the fast one.
