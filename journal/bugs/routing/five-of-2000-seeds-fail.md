# Five of 2,000 new seeds failed availability or liveness

Status: fixed.

`scripts/simulate --first 40001 --count 2000` on 14e5db3c. No seed lost data or gave a wrong answer. There were three causes in the product, and one in
the simulated operator. Each scripted test failed before its fix.

## 40262: a client stayed with a seed that knew no addresses

The first seed had restarted while it was cut off from its peers. It had the ring, but only its own address. Its replies counted as successes,
so a new client polled it forever, and had no home to connect to. The first guess, an incomplete fix of seed 31734, was wrong.

While some replica set lacks the addresses of a quorum, each poll now goes to the next address. That costs a client up to five handshakes a second
while it has requests for such a set. Test: `PrematureRefusalTest.newClientLeavesASeedThatLacksTheAddressesOfTheHomes`.

## 40386: two replacements aborted each other

Two lost disks of one rack alternated every 30 s, without end. A second replacement preempts a running change, and both should then begin together.
But the running joiner was a member of the joint ring, so its copy check added its partial copy to the whole one, and failed from half of its memory on.
The other began alone, and was preempted in turn before 60 s made it stalled, so neither got a backoff.

A joiner's own records no longer count, and a replacement is preempted only by a change that includes it. If two cannot run together, the second
now waits for the first, or for its stall. `StalledChangeTest` has a test for each rule.

## 40521 and 41460: a slow replica set starved a healthy one

A sender has one window of credit for each coordinator, which its replica sets share. The writes of a set that needs a slow home wait in a healthy
coordinator for seconds, and hold that window. They also make the node look late, so a healthy set chose the slow home as its coordinator.
It needs overlapping sets, overload, and a sender that cannot coordinate.

A queue that has waited for 1 s now claims credit at its preferred coordinator, and at each one where other queues hold most of the window.
The claimant that holds least goes first (`SendWindow.Share`). No credit is added, so a node gets no more load.

`SharedCoordinatorTest`, here with three seeds for each of three resources: 4,000 writes/s to the healthy sets, and 8,000 to those that need a home of 2,000.

| | Failed writes of the healthy sets | Goodput of the slow sets, mean and range |
|---|---|---|
| Before | 1,048 to 40,872 of about 48,000 | 1,620; 770 to 2,150 |
| Claims at every coordinator | 0 | 1,170; 330 to 1,670 |
| Claims as above | 0 | 1,130; 710 to 1,580 |

Claims at every coordinator failed two tests of `OverloadTest` with one set (1,112 against 1,200, and 1,597 against 1,600 writes/s).
`LoadPhase` alone, on new clusters of 4 to 7 nodes with overlapping sets, failed for 5 of 400 seeds before, and for 0 of 800 after.

**The cost:** the slow sets lose 30% of their goodput. Probably the healthy set's use of the slow home as a coordinator takes it; that was not measured.
The healthy set's p99 was 1 to 2.7 s with claims at every coordinator, because it claims only after 1 s. A lag for each set and coordinator should remove both; it was not built.
Forwarded reads have no claims.

## 41318: the simulated operator waited for a refused removal

A node exited with suspect records, and the simulator retired it for good. Its rack's other node had a pending removal, which the product then rightly refused.
The operator now follows the exit message: it imports the records, and starts the node with `--discard-suspect`. No check changed.

Seeds 30001 to 32000 had six failures on a99c34ce: three were fixed, two were the checker's, and one is a known issue.
