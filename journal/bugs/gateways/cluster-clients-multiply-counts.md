# Redis cluster clients counted and scanned each key once for each node

Status: fixed.

**Found by** an independent review (a model) of the known issues, which called it a limit. With 30 keys on three nodes, Jedis, Lettuce and GLIDE counted 90, and scans returned 90.

**Cause.** Each node answers `DBSIZE` and `SCAN` for the whole cluster, and a cluster client adds the answers of all nodes of its slot map.

**Fix.** From feature level 5 on, maps name each node's HTTP port, which also serves RESP, and refuses those two commands with an error that names the RESP port.
[The decision](../../decisions/cluster-client-counts.md) has the alternatives and the costs.

**Test.** `StockClientsIT.onlyAStandaloneClientScansEachKeyOnce`, which asserted the multiplication, now requires the refusal; so does `lettuceClusterClientGetsNoMultipliedCount`.
`ClusterCommandsTest` and `StockClientBugsIT` expect the new port in maps.
