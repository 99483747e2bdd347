# The regression tests on the faulty commits

Status: current for the commits that it names.

A test that fails when its fix is reverted can still pass on the commit that had the fault. So each was run there.

## Method

Each test was copied, as of the commit that added it or its last case, into a checkout of the old commit. The old product code
was not changed. "Ported" means that calls were adapted to the old interfaces, and assertions on missing ones deleted.
A compile error does not count. Each ran once, unless the row says otherwise.

**Three tests did not reach their fault, and one fault had no test.** The new cases are bold; the earlier ones remain.

The list of faults A to C is no longer available. Its rows are reconstructed from the commits that fixed them and from
the changelog, so a row may be missing. Only seven numbers are known. C5 is not one of them.

## Results

Rows A to C ran on 5585528, and rows H to J on 8fcc7be.

| Row | Fault | Test | Failure on the old commit |
|---|---|---|---|
| A1 | A scan omits a key | `ScanFenceTest.scanReturnsKeyWhenRingArrivesBeforeHandshake` | `SCAN` violated: `meter-2` is missing. |
| A5 | Undetected log damage | `DataDirectoryIT.verifyRepairsAFlippedBitBeforeASecondDiskIsLost` | 0 of 3 nodes vote. |
| A5 | The same, without `verify` | `LogScrubberTest.idleStoreRepairsDamageWithinADay` | Ported. "Corrupt or missing commits" at the next start. |
| B1 | Restart with a full table | `CapacityLivenessTest.restartedNodeVotesAtMemoryLimit` | It stays at "copying 16384 partitions". |
| B1 | Power cut with full tables | `CapacityLivenessTest.clusterServesReadsAfterPowerFailureAtMemoryLimit` | The read fails. |
| B2 | Connection reset with full tables | `CapacityLivenessTest.overwritesContinueAfterConnectionResetAtMemoryLimit` | 50 of 50 `OVERLOADED` |
| B3 | A copy that does not fit or stalls | `StalledChangeTest`, the eight cases of ad08f2b without `abort-change` | Ported. All fail: the ring stays joint, `remove` does not end, a lost disk waits, or writes time out. |
| B8 | `--moved` after the first start | `DataDirectoryIT.moveOfEveryDirectoryCanBeDeclaredAfterTheFirstStart` | 0 of 3 nodes vote. |
| B9 | A rack with half of the nodes is lost | `DegradedChangeTest.rackWithHalfOfTheNodesIsReplaced` | Ported. Still epoch 1 after 30 s. |
| A to C | Full disks | `CapacityLivenessTest.restartedNodeVotesAndOverwritesContinueOnFullDisks` | 37 of 200 `OVERLOADED` |
| A to C | A join beside a dead node | `DegradedChangeTest.joinBesideDeadNodeDelaysNoWrite` | Ported. A write takes 2.6 s of virtual time. |
| A to C | A replaced disk returns | `ReplacedDiskTest` | A node stops with "The name node-3 belongs to a live node". A rolled-back machine keeps the replaced disk ID. |
| A to C | A truncated export | `CommandDataSafetyIT.importRejectsATruncatedExport` | Exit code 0, with 2 of 3 records |
| A to C | A totals row | `CommandDataSafetyIT.importSkipsATotalsRow` | The import succeeds with no warning. |
| A to C | `bench` overwrites meters | `CommandDataSafetyIT.benchWritesOnlyReservedKeys` | It writes keys such as `meter-00000045`. |
| A to C | A list is reused in flight | `JavaClientIT.sendsTheOriginalRecordsOfAListThatIsReusedInFlight` | `IndexOutOfBoundsException` on the I/O thread. The test had not ended after 10 minutes. |
| A to C | Revoked token; expired certificate | `ClientCredentialsIT` | Ported. `put` throws nothing for 2 minutes. |
| A to C | The fingerprint uses the mtime | `DataDirectoryIT.fingerprintWithoutABirthTimeIgnoresTouchAndDetectsAReusedInode` | It changes with the mtime. |
| A to C | Descriptors are exhausted | `ConnectionFaultIT.nodeServesPeersAndStorageWithMoreConnectionsThanDescriptors`, `DataDirectoryIT.directoryFsyncNeedsNoFreeDescriptor` | "Too many open files", and the node stops. |
| A to C | Handshakes on the event loop | `TcpListenersTest.acceptsAndAuthenticatesWhileTheEventLoopIsBlocked` | Ported. The handshake times out; it succeeds if the loop is not blocked. |
| A to C | A dead connection | `TcpListenersTest.closesAConnectionWhosePacketsAreDropped` | Ported. No failure is reported in 2 minutes. |
| A to C | A changed address | `ConnectionFaultIT.lumenProcessFollowsAChangedAddress`, `ConnectionFaultIT.applicationFollowsAChangedAddressDespiteTheDefaultNameCache` | "Connection refused" at the old address |
| A to C | A name with several addresses | `ConnectionFaultIT.clientsAndNodesUseEveryAddressOfASeedName` | "Connection refused" at one of them |
| A to C | systemd does not restart a node | `ConnectionFaultIT.serviceRestartsANodeWhoseHostDoesNotResolve`, `ConnectionFaultIT.serviceRestartsANodeWhoseHeapIsExhausted` | Exit codes 2 and 3 |
| A to C | A thread continues after an exception | `FailStopIT` | Ported, with the old handler on the event loop and the heartbeat thread. 4 of 5 contexts only log it. |
| A to C | The same in RESP | `InvariantViolationTest` | In 5 of 6 cases, the exception is swallowed or becomes an `ERR` reply. |
| A to C | Slow TLS readers get idle clients closed | `SlowReadersIT`, **with values of 64 KiB** | An idle client's connection is closed, in 3 of 3 runs. With 4 KiB it passed 6 of 6. |
| A to C | Replies to a half-closed client | `StockClientsIT.sendsLargeRepliesToAClientThatHasClosedItsSendingSide`, **with a read delay** | 3,932,168 of 26,218,408 bytes. Without the delay it passed 3 of 3. |
| A to C | The README's test command lacks its tools | `BuildScriptsIT.readmeAndCiRunTheCommandThatInstallsTheDependencies` | The README has no `scripts/test`. [installation.md](installation.md) has the run on a minimal system. |
| H1 | An abandoned forced ring | `AbandonedForcedRingTest` | Ported. 15 acknowledged keys are on no node. |
| H2 | An unasked witness | `UnaskedWitnessTest` | `P3` violated: sequence 0 is read after 1 was acknowledged. |
| H3 | An aborted transaction | `KafkaSinkIT.storesNoReadingOfAnAbortedTransaction` | Sequence 9000 is stored. |
| H3, H5 | Unsafe isolation level and converters | `ConnectRequirementsTest.refusesAnUnsafeSettingAtValidationAndAtStart` | All 9 configurations pass the validation. |
| H4 | Null with a schema default | `ReadingConverterTest.keepsANullFieldThatHasADefault` | `{"kwh":0.0}` |
| H5 | Merged binary keys | `ReadingConverterTest.rejectsTextInWhichAConverterReplacedBytes` | The key is accepted. |
| H6 | A lost dead letter | `KafkaSinkIT.recordThatExceedsTheDeadLetterLimitFailsTheTaskWithoutCommitting` | The task does not fail in 2 minutes. |
| H7 | A recreated cluster: sink | `KafkaSinkIT.recreatedClusterFailsTheTaskAndARewindRestoresTheReadings` | The task does not fail in 2 minutes. |
| H7 | A recreated cluster: client | `RecreatedClusterIT` | Ported. `put` throws nothing for 2 minutes. |
| I1 | One full home | `OverwriteFeedbackTest` | 1,000 of 1,000 `OVERLOADED`, in each of 3 cases |
| I2 | A full cluster grows | `FullClusterJoinTest` | 18 of 40 `TIMEOUT` |
| I3 | A forgotten ring | `ForgottenRingTest.clientLeavesRingThatOnlyDeadNodeHasStored` | 22 of 40 `UNAVAILABLE` |
| I4 | A frame is answered as a whole | `RecordIndependenceTest` | Ported. In both cases, a key with a quorum gets `TIMEOUT`. |
| I5 | A large relayed read | `RelayedReadSizeTest` | 262 of 450 keys fail. |
| I6 | A link opens in the same pass | `LinkTest.countsAsConnectingForClockValueFromBeforeAttempt` | Its age is -1,000 ns, which means "not connecting". |
| I7 | A simultaneous connect | `SimultaneousConnectTest.answersEveryRequestAndKeepsOneConnection` | The link is reported as failed. |
| I8 | A port check in a pause | `BacklogFilterTest.healthChecksDuringPauseSkipNoWaitingClient` | A waiting client is skipped. |
| I9 | Lettuce loses commands | `RollingRestartIT` | 3 Lettuce writes fail on a closed connection. |
| I9 | Jedis changes racks | `ClusterCommandsTest.keepsTheRackOfAClientThatRefreshesOnNewConnections` | Ported. It gets 3 different maps. |
| J | Exhausted direct memory | `JavaClientIT.endsEveryCallAndRecoversAfterTheApplicationHeldAllDirectMemory`, **with one reading** | The application has not ended after 1 minute. With 50 readings the call only threw, and the client recovered. |
| J | An interrupted thread | `BackpressureTest.interruptedThreadIsAdmittedIfThereIsRoom` | It is refused. |
| J | The sink's heap | `SinkHeapTest` | 91 to 177 MB, in [an earlier run](../decisions/kafka-exactness.md) |
| J | No cause in the log | `KafkaSinkIT.logsThatCredentialsAreMissing` | The log does not name them in 2 minutes. |
| J | No metrics | `KafkaSinkIT.startsDuringAnOutageAndStoresOrReportsEveryRecord` | Ported. `InstanceNotFoundException` |
| J | ISO 8601 times | `ReadingConverterTest.readsAnIso8601TimeAsUnixMilliseconds` | All 6 are rejected. |
| J | Connect before 3.6 | `ConnectRequirementsTest.namesTheRequiredVersionIfRecordsLackTheirOriginalOffset` | It cannot be ported. Instead, a task ran with the jars of Connect 3.5.2: `put` throws `NoSuchMethodError`. Now `start` names both versions. |
| J | No archive in the tarball; version 0.1.0 | `PackagingIT.printsTheVersionAndContainsTheKafkaPlugin` | Each of its 3 assertions fails when run alone. |
| J | Errors in `docs/kafka.md` | **`KafkaManualIT`** | The formula raises `TypeError`, and two settings lack `consumer.override.`. |

## Data and examples of the old commits

`FormatFixtureTest` opens a cleanly stopped data directory of each commit, and compares every record, the ring and the
disk ID. In addition, three nodes of each old tarball were loaded with 60,000 keys, exported, and killed with SIGKILL.
The tarball of bdbb08d started on their directories. `verify` passed, the keys, sequences and values of its export
equalled the old ones, and it imported the old export.

The examples of 5585528's README and `docs/` ran against that tarball, in a network namespace:

| Examples | Result |
|---|---|
| `put`, `get`, `status`, `verify`, `remove`, `export`, `import`, `credentials`, `node`, `init`, `cluster`; `recover` on a healthy cluster | They work. The cluster of three machines had 6 nodes instead of 120. |
| curl, redis-cli, Jedis, Lettuce, redis-py, node-redis, the Java client and the Prometheus configuration | They work. HTTP and `get --json` also return the receive time. |
| `bench` and `fault-test`, at lower rates and durations | They work, except with `--linger`, `--ramp-up` or `--node-latency`. The changelog names all three, and no command's help has lost another option. |
| The installation commands, in a minimal Debian root | They work. `systemctl` was not run. |
| The commands for a checkout: `mvn` and `lumen-experiments/scripts` | Not run. Their scripts and main classes still exist. |
