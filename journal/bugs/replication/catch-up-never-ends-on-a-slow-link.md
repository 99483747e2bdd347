# A catch-up never ended on a link below its minimum rate

Status: fixed for links of 5 kB/s or more.

**Found by** a simulator test of the status page's progress (a model). With 30,000 keys, a node behind a link of 150 kB/s did not vote after 400 s.

**Cause.** `BackgroundBudget` sized a step as the minimum rate times the latency of the previous one. Below that rate, each step was therefore larger and slower,
until it exceeded the link's request timeout. A failed step is repeated at the same size.

**Fix.** A step that takes over a fifth of the request timeout halves the next one, whatever the minimum rate.

**The first step** had 64 KiB, so a link below about 10 kB/s still timed out (C8): in the simulator, at 6, 7 and 8 kB/s. One budget serves all sources, and knows no single link.
So each pull now starts at 4 KiB, returns to that after a failed request, and grows fourfold while a step takes under 0.5 s beyond the round trip. All three rates pass.

**The path probes.** At 5 kB/s, even steps of 4 KiB timed out in half of the attempts. A count of the frames showed the cause: the probes of `PeerPath`, with 10 KiB for each co-replica every 2 s, need 10 kB/s.
After a probe that was answered later than its round, the next ten now have no padding, while one of the two nodes does not vote. A failure restores it. The cost: an MTU fault of such a path shows up to 20 s later.
A first version did so on every path. `SlowStateLoadTest` then missed a voting home with 3% of the needed bandwidth.

| Link, for 480 kB; one seed of the simulator | Before | After |
|---|---|---|
| 7 kB/s | 389 s | 158 s |
| 6 kB/s | 467 s | 182 s; 181 to 187 s in four more seeds |
| 5 kB/s | Over 900 s | 317 s; 240 to 488 s in four more |
| 4 kB/s or less | Over 900 s at 4 kB/s | Over 900 s |

**What remains,** by reading. At 4 kB/s or less, the first padded probes and the heartbeats take most of the request timeout. A node cannot tell a probe that times out from an MTU fault, so it sends another.

**Wrong guess.** The first test had the small profile, whose steps end at 128 KiB, and 30 kB/s. It failed also with the fix, but never stalled: both sources were
sending the same records, which halves the rate of a slow link. That inefficiency remains.

**Test.** `SlowLinkCatchUpTest`, with 60 kB/s, fails without the first fix, and with 7 kB/s without the second.
`pathProbesLeaveTheLinkToTheCatchUp` fails without the third, and `catchUpKeepsTimingOutIfTheLinkCannotCarryOnePathProbe` shows what remains.
