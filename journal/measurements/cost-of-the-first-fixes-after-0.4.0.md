# What the first fixes after 0.4.0 cost

Status: current.

## The standard run

    with_ram_disk measure_one_machine --lumen BUILD/bin/lumen standard:1000000

Three TLS nodes, 1 M writes/s in batches of 256, rotating pauses, logs in memory, 60 s after 120 s, alternating on an idle 32-vCPU EPYC VM. Steal was under 0.2 s in each run, and no request failed.

| Build | Thousands of writes per server CPU-second | Write p50; p99, ms | Paused node's write p99, ms | Commit, ms |
|---|---|---|---|---|
| 4fc44505 | 605, 595, 584 | 8.6, 8.6, 8.8; 15.6, 15.8, 16.1 | 16.3, 16.3, 17.3 | 1.24, 1.36, 1.31 |
| 0ec93e67 | 578, 599, 559 | 8.8, 8.6, 8.9; 15.7, 15.5, 15.9 | 16.4, 16.4, 16.6 | 1.21, 1.33, 1.37 |

**The median fell by 2.8%**, and the pairs by 4.4, −0.6 and 4.4%. The ranges overlap. It was not bisected. The probable cause is the [repair that pauses no longer cancel](../bugs/replication/repair-starves-under-short-pauses.md):
repair took 7% of the nodes in a profile of this load with 8-byte values.

An earlier, shorter attempt on a contended host decided nothing: 472 and 648 against 488, 465 and 516, and its first run timed out. That run was the first to touch the new VM's memory.
This time 100 GiB of tmpfs were filled and freed beforehand, and every run took 202 s. That fits the cause, but does not prove it.

## The same run after the speed changes and the later fixes

The command and the machine's kind are the same. Steal was at most 0.25 s in each run, and no request failed. A few fixes of cut-offs and verdicts came after this commit.

| Build | Thousands of writes per server CPU-second | Write p50; p99, ms | Paused node's write; read p99, ms | Resident bytes per meter | Client cores | Commit, ms |
|---|---|---|---|---|---|---|
| 4fc44505 | 645, 590, 609 | 8.5, 8.7, 8.6; 15.2, 15.6, 15.5 | 15.9, 16.2, 16.3; 20.0, 20.7, 20.6 | 306, 306, 306 | 1.9, 2.1, 2.0 | 1.24, 1.25, 1.11 |
| 76046b9a | 560, 587, 597 | 8.8, 8.7, 8.6; 16.1, 16.0, 16.3 | 16.8, 17.4, 24.3; 21.3, 21.8, 29.2 | 315, 313, 315 | 2.2, 2.1, 2.0 | 1.46, 1.17, 1.19 |

**The median fell by 3.6%**, and the pairs by 13.1, 0.4 and 2.0%; the ranges overlap. The p99s and the memory rose in every pair, and **one run's reads of the paused node's keys missed 25 ms**. None of that was traced.

## A daily cut-off schedule

415,000 writes/s to 2 M meters, with the nodes and the client on 4 CPUs of a busy VM, before the cut-off's time. 0ec93e67 made 348, 378 and 373 thousand writes per CPU-second without a schedule, and 349, 335 and 396 with one, which resolves nothing.
In one profile, the write hook and the other code of cut-offs took **1.4% of the event loop**.

## Goodput of two slow homes, in the simulator

Eight gateways overwrite 1,000 keys at four times the capacity of 2,000 writes/s, so their votes often differ. One run has a standard deviation of about 110.

| Build | Seeds | Mean goodput |
|---|--:|--:|
| 0.4.0 | 200 | 1,662 |
| With quorums for `SUPERSEDED`, waiting for a third vote until that home is silent | 100 | 1,641 |
| Reading once that home lags by 100 ms more than the quorum | 200 | 1,620 |
| The same, with the repair of 0.4.0 | 100 | Identical runs |
| Reading once it lags by three times the quorum's time, plus 100 ms | 90 | 1,640 |

So true outcomes cost about 1.3% here. `OverloadTest.eightForwardingNodesGetMostOfTheCapacityOfSlowHomes` requires a mean of 1,600, and took it from 10 seeds, with a standard error of 35.
Any change of the event order therefore failed it in about one case of eight; seeds 1 to 10 now give 1,576. It takes seeds 1 to 80, with the same limit, and they give 1,629.
That count was chosen after the failure, and must stay fixed. A developer who did not write the change found it as strict: a true mean of 1,570 passes in under 1% of the event orders, instead of 19%.

The new order also failed two tests that have one seed. Both showed real faults: [a late replacement of a relay](../bugs/overload/slow-relay-is-replaced-late.md), and [unused credit](../bugs/overload/unused-credit-reduces-client-share.md).

## Upgrade

`scripts/test-upgrade` passed from 0.4.0 at 8a721fc4: with a full stop, and node by node on six nodes with a rollback, a closed and an open cut-off, and 480,000 checked writes without an error.
