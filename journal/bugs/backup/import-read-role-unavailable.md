# An import with the read token reported UNAVAILABLE

Status: fixed.

**Found by** an independent backup tester (a model). It retried until its timeout, and blamed the cluster.

**Cause.** Exported rows take a path that lacks the client's check of the write permission.

**Fix.** The import refuses at its start unless [its role](import-role-not-retried.md) may write.

**Test.** `LifeCycleIT.importRefusesTheReadRoleByName`. It failed on 0beeb8a, and passes now. The tester's script and its control
each exited 0 in 3 of 3 runs.
