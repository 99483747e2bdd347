# /metrics counted healthy partitions after two racks had failed

Status: fixed.

**Found by** an independent tester of the operator's tools (a model). The 10 survivors of 30 nodes reported up to 11,468 healthy partitions, with none available.

**Cause.** Metrics and `CLUSTER INFO` used gossip alone. A verdict needs a second rack, so unobserved nodes stayed `ALIVE`.

**Fix.** A node with no quorum for any of its partitions runs its own periodic surveys, and uses the latest one for both. `lumen_nodes` counts
the nodes that did not answer as `SUSPECT`. Spreading the counts in heartbeats, as the report suggested, would change a datagram that 0.2.0 must decode.
The first attempt never surveyed on some simulated nodes: the time of the latest survey started at 0, and a monotonic clock can be negative.

**Cost and limits.** Each such node asks at most 50 nodes a second, with three attempts for a silent one. `LumenNodeDown` still does not fire
without a verdict. A node outside the ring still uses gossip alone.

**Test.** `QuorumEvidenceTest.metricsCountNoAvailablePartitionAfterTwoRacksLosePower` failed without the fix.
The script and its control passed 3 of 3 runs.
