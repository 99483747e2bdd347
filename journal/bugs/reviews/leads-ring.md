# Leads on membership, ring changes, recovery and eviction

Status: current, as a record of that review. The [known issues](../../../docs/known-issues.md) have what is open.

Independent testers (models) saw these once, or suspected them from the code, and wrote no script.
Each test named below failed before its fix and passes now. The other outcomes are from reading the code and the linked files.

| Lead | Outcome |
|---|---|
| A shortage in one rack fails the pending removals of all racks | **Fixed.** The failed check did not name its rack. It now fails only that rack's removals, if there are any (`StalledChangeTest.shortageInOneRackDoesNotFailARemovalInAnother`). |
| All due evictions are one change, so a blocked one blocks the others | **Fixed.** Each rack's evictions are a change that may begin alone (`PlannerTest.blockedEvictionDoesNotDelayThatOfAnotherRack`). Those of one rack stay together, because each node could receive the others' partitions. |
| `StartupQuorum` exempts a stored recovery epoch | [**Fixed**](../recovery/isolated-minority-serves-old-ring.md). |
| `recover` through a 0.2.0 seed exits with 0 and recovers nothing | [**Fixed**](../recovery/recover-through-old-seed-succeeds.md). |
| `StartupQuorum` exempts a minority with two homes of every partition | Real, and [has no fix](../recovery/isolated-minority-serves-old-ring.md). The README names it. |
| An abort drops a partial copy that a recovery needs | [Fixed earlier](../recovery/abort-drops-partial-copy.md). |
| A proposal that a minority accepted is chosen much later | Paxos requires that, because it may have been chosen already. A late recovery [gives up nothing](../recovery/failed-recover-runs-in-later-outage.md) without a command. A late removal or eviction copies its partitions first. |
| `remove` never times out without a Paxos quorum | [Fixed earlier](../ring/remove-never-times-out.md). |
| `remove` exits with 0 with two current copies | [Fixed earlier](../ring/remove-returns-with-two-copies.md). |
| A node that starts first overwrites its stored addresses | [Fixed earlier](../restart/partial-restart-forgets-addresses.md). |
| One receiver without capacity blocks an eviction, although another node has it | Intended. Partitions are allocated evenly, so the nodes of a rack must be equally large. The log names the receiver and the remedy. |
| Backoff timers begin again when a proposer restarts | Real, and [intended](../../decisions/ring-change-liveness.md): the entries have no wall-clock time. It only delays a change, and only until one of the three proposers has timed the entry. |
| A node of another rack replaces a `DOWN` member of its name | Real, and safe: it is a removal and a join in one epoch, with the checks of both, and no rack may become empty. A refusal would break moving a machine to another rack. |
| A recovery stalls beside a 0.2.0 node (random seed 897777) | Probably [fixed earlier](../recovery/old-replacement-stalls-recovery.md). That seed now passes (one run). |
| A waiting `recover` gives up a survivor that reboots | [Fixed earlier](../recovery/recover-gives-up-home-that-was-live.md). |
| A 0.2.0 seed ignores `maxEpoch` | Real. That seed plans the recovery with its own code. The changelog's upgrade step is to finish the upgrade before `recover`. |
| A `LOST` node in a crash loop aborts every recovery | Intended: it answers, so it may hold the only copy of a write. The command names it; stop or repair it. |
| Any conflicting peer disables that abort | [Fixed earlier](../recovery/recovery-ends-beside-returned-records.md). |
| `status --check` does not skip a first seed without a ring | [Intended](../ring/isolated-first-seed.md): it reports the view of the first seed, and exits with 1 without evidence of health. |
| With one home cut off, 2 of 50 samples counted unavailable partitions | Not traced. The count is one node's estimate, and no request depends on it. It was too brief for the alert. |
