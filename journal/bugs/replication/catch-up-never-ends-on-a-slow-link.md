# A catch-up never ended on a link below its minimum rate

Status: fixed.

**Found by** a simulator test of the status page's progress (a model). With 30,000 keys, a node behind a link of 150 kB/s did not vote after 400 s.

**Cause.** `BackgroundBudget` sized a step as the minimum rate times the latency of the previous one. Below that rate, each step was therefore larger and slower,
until it exceeded the link's request timeout. A failed step is repeated at the same size.

**Fix.** A step that takes over a fifth of the request timeout halves the next one, whatever the minimum rate.

**What remains.** The first step has 64 KiB, so a link below about 10 kB/s can still time out. This was not run.

**Wrong guess.** The first test had the small profile, whose steps end at 128 KiB, and 30 kB/s. It failed also with the fix, but never stalled: both sources were
sending the same records, which halves the rate of a slow link. That inefficiency remains.

**Test.** `SlowLinkCatchUpTest`, with 60 kB/s, fails without the fix.
