# Three reports about stock cluster clients

Status: open in the libraries for Jedis and GLIDE; fixed for redis-py.

**redis-py refused `METER.SILENT` and `METER.SCAN` with "Missing key".** It routes an unknown command by the key position in `COMMAND`, which was 0. Both now declare their
cursor as the key. Any node continues any cursor, so the node that the cursor's hash selects is right. `StockClientsIT.runsEveryMeterCommand` sends both.

**No node can prevent the exceptions of a Jedis pipeline in a rolling restart.** In the source of Jedis 8.0.2, `MultiNodePipelineBase` connects to the cached address of a slot,
and on a failure only drops the connection. Only the executor of single commands, a lookup by slot that pipelines do not use, an explicit call and an optional timer refresh the map; no reply to a pipeline does.
So the address would have to answer while its process is stopped. The retry of [the earlier entry](jedis-pipeline-fails-rolling-restart.md) remains the remedy, and `RollingRestartIT` runs it.

**GLIDE 2.6.2 keeps sending to a frozen node,** although the other nodes' maps omit it. `lumen-experiments/cluster-counts/frozen_node_glide.js` froze one of 3 nodes
(small profile, release 0.3.0) for 45 s, with 6 clients for each setting:

| Setting | Second of the last timeout |
|---|---|
| Default | 45 |
| `periodicChecks` of 5 s | 45 |
| That, and `refreshTopologyFromInitialNodes` with one healthy seed | 20 to 30 |
| The same, with a healthy and the frozen seed | 45 |

The wrong guess was that the default period of 60 s was the cause. In GLIDE's debug log, a refresh begins and is still in progress seconds later, and no new map follows;
it seems to wait for the frozen node. The manual gives the third setting.

**Tests.** `StockClientBugsIT` has an expected-to-fail case for each of Jedis, node-redis and GLIDE, with a control that succeeds beside the same failed node.
