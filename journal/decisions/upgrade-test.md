# The test of the rolling upgrade

Status: current. [version-fence](version-fence.md) extends it.

**Problem.** The simulator's "old" nodes are today's code at a lower feature level, so they cannot show an accidental change of a frame or a record.

**Design.** `RollingUpgradeIT` builds commit 0beeb8a itself. Both releases read the same `cluster.json`, and each starts nodes from its own class path,
so the product needed no option. The test is in `lumen-kafka-tests`, which from 12 cores on runs beside `lumen-tests`, and ended over 5 minutes before it.
A dependency on the test jar of `lumen-tests` would serialize the two, so the module compiles `BackgroundLoad` and `CommandResult` from their sources.

The test took 191 s with the build of 0.2.0 and 125 s without it, on 32 cores with load averages of about 80 to 140. Confined to 2 of them, it took 270 s and 183 s.

| Deliberate incompatibility, one run each | Result |
|---|---|
| Another bit is the tombstone flag | Fails: the deleted key has a reading. |
| Two peer frame types swap their codes | Fails: the first upgraded node never votes. |
| Keyed hashes, `GET_LAST_DELETE` and vote counts are used at level 2 | **Passes.** By its code, a 0.2.0 node closes the connection at an unknown frame, and logs nothing. The test sees only what clients and operators see. |

**Data of earlier releases.** `FormatFixtureTest` had directories of 0.1.0 and of a prerelease of 0.2.0, with no tombstone and an older ring format. It now also has one
of 0beeb8a, with deleted and reset keys. No test read an export that a release had written. `BackupIT.restoresTheExportsOfEarlierReleases` imports all three formats of both.
