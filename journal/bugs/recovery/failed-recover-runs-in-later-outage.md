# The proposal of a failed `recover` gave up two homes in a later outage

Status: fixed.

**Found by** an independent tester of the ring fixes (a model). A `recover` failed between the two Paxos phases, and the homes returned. When they were down again, a `maintenance` command
caused the old proposal to be chosen, and the recovery discarded their intact disks.

**Cause.** Paxos must choose an accepted proposal, and any proposer completed a recovery. [The first fix](recovery-ignores-returned-home.md) helped only while those homes ran.

**Fix.** From feature level 3 on, a node proposes the final epoch only if it received a `RECOVER` request in the recovery's epoch, or up to 10 s before it. Otherwise the epoch lasts until a home returns,
or an operator runs `recover` or `abort-change`. At a lower level the seed may run 0.2.0, which would not propose the final epoch.

**Rejected by reasoning.** An abort by the node that chose the old proposal races with the other proposers, and is lost if that node crashes.

**Cost.** If the command is interrupted and its seed restarts, the command must be repeated.

**Test.** `RecoveryAbortTest.acceptedProposalOfAFailedCommandGivesUpNoHomeInALaterOutage` fails without the fix.

**On processes.** The script that had shown the bug passed 3 of 3 runs, and its control 1 of 1.
