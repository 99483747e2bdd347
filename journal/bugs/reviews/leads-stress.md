# A tester's leads on load and failure detection

Status: current, as a record of that review. The [known issues](../../../docs/known-issues.md) have what is open.

An independent stress tester (a model) left these observations of release 0.2.0. Each simulated run below is one seed of this release, with six forwarding clients.
One that shows nothing does not prove a fix.

| Lead | Outcome |
|---|---|
| 75 cold nodes fail requests with no fault. | **Reproduced, and [open](../overload/cold-cluster-fails-requests.md).** |
| A node with 2 s pauses in every 6 s once reported `UDP_BLOCKED` for 2 s. | Not reproduced: no problem in 300 simulated seconds. It is a warning that changes no vote and starts no eviction. |
| A cut of 16 s made 3 of 25 nodes `SLOW_NETWORK`. | [A window now counts for at most 12 s](../failure-detection/outage-after-partition-makes-node-slow.md). 75 simulated nodes had no problem in the 30 s after such a cut, and no failed write. |
| `CopyWindow` discards each surplus, so a healthy node with few writes might drift to `SLOW`. | Not reproduced: 20 simulated nodes in unequal racks had no problem in 300 s at 40 writes/s. The rule stays, because a surplus could hide a deficit. |
| A one-way drop from one rack cost up to 640 `TIMEOUT`s in 15 s. | Not reproduced: 75 simulated nodes failed none of 60,500 writes. It was not repeated on processes, so its cause is unknown. |
| With 75 nodes, 1,000 clients in one JVM could exceed 20,000 descriptors. | **Confirmed:** 700 reached that limit during [their collapse](../overload/new-clients-collapse.md), and had 13,000 to 16,000 in runs that recovered. Each has 6, and up to 16 connections with its spare links. It is a cost of separate clients: a process can share one. |
| Not tried: a second failure during an eviction; two evictions on 40 or more nodes; a busy cluster with unequal racks; slow disks; RESP and HTTP under these loads | Not run here either. `SlowEvictionTest` and `OverloadTest` cover slow disks in the simulator. |
