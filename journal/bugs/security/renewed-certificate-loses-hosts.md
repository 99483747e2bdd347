# A renewal without `--host` silently drops the hosts of a certificate

Status: fixed.

**Found by** an independent tester (a model). The command and the reload succeeded. `curl` then rejected the node's name, and no alert fired.

**Cause.** `credentials issue` does not read the old certificate. Nodes and the manual's Prometheus verify only `node.lumen.internal`.

**Fix.** Without `--host`, it keeps the names of the source directory's certificate.

**Test.** `CredentialsWriterTest.renewalWithoutHostsKeepsThoseOfTheSource`. The script that showed it passes.
