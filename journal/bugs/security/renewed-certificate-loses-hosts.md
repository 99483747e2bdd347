# A renewal without `--host` silently drops the hosts of a certificate

Status: open.

**Found by** an independent tester (a model). The command and the reload succeeded. `curl` then rejected the node's name, and no alert fired.

**Cause, by reading.** `credentials issue` does not read the old certificate. Nodes and the manual's Prometheus verify only `node.lumen.internal`.

**Test.** `lumen-tests/open-bugs/renewed-certificate-loses-hosts.py`, expected to fail.
