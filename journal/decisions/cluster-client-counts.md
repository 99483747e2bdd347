# DBSIZE and scans of stock cluster clients

Status: current.

**Problem.** Every node answers `DBSIZE` and `SCAN` for the whole cluster, which makes standalone clients exact. A cluster client asks every
primary and adds the answers. A node could refuse that, or answer for a share, only if it could tell the two kinds of client apart.

**Attempt.** `lumen-experiments/cluster-counts/compare_policies.py` puts a proxy before each node, which applies a policy and records each connection's commands.
The cluster had 3 nodes and 30 keys. Standalone clients returned 30 and 30. The cells are a cluster client's `DBSIZE` and scan length.

    compare_policies.py 7401,7404,7407 python3 count_redis_py.py
    compare_policies.py 7401,7404,7407 node count_glide.js
    compare_policies.py 7401,7404,7407 java -cp JARS CountKeys.java jedis    # or lettuce

| Client | Today | Refuse after `CLUSTER` on that connection | Advertise a second port, and refuse there | The same, with that port closed to the client |
|---|---|---|---|---|
| redis-py 4.3.4 and 7.4.0 | 30, 90 | 30, 90 | refused, refused | exits with an exception |
| Jedis 8.0.2 | 90, 90 | 90, 90 | refused, refused | connection exceptions |
| Lettuce 7.9.0 | 90, 90 | 90, 90 | refused, refused | exits with an exception |
| Valkey GLIDE 2.6.2 | 90, 90 | 90, refused | refused, refused | errors |

go-redis was not run. Its `ClusterClient.DBSize` also adds the replies of all primaries.

**No rule on a connection's input works.** redis-py, Jedis and Lettuce fetch the map on other connections. Their cluster clients send `DBSIZE` or `SCAN` on
connections whose commands are exactly those of the same library's standalone client, from the same address to the same port. So both get the same
answer `a`. The standalone client needs `a = total`, and the cluster client `3a = total` or an error. GLIDE alone differs, by a `PING` instead of
`INFO REPLICATION`. That is an accident of one version's handshake, and would refuse a standalone client once it changes.

The wrong guess was that one refusal would suffice, because a sum fails if any term does, and the seed's connection returns to the pool.
It happened once in ten cases.

**Rules on the client's address** refuse the standalone connection that a cluster program opens for its scans, as the manual of 0.3.0 told it to.

**A second port works, as a refusal.** It cannot give exact shares: Jedis and redis-py keep an old map until a connection fails, so after a join their
shares would omit keys without an error, which is worse than repeating them. And the refusal has three costs:

- A firewall, network policy or port mapping that follows the manual of 0.3.0 admits RESP clients only to the RESP port. Their cluster clients would
  then fail every command, including writes, in the middle of a rolling upgrade. Advertising the HTTP or peer port has the same flaw.
- The peer port + 3 is the next node's peer port in every local cluster.
- redis-py's `dbsize()`, which asks one node and is exact today, would be refused.

**A map with one primary** makes sums exact, but sends all traffic through one node, and [strands redis-py](slot-maps.md) when that node stops.

**Decision.** Release 0.4.0 left the server unchanged, and stated a limit. But a multiplied count is a wrong answer, so one of two refusals was needed:

| Refuse `DBSIZE` and `SCAN` | Breaks |
|---|---|
| On every connection, and name another command | Every program that counts or scans as the manual said, `redis-cli --scan` and the libraries' iterators. Each needs new code. |
| On a second port, which only maps name | No program that followed the manual. A firewall that admits cluster clients only to the RESP port needs a rule, or all their commands fail. |

The second was chosen. That port is the HTTP port, so no port is new or collides, and a container that publishes all three needs no change. `ProtocolDetector` tells the protocols apart
by the first byte, before admission, so connection limits, revocation and the audit log treat such a client as RESP. Maps change at feature level 5, because 0.4.0 serves no RESP there.

**Costs.** The firewall rule. Calls that asked one node and were exact, such as redis-py's `dbsize()`, are refused in cluster mode. An HTTP connection that sends nothing is closed after 30 s instead of 60 s.
A client that still has a map from before level 5 multiplies until it refreshes, which Jedis and redis-py do only after a connection failure.
