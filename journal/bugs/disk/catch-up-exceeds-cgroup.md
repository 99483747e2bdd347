# A restart or a read made a full node exceed its cgroup for good

Status: fixed.

**Found by** an independent tester (a model). A full node in 512 MiB, beside two larger homes, was killed by the kernel after a restart, and then in each replay. Reads did the same while another home was down.

**Cause.** Catch-ups, write-backs and erasure had no memory limit, so the node fetched and logged all that it had refused.

**Fix.** They get the memory that `ResourcePlan` leaves unused, up to 3/4 of the node's, plus 1/64 of the table's limit; erasure gets another 1/64, so that a filled table still replaces deleted values.
Beyond that the node behaves as with a full disk: it omits only what the third home confirms (`RefusedRecords`), and reports `RECOVERY_RESERVE_FULL`. A replay has no limit, so no stored record is dropped.

**Tests.** `MemoryQuotaTest`, `AdmissionTest.recoveryStopsAtTheSpareMemoryAndLeavesSomeForErasure` and `ResourcePlanTest`. `ReplicaChecker` now allows an omission with exhausted memory too, and still requires the record on both other homes.
The random seeds have ample spare memory, so they do not reach this state.

The tester's script exits with 0. Its variant with reads was adapted: a read whose write-back is refused fails only at its deadline of 5 s, so 1,200 reads in series would take 90 minutes. The copy sends the same reads from 20 connections, with the same verdict.

**Cost.** While another home is down, reads of the keys that such a node lacks fail with `UNAVAILABLE`. Before, they succeeded until the node was killed.

**Not changed.** A log that 0.4.0 has already filled beyond the cgroup needs more memory to open.
