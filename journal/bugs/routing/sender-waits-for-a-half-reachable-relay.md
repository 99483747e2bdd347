# A sender waited until its deadline for a relay that received nothing

Status: fixed.

Seed 51 broke `AVAILABILITY`. Two homes of a client's relay set were off or isolated, and the third could send but not
receive. The key's own homes were healthy, but its read got `TIMEOUT`.

The third home stayed confirmed, so the attempt counted as able to succeed, and was only hedged. There was no home to
hedge to. Only an operation with no such attempt reached the rule that sends it to its homes after 40% of its timeout.
A stalled attempt with no hedge route now follows that rule too, under the same bypass permits.

What failed: applying it to a saturated relay as well made `SlowRelayTest.senderThatHasStoppedReadingReplacesItsSlowRelay`
fail 790 records. The dispatcher replaces such a relay as a whole, so the rule skips it.

Wrong guess: that the read was waiting for a third home because of two values.

There is no scripted test. Two scripts that dropped a relay's frames passed without the fix too, so only the seeds cover it.
