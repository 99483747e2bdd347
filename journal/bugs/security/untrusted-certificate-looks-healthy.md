# A rolling restart onto an untrusted certificate passed every check

Status: fixed.

**Found by** an independent tester of the operator's tools (a model). Each restarted node voted over its outbound connections, and the third restart stopped the cluster.

**Cause.** Only a reload ran the handshake of a node's certificate against its own `ca.crt`; a start did not.

**Fix.** A start runs the same handshake, and the node exits with the file's name if it fails. An expired certificate still starts, as
`CERTIFICATE_EXPIRED`, which makes the node not ready and now also blocks `check-stop`.

**Cost and limits.** One handshake in memory at each start. A node whose clock is before the certificate's start of validity does not start.
A node that gets another authority's `ca.crt` too passes this check; it then reaches no peer over TCP.

**Test.** `CredentialsWriterTest.nodeRefusesToStartWithACertificateOfAnotherAuthority` failed without the fix.
The script and its control passed 3 of 3 runs.
