# Beside a dead home, goodput is 70% of a slow disk's capacity

Status: open.

**Found by** an independent tester (a model). It was 68 and 70%. Release 0.3.0 had 78%, once, and the goal is 90%.

**Cause, by reading.** Repair took up to a quarter of the disk.

**Test.** None: it was measured on processes with throttled disks, and no model of it was written.
