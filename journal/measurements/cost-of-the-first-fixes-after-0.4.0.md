# What the first fixes after 0.4.0 cost

Status: current.

## The standard run

    with_ram_disk measure_one_machine --lumen BUILD/bin/lumen standard:1000000:--warmup=45:--duration=30

Three nodes, 1 M writes/s in batches of 256, rotating pauses, logs in memory, on a 32-vCPU EPYC VM, alternating. It is shorter than the standard run, so it precedes the repair that pauses no longer cancel.

| Build | Thousands of writes per server CPU-second | Paused node's write p99, ms | Commit, ms | Seconds that the VM waited for its host |
|---|---|---|---|---|
| 4fc44505 | timed out; 472; 648 | 21; 17 | 2.1; 1.2 | 76; 56; 16 |
| 86cc4720 | 488; 465; 516 | 20; 23; 31 | 1.7; 1.7; 1.4 | 91; 65; 10 |

**This decides nothing.** The host was contended, the old build's two runs differ by 37%, and the new build's last had 9.7 s of steal. The new median is 13% lower, and within the old range. Repeat it at full length, and also with a daily schedule, whose write hook now runs all day.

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
