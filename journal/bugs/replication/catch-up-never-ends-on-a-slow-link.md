# A catch-up never ended on a link below its minimum rate

Status: fixed.

**Found by** a simulator test of the status page's progress (a model). With 30,000 keys, a node behind a link of 150 kB/s did not vote after 400 s.

**Cause.** `BackgroundBudget` sized a step as the minimum rate times the latency of the previous one. Below that rate, each step was therefore larger and slower,
until it exceeded the link's request timeout. A failed step is repeated at the same size.

**Fix.** A step that takes over a fifth of the request timeout halves the next one, whatever the minimum rate.

**The first step** had 64 KiB, so a link below about 10 kB/s still timed out (C8): in the simulator, at 6, 7 and 8 kB/s. One budget serves all sources, and knows no single link.
So each pull now starts at 4 KiB, returns to that after a failed request, and grows fourfold while a step takes under 0.5 s beyond the round trip. All three rates pass.

**What remains.** At 5 kB/s, even steps of 4 KiB time out in half of the attempts, and 480 kB were not complete after 600 s. What else used that link was not traced.

**Wrong guess.** The first test had the small profile, whose steps end at 128 KiB, and 30 kB/s. It failed also with the fix, but never stalled: both sources were
sending the same records, which halves the rate of a slow link. That inefficiency remains.

**Test.** `SlowLinkCatchUpTest`, with 60 kB/s, fails without the first fix, and with 7 kB/s without the second.
