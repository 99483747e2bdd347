# A restarted task missed a recreated cluster

Status: fixed.

**Found by** an independent Kafka tester (a model), on Kafka 4.3.1. After a restart during the outage, the task went on in the new cluster, which lacked 600 committed records.

**Cause.** Only a live client remembered the cluster ID.

**Fix.** Each committed offset has the cluster ID in its metadata. A task that starts from an offset of another cluster fails, and names the rewind, which deletes the offsets.

**Cost.** An offset of 0.2.0 has no ID until the task's first commit. A restart no longer gets past the failure; setting the offsets through Connect does.

**Tests.** `SinkRebalanceTest.restartedTaskContinuesOnlyInTheClusterOfItsOffsets`, `KafkaSinkIT.recreatedClusterFailsTheTaskAndARewindRestoresTheReadings`.

**Results.** The script and its control passed 3 of 3 runs each. The unit tests fail with the fix disabled.
