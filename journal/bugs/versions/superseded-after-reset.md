# The first write after a reset was stored, but answered `SUPERSEDED`

Status: superseded by [versions](../../decisions/versions.md).

**Found by** an independent history tester (a model). A RESP pipeline had `PUT 100` and a read of the key, with their replies delayed. Another connection
reset the key, and the first then sent `PUT 1`.

**Cause.** The gateway reports a write as `SUPERSEDED` if it overtook a higher one of its pipeline. It compared only sequences, and knew of a reset
only if the read had seen it.

**Fix.** Every write of a key that has been reset meets a generation mismatch first. `Router.writeAndFindResets` reports those records, and they keep
the outcome that the homes gave.

**What failed.** Holding a lower write until the higher is answered also fixes it, but stalls a hot key with reordered readings.
`PipelineOrderTest` counts those round trips, and failed.

**Test.** `ResetInPipelineTest` fails on the old code. The bug's script uses the short form of a reset, which is now refused. A copy that names the version
showed the bug before the fix, and passed three times after it, as did its control.

**Cost.** One object for each write request; not measured.

The router has since been made to [keep the order](../gateways/false-superseded-in-pipeline.md), and the gateway changes no outcome.
