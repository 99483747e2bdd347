# Reloading credentials

Status: current. [named-tokens](named-tokens.md) and [audit-log](audit-log.md) extend it.

## The problem

Nodes read their credentials only at start. Revoking a token took a rolling restart, and with an expired
certificate that restart stalled: the first node could not connect to the others. Nothing reported either state.

## Decisions

| Question | Options | Choice |
|---|---|---|
| When to reload | Watching the files needs no operator, but can read a new certificate beside the old key. | SIGHUP. The JVM installs no handler for an ignored signal, so under `nohup` the node first restores the default action. |
| Checking a new certificate | Comparing key, issuer, name and dates by hand repeats what TLS does. | One handshake in memory, between the new server and client contexts. A start does not check, so that a node with an expired certificate can report it. |
| An invalid file | All or nothing would let an expired certificate block an urgent revocation. | Secrets and certificates are replaced separately. |
| Open connections | Checking the token for each frame costs the hot path. | Close the connections of removed secrets. HTTP checks each request anyway. |
| Reporting a revoked client | It cannot report its own failures, because no node accepts it. | The rejecting node reports the problem and the address. |

All three tests of `CredentialsReloadIT` fail on commit 8fcc7be, at their first SIGHUP.
