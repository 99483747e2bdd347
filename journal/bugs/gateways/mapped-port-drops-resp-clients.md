# The port of the slot maps serves fewer RESP clients than the RESP port

Status: open. It is also the entry of `upgrade-fails-lettuce-writes`.

**Found by** an independent tester (a model), in the [fix of multiplied counts](cluster-clients-multiply-counts.md). Release 0.4.0 has neither.

- An inline command got an HTTP error there. **That is fixed:** a whole first line without an HTTP version is RESP (`ProtocolDetectorTest`).
- On a node without credentials, connections that send nothing are closed after 30 s, or at once beyond about 150. A connection is anonymous until its first byte. Jedis and Lettuce send a handshake at once, and are not affected.
- When the feature level rises, every node's port changes in the map. Lettuce closes its connections, and fails the commands in flight: 21 of 32 threads with TLS, and none in one run without. Nothing acknowledged is lost. The upgrade steps say to retry.

The fix was kept, because the bug that it ended gave wrong answers with no fault.

**Test.** `open-bugs/mapped-port-drops-resp-clients.py` shows a silent connection. Lettuce has none.
