# Access control

Status: current. [named-tokens](named-tokens.md) and [audit-log](audit-log.md) extend it.

The problem: no stranger may read, write, join or refute a verdict; 300 nodes change their addresses;
stock clients verify host names; the simulator must not notice; and no wall clock may matter.

## Connections

| Option | Verdict |
|---|---|
| Mutual TLS for peers | Not built. `--plaintext` needs a second mechanism anyway, and so do tokens. |
| Send the token in HELLO | Not built. In plaintext it would leak the cluster secret to whoever takes over a dead node's address. |
| Challenge and response below `Connection` | Chosen. One mechanism for tokens and the secret, with or without TLS, for two more round trips on long-lived connections. |

The proof is not bound to the TLS session: only a holder of a node key could relay it, and that holder
has the secret too. In plaintext a relay or a takeover is possible, which the manual says.

All nodes share one certificate with the fixed name `node.lumen.internal`. Per-node keys would isolate
nothing while every node holds the secret, and would tie certificates to addresses. Certificates are
valid from 1970, so a clock that jumps back rejects none.

## Datagram replay

A replayed heartbeat would keep a dead node ALIVE, so a signature alone is not enough.

| Option | Verdict |
|---|---|
| Signed timestamp | Needs wall clocks. |
| Counter window per sender | A restarted receiver, or one that never heard the sender, accepts a whole recording. |
| Also sign the destination address | Seeds and advertised hosts can spell one address differently, and restarts remain open. |
| Name the receiver's session, and return a datagram that names another | Chosen. Returning the payload spares the sender a buffer. |

It costs 48 bytes, and three datagrams instead of one at first contact. A link that is one-way from the
first contact on carries nothing. Someone on the path can make a live sender repeat one of its last
1,024 datagrams once, which is a duplication that gossip tolerates.

## TLS engine

`lumen-experiments/scripts/tls_cost` at 2799ed6; the next section has the method and the other rows. The
machine was shared and heavily oversubscribed. Server CPU-seconds in 10 s, three runs:

| Engine | Default profile, 50,000 writes/s | Small profile, 5,000 writes/s | Resident MiB, small |
|---|---|---|---|
| None | 11.8, 12.0, 13.2 | 4.8, 5.6, 6.7 | 105 |
| BoringSSL | 13.8, 14.2, 15.0 | 6.0, 7.6, 8.5 | 136 |
| JDK | 19.2, 22.4, 23.7 | 9.7, 10.8, 11.5 | 135 |

BoringSSL won, at +18% against +87%. In one JDK run 69,351 requests failed; no other run had an error.
The JDK's figure probably includes compilation that a 15 s warm-up had not finished on so busy a machine;
that was not isolated. BoringSSL saved no memory, although that was the guess.

## What TLS costs

CPU-seconds in 10 s of the same checked load, in three alternating runs. Nodes use BoringSSL.

| Mode | 3 nodes at 50,000 writes/s | Their client | 3 small-profile nodes at 5,000 writes/s | Resident MiB of a small node |
|---|---|---|---|---|
| No credentials | 11.8, 12.0, 13.2 | 3.2, 3.3, 4.0 | 4.8, 5.6, 6.7 | 105 |
| `--plaintext` | 11.4, 13.4, 13.9 | 2.7, 3.4, 3.8 | 5.5, 5.6, 5.9 | 106 |
| TLS | 13.8, 14.2, 15.0 | 3.4, 3.8, 4.0 | 6.0, 7.6, 8.5 | 136 |

By the medians, TLS adds 18% to the servers' CPU, and 37% with the small profile. Measured at commit
2799ed6 with `lumen-experiments/scripts/tls_cost DIRECTORY 7400 default 50000` and `... small 5000`:
200-byte values, batches of up to 256, reads at 4/27 of the writes, 4 to 7 ms per fsync, over loopback.
The machine, a 32-core AMD EPYC VM, was shared and heavily oversubscribed (load average 95 to 210, 2 to
4 cores of steal), so compare the rows with each other only.

## Mistakes found in use

- A write with a read token was reported as UNAVAILABLE, because the router took every refusal for a
  sick node. The client now throws the node's reason.
- `bench` scraped `/metrics` without a token, got nothing, and reported an fsync time of 0 and a complete
  third replica. It now uses the cluster's credentials.
