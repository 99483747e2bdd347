# Without the shared admin token, an empty node waited 30 s and started cold

Status: fixed.

**Found by** an independent tester (a model). With only named admin tokens, a node with `--warm-up 5s` listened after 35 s, without a warm-up.

**Cause.** The scratch cluster used the node's credentials directory, and its clients took the best role file there. `tryInitialize` took the refusal of that role for nodes that had not met.

**Fix.** The scratch cluster has its own directory in `warm-up.tmp`, with a new cluster secret and admin token, and symbolic links to the node's certificates and key. So it depends on no token of the operator.

**Test.** `WarmUpIT.warmsUpWithoutAnySharedToken`, which fails without the fix. With the tester's script, the node now listens after 6 s.
