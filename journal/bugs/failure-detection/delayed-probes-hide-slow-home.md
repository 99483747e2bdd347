# Delayed probes of a coordinator hide a home's slow link

Status: fixed.

**Found by** an independent tester of the flow-control fixes (a model). One of three nodes coordinated all writes, and a home with a 4 Mbit/s inbound link missed about 80% of its copies.
With 50 Mbit/s to the healthy home, the slow one was not `SLOW` within 150 s, in 2 of 2 runs. Before d6041b57 it was after 30 s. Without that limit, it took 60 and 123 s on a busy machine.

**Cause.** A regression of [the mark for congested senders](congested-sender-makes-peers-slow.md). The path to the slow home is late anyway, so one late probe of the other co-replica in five rounds keeps the mark set.

**Attempt.** A slow inbound link also delays the home's own probes to every peer, and a congested sender delays only one. So the home ignored the mark if enough of its own rounds had no prompt answer,
and late or congested paths to two peers. With "over half of the rounds", the home was `SLOW` within 45 s in the simulator, and the other tests of the `SLOW` state passed.

On processes, the load average was 200 to 440 on 32 cores. Event-loop lags above 10 ms then gave `SLOW_CPU`, which ignores the mark: the slow home got it in 6 of 6 runs.
Beside a congested sender, a healthy home was `SLOW` in 6 of 7 runs, and the five logs that show a cause name `SLOW_CPU`. So the runs below used a build with `MIN_CAUSE_NANOS` at 1 s.

| The mark is ignored above | The slow home is `SLOW` within 150 s | A congested sender makes a healthy home `SLOW` |
|---|---|---|
| Half of the rounds | 2 of 3, after 90 and 118 s | 0 of 3 |
| An eighth of the rounds | 3 of 3, after 58 to 61 s | 0 of 3 |

In the first row's runs, the slow home's own link was delayed for 6 to 59% of the time, and a healthy home's for at most 3%, at lags of up to 2 ms.
In the second row's, the slow home only just exceeded the threshold, with 13, 13 and 18%.

**Second attempt.** The variant with an eighth was rebuilt from this description, and run in the simulator for 150 s, once for each row. It finds the slow home, but also makes a healthy one `SLOW`:

| Scenario | The home's own link counts as delayed | `SLOW` with the variant | Without it |
|---|---|---|---|
| The home's link is slow | 80 to 100% | After 30 s | No |
| Congested sender | 0% | No | Not run |
| Congested sender, and one-way delays of 0 to 20 ms | 14 to 74% | **After 30 s** | No |
| Congested sender, and the third node pauses for 50 ms about every 200 ms | 0 to 33% | **After 90 s** | No |

The healthy home's shares overlap the 6 to 59% of the slow home on processes, so no threshold separates them.
Comparing the delays at the coordinator was rejected by argument: its two paths have the same limits in `delayedProbesHideSlowHome` and in `senderWithACongestedUplinkMakesNoHomeSlow`.

**Fix.** Whatever delays the coordinator's probes can also delay those of a healthy home, so the home now [measures its inbound rate](congested-sender-makes-peers-slow.md) instead. The mark counts only below feature level 4.

**Test.** `SlowStateLoadTest.delayedProbesOfTheSenderDoNotHideSlowHome`. `senderWithACongestedUplinkMakesNoHomeSlowUnderJitter` has the third row's scenario.
