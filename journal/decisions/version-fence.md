# Protocol 4 keeps release 0.2.0 out

Status: current, and extended by [require-level-4](require-level-4.md).

## Problem

Nodes and clients of 0.2.0 reset keys without a seal, end recoveries without a mark, and ignore logged drops. A ring of level 3 refuses them,
but a ring of level 2 and a node without a ring did not. Release 0.3.0 has the same protocol version, and must still connect.

## Options

| Option | Result |
|---|---|
| Require a supported level of 3 | A 0.3.0 node with a ring of level 2 would bridge the two. |
| Always require level 4 without a ring of level 3 | A new node could not fetch its ring from a 0.3.0 seed. |
| Refuse the handshake with a text | Gossip has no such reply, so an old node would wait without a message. |
| **Support protocols 3 and 4, and offer 3 only if either ring has level 3** | Chosen. Every release from 0.2.0 on already reports a range that does not overlap, and names the side to upgrade. |

A datagram has no ring level. Gossip of protocol 3 is therefore accepted if its sender supports level 3; the handshake does the rest.

All peers now have the features of level 3, so none of them depends on the ring's level. In return, a directory below level 3 records
level 4 at its first start, and cannot go back.

`scripts/test-upgrade` runs this against the real releases.
