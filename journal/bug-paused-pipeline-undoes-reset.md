# A write late in a paused node's pipeline undoes a reset

**Open.** It is a remaining case of [the write in a paused node's socket](bug-paused-write-undoes-reset.md).

**Found by** an independent tester of the reset fixes (a model). A paused node is sent one RESP pipeline of 1,000 pairs of a write and a delete
of other keys, followed by the old meter's sequence 9001. After 6 s the key is reset through another node, and 1 to 3 are saved. When the node
resumes, 9001 is `SAVED`, every node returns it, and the new meter is blocked: 2 of 2 runs. With 0 or 300 pairs, the bug did not show.

**Cause**, from the tester's reading. `Restamper` guards only the writes that start within 2 s of the resume. Each delete waits for the commands
before it, so this pipeline of about 100 KB takes longer.

**Suggested remedy**, not tried. Keep the guard for each connection that existed at the resume, until it has read the bytes that were then pending.

**Test.** `history/paused-pipeline-undoes-reset` is expected to fail. Its mode is `race`, because a fast machine may finish the pipeline within 2 s.
