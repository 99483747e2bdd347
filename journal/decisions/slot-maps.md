# Slot maps for Redis cluster clients

Status: current.

## Problem

Release 0.1.0 gave every client the same map, over all nodes. On 300 machines each client then had 300
active connections with one or two commands in each packet, and the cluster collapsed (p99 10.8 s). A
failover moved all slots of a node to one other home. Jedis and redis-py refresh only after a connection
failure, so after a rolling restart of three nodes they kept 10,923, 5,461 and 0 slots.

## Which nodes a map names

One rack covers every slot with a third of the nodes; no set of homes is smaller. Below 9 nodes that would
put a lone client on one or two nodes to save a few packets, so there the three homes take a third each.

A map of only one rack has a trap: Jedis and redis-py refresh from their seeds and from the nodes of their
map. With the seed in that rack, the rack's loss would strand the client. So slot 0 goes to the next rack.
`RackMapsIT` kills a rack under three clients of each library.

## Which rack a client gets

The first guess was that each node hands out the racks in rotation. That is exact at the start, and wrong
later: a failure makes only that rack's clients ask again, two thirds of them leave, and nothing brings
them back. Busiest rack over the mean, in a model of 300 nodes
(`python3 lumen-experiments/scripts/slot_map_model.py`):

| Policy | Clients | at start | restart rack by rack | restart alternating racks |
|---|---|---|---|---|
| rotation | 20 | 1.05 | 1.95 | 1.50 |
| rotation | 200 | 1.00 | 1.88 | 1.50 |
| healthy racks in rotation | 20 | 1.05 | 1.95 | 1.95 |
| healthy racks in rotation | 200 | 1.00 | 1.88 | 2.00 |
| random address | 20 | 1.33 | 1.33 | 1.33 |
| random address | 200 | 1.10 | 1.10 | 1.10 |
| consecutive addresses | 20 | 1.05 | 1.05 | 1.05 |
| consecutive addresses | 200 | 1.00 | 1.00 | 1.00 |

The address modulo 3 needs no state, survives the seed's restart, and is the same on every node. Lettuce
needs the last property: it asks all nodes at each refresh and adopts one reply, at random among equals, so
differing replies would move its keys between connections every few seconds.

The address alone puts all processes of one host, or all hosts behind one NAT, on one rack. The first answer
was a guess: an address that asked on two connections within 30 s counted as shared, and got the rotation. But
Jedis makes each periodic refresh on a new connection, with the same commands as a new client, so it changed
racks every time. No server can tell the two apart. The rack is now `(address + client name) mod 3`, with the name
read as a number: no state, and since 256 mod 3 is 1, names with consecutive decimal numbers spread exactly.
The price is that unnamed clients of one address share a rack.

Rejected by reasoning, not measured:

- Count the maps handed out for each rack, void them when a node fails, and hand out the rack with the
  fewest. Several threads of one Jedis client can each refresh after one failure, so the counts mean little.
- Hand out the failed node's rack for a while, since those are the clients that ask. The clients that
  reconnect after an outage would all get the damaged rack.

## Which nodes `CLUSTER NODES` lists

It listed only the nodes with slots. When a node returned, its substitutes left the list, Lettuce closed its
connections to them, and the commands in flight failed with "Connection closed". `RollingRestartIT` restarts 10
nodes under 21 callers: 19 such errors before the change, none from Jedis or redis-py, and 0 after it.

| Option | Result |
|---|---|
| List every member that is not `DOWN` | Chosen. A default Lettuce then asks all nodes at each refresh, not a third. |
| List dead members too | By reasoning: Lettuce reroutes the commands queued for a dead node only when it leaves the list. |
| List a substitute for a minute after its slots go back | By reasoning: Lettuce adopts any node's reply, and the restarted node does not have that history. |

That first pass was luck: 3 of the next 9 runs failed, for two further reasons.

- A stopping node closed sockets with unread input, which sends a reset. Lettuce resends after the end of the stream,
  but fails one command at a reset. The node now closes only its sending side, and discards input for up to 500 ms
  (`GracefulStopIT`, which failed before).
- redis-py 4.3.4 deep-copies itself, lock included, when its first node stays away for a second, and fails. No reply
  of a server avoids that, nor does `dynamic_startup_nodes=False`. The manual's example and the test driver have a
  line that disables the copy.

With both, and a fix of the test's own start (test-changes.md), 12 of 12 runs passed: six with redis-py 4.3.4 and six with 8.1.0.

## What remains

A client that never refreshes does not use the node that was restarted last, or one that joined: after a
rolling restart of three nodes it has 8,192, 8,192 and 0 slots. That node still stores and votes; the other
two parse 1.5 times their share. The server has no harmless way to force a refresh. By their sources, Jedis
8.0.2 needs two consecutive connection failures of one command and redis-py 4.3.4 five, so closing a
connection does nothing. `MOVED` would work, but a standalone client cannot be told from a cluster client
and would report it as an error; the manual promises that it is never sent.

## Packets for replies

A packet with reads and writes used to get two reply packets when it began with a read, because reads end
first. Replies below 16 KiB now wait for the other commands that arrived with them, so a request packet
causes at most one reply packet: at 27,000 writes/s on three nodes, `lumen bench --protocol resp` sent 6,665
packets and received 6,664. The gain of this change alone was not measured on the fleet.
