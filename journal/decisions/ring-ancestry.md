# Rings that do not descend from each other

Status: current.

## Problem

`recover` forces an epoch when Paxos has no quorum, and the highest epoch won. A forced ring that one machine
had stored before a power cut could so replace the ring of a later recovery. On 8fcc7be,
`AbandonedForcedRingTest` ends with acknowledged keys on no node. A client could also fetch a ring that no
node had stored: in both cases of `ForgottenRingTest` it fails there, with 22 of 40 writes `UNAVAILABLE`
in the one that reaches its writes.

## Decision

A ring lists its forced epochs, each with its parent. Paxos gives an epoch one successor, so that list decides
ancestry exactly; `RingChangesTest` compares it with random trees. Options marked "reasoned" were not built.

| Question | Option | Verdict |
|---|---|---|
| Requests across branches | The ancestry in the handshake (reasoned) | Connections outlive ring changes. |
| | **A forced epoch changes every partition** | The existing fence then rejects both directions, unless the branches share an epoch. The random step rose from 1 to 33 million, so after 1,000 epochs that has a probability of 6 in 100,000. |
| The node on the other branch | It takes a new disk ID and joins (reasoned) | It would delete records that may be the last copy. |
| | It exits (reasoned) | In a symmetric split, every node would. |
| | **It reports `ABANDONED_RING`** while most of 16 sampled live nodes conflict | Reversible, and bounded at any cluster size. It gives its ring to no client or new node. |
| A surviving member with another ring | **Every live member confirms the parent ring before one is forced** | Otherwise the only source of a partition could refuse the recovery. |
| A client on a lost ring | Acceptors finish choosing the epoch (reasoned) | Does not cover a forced ring. |
| | **A node gives out its ring once it is durable** | Not enough: that one node can die. It waits 100 ms at most, so that a slow disk does not hold a client. An unverified disk cannot commit, and answers at once. |
| | **The client takes any ring after 3 s without confirmation of its own** | As safe as a new client, because replicas fence. Covers the remaining cases. |

Wrong guess: that a receiver should pass the check before a change only with the proposer's epoch.
`ClientExecutionsTest` needs a joiner that lags, so the check refuses only across a forced epoch.

## Limits

A new node that fetches the abandoned ring before its holder has noticed the conflict needs a restart. A
machine that holds a Paxos epoch which the forcing node never learned used to rejoin, and now needs an empty
directory too.

`RepeatedRecoveryScenario` is in every thirteenth seed: 45 abandoned rings returned in seeds 1 to 600.

## Another cluster at the same addresses

The client's directory now omits the cluster ID from its handshake, and compares the node's itself. One foreign
node may only have inherited an address, so the same 3 s apply before `ClusterChangedException`. Following the
new cluster would hide from a Kafka sink that it has to replay.
