# Beside a dead home, goodput is 70% of a slow disk's capacity

Status: open for the write-backs of reads; the share of repair is fixed.

**Found by** an independent tester (a model). It was 68 and 70%. Release 0.3.0 had 78%, once, and the goal is 90%.

**Model.** In the simulator, 200,000 meters write 13,500 records/s. One home's disk takes 4,000, so it misses 70% of its copies. After 34 s another home dies. The disk is then always busy, and log cleaning and padding take 4% of it.

| Seconds 10 to 40 after the kill | Goodput | Repair |
|---|---|---|
| Before | 82 to 83% | 13% |
| **After** | **90 to 91%** | 4 to 6% |
| After, with 2,000 reads/s | 68 to 78%; over 90% from second 80 on | 4 to 5% |

**Cause.** The minimum rate of repair is what a completely stale store with two sources needs for 8 minutes. Here there is one source, and live writes replace most stale records first. In a model of half that size, the pull ended 2 minutes after the kill.

**Fix.** Beside a `DOWN` home, a pull that finds missed writes drops that term of its minimum rate while it is ahead of an 8-minute schedule. A sixteenth of the live writes remains.
Behind the schedule it has the former rate, so the worst case is unchanged.

**Cost.** On a saturated home, the missed records of silent meters have one live copy for longer: up to those 8 minutes. 100,000 of them took 405 s on a disk of 1,500 records/s.

**On processes.** `lumen-experiments/overload/run.sh DIRECTORY 7400 slow-home 2 --read-rate 0`, one run each, at load averages of 54 to 110. From 5 to 27 s after the kill, goodput was 81% of the disk's 8,197 records/s before, and 89% after.
The later build has other changes too. With the default reads, the earlier one had about 79%.

**Still open.** With one home dead, a read may return a version only once both live homes hold it. The reader cannot know that the dead home has it, so a later read from that home and the slow one could go back.
So each read of a key that the slow home has missed costs one write on its disk. With reads at half of the capacity, and 70% of the keys missed, that is 35% of the disk at first, whatever repair does.
With this read protocol, goodput of 90% would need those reads to fail. A reader that could learn that the version was acknowledged would need no write-back; that was not tried. Writes and write-backs together are 93% of the capacity. In a model of half that size, up to 12% of the reads did fail, for 20 s, before the fix.

**Tests.** `SlowDiskBesideDeadHomeTest` has the fix and the open case. `BackgroundWorkTest.saturatedHomeBesideADeadOneGetsTheSilentKeysWithin10Minutes` guards P8.
