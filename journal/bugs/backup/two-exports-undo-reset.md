# Exports from before and after a reset left the old meter's reading

Status: superseded by [import-of-versions](../../decisions/import-of-versions.md).

**Found by** an independent backup tester (a model). Imported together into a new cluster, sequence 9000 of the old meter beat
sequence 5 of the new one.

**Cause.** Generations were dropped in any other cluster, because raising one there could have erased its readings.

**Fix.** [The rule of receive times](restore-replaces-newer-reading.md) makes that safe in any cluster, so the admin role now
keeps generations everywhere. The cluster ID stays in the file, because the checksum covers it.

**Test.** `LifeCycleIT.rowFromAfterAResetWinsInAnotherCluster`. It failed on 0beeb8a, and passes now. On three processes it showed
in 2 of 2 runs of 0.2.0, and in 0 of 3 of the new build; the control passed 3 of 3.

**Remains.** Only the admin role may reset, so with the write role the higher sequence still wins. The manual says to restore with
the admin role.
