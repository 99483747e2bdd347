# A node with an incomplete table asks its seeds over TCP

Status: current.

## Problem

A node sends all datagrams from its peer port, so connection tracking sees one endless flow for each destination.

- A load-balanced seed keeps its first backend. If that is the sender, the node meets nobody, and `init` fails.
- A NAT keeps the internal address of a node's earlier run, because the peers never stop sending. The restarted node
  receives nothing, so it cannot refute its `DOWN` record, and has no address to tunnel to.

## Options

| Option | Result |
|---|---|
| Ask the seeds from changing UDP ports | Not built. It solves only the first case, and needs more firewall rules. |
| Send to a datagram's source address | Not built. It solves only the second case, and only for peers that the node has sent to. |
| Open the tunnel for a while after a tunneled datagram | Not built. It adds a lease, and needs the peer's link, which may have an old address. |
| A `GOSSIP` request on a new connection, with the records in its reply | Chosen. It has no state, and needs no feature level: a seed of release 0.3.0 answers by UDP, which suffices for the first case. |

The condition is "no ring, or a member without an address". "No peer met" was the first guess, but a load balancer can also
pair four nodes into two groups. Asking always would cost TLS handshakes forever, because a seed's name never equals a live
node's address. The exchange's bytes are not counted as received, or they would hide `NO_GOSSIP`.

## Results

Three processes with credentials, one behind an nftables NAT in network namespaces, one run each:

| Build | After a restart with a new internal address |
|---|---|
| 0.3.0 | Still `DOWN` after 85 s |
| This change | It votes 2.1 s after it listens. `status --check` passes 14 s after the process starts. |

The node then reports `UDP_BLOCKED` and gossips in the tunnel. That report takes 8 to 14 s, during which the node sees its peers
as `BUSY`. It lasts until the NAT's entries are deleted, because the peers' datagrams keep refreshing them.

A node of this build joined a running 0.3.0 cluster through a load-balanced seed in 4 s. A 0.3.0 seed without a ring is refused,
because its handshake looks like that of 0.2.0. So a new cluster of mixed releases still depends on UDP to meet.
