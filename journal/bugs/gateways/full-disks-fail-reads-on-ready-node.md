# With two full disks, scans fail through the only ready node

Status: open.

**Found by** an independent tester (a model). After writes of new keys had timed out, scans and the feed failed at the same page through the node with space, and completed through the full ones.

**Cause, by reading.** A read that includes that node needs a write-back, which both others refuse. Its gateway includes its own replica in every retry.

**Test.** `lumen-tests/open-bugs/full-disks-fail-reads-on-ready-node.py`, expected to fail.
