# Beside a dead home, goodput is 70% of a slow disk's capacity

Status: open.

**Found by** an independent tester (a model). It was 68 and 70%. Release 0.3.0 had 78%, once, and the goal is 90%.

**Cause, by reading.** Repair took up to a quarter of the disk.

**Test.** None in CI. `lumen-experiments/faults/overload/slow-home.sh` is a similar case, and needs idle CPUs.
