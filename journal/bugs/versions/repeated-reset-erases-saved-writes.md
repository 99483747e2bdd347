# A late copy of a reset erased the new meter's readings

Status: superseded by [versions](../../decisions/versions.md).

**Found by** an independent history tester (a model). A reset waited in a paused node's socket, and was repeated through another node.
When the first node resumed, it reset the key again, and erased sequences 1 to 5.

**Cause.** The request named only the key. It read the generation when it ran, and added 1.

**Fix.** Over RESP and HTTP, a reset names a `KeyVersion`, which `METER.VERSION` and the header `Lumen-Version` return. It changes
nothing if the key has another.

| Rejected | Why |
|---|---|
| Naming the sequence | The new meter can reach the same one, and a deleted key shows none. |
| Naming the generation | A reset that timed out and runs late would still erase what was saved in that generation meanwhile. |
| Dropping requests after a pause | It misses those that a proxy delays or a library resends. |

**Cost.** A break for RESP and HTTP programs, and one more read. A repeat that comes after the new meter has reached the old sequence
gets an error instead of `OK`.

**Test.** `LifeCycleTest.repeatedResetChangesNothingEvenAtTheSequenceThatItNames`, which fails without the comparison, and `LifeCycleIT`.
A copy of the tester's script sends the version `0:9000`, with the same verdict. It passed 3 of 3 runs over RESP, over HTTP and as the control.
