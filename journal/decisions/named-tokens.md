# Named tokens

Status: current.

**Problem.** All applications shared three tokens. No log could name a caller, and revoking one application's token
meant changing every other's.

**Decision.** One optional file, `named.tokens`, with a line for each token. The handshake is unchanged: the token that fits
the proof decides the principal, as it decided the role. So a client of 0.3.0 can use a named token, and a node of 0.3.0 ignores the file.

| Option | Why not |
|---|---|
| Names in the lines of `ROLE.token` | 0.3.0 refuses a line with white space. With the name in a comment, it would accept an expired token forever. |
| A file for each token | Copying a directory does not delete a file, so a revocation would not reach the nodes. |
| The name in the handshake | It saves one HMAC for each token, but changes the first frames, before versions are known. The cluster secret is tried first, so only clients pay, on the handshake thread. |
| Hashes instead of tokens on the nodes | The handshake is an HMAC under the token itself. |
| Tokens in the ring | No copying, but a revocation would need a quorum, and clients fetch the ring. |

RESP and HTTP find a token by its SHA-256 digest, so a request costs the same with any number of tokens.

A node remembers the last 256 tokens that reloads have removed. The audit log can then say whose revoked token is still in
use, and `TOKEN_REJECTED` can tell it from a typo. After a restart such a token is unknown; its client then raises the problem by retrying for a minute.

Expiry is checked at each authentication, and once a second for open connections.
