# Without the shared admin token, an empty node waits 30 s and starts cold

Status: open.

**Found by** an independent tester (a model). With only named admin tokens, a node with `--warm-up 5s` listened after 35 s, without a warm-up.

**Cause, by reading.** `ScratchCluster.startNodes` connects with the best role file of the node's directory, and `tryInitialize` takes the refusal for nodes that have not met.

**Test.** `lumen-tests/open-bugs/warm-up-needs-shared-admin-token.py`, expected to fail.
