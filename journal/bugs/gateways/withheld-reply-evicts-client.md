# A reply that the node deferred got its client disconnected

Status: fixed.

**Found by** an independent gateway tester (a model). While uploads waited for the input quota, a client sent a read and a write of a paused
replica set in one packet. The node closed its connection after 2 s, as a slow reader's.

**Cause.** The read's reply waits for the write's, to share its packet. The slow reader's timer ran for all unsent bytes, deferred ones too.

**Fix.** The timer runs only for flushed bytes. Both evictions, for input and for reply memory, use it. HTTP defers nothing. There is no cost.

**Test.** `IsolationTest.aReplyThatTheNodeDefersEvictsNoClient` fails without the fix. The tester's script passed 3 of 3 runs, as did its control.
