# One congested path evicted a healthy node as `SLOW_DISK`

Status: fixed.

**Found by** an independent tester (a model). Every disk had an fsync of 60 ms. With one path limited to 1 Mbit/s, its receiver was evicted for 30 minutes.

**Cause.** A mean commit age or event-loop lag of 10 ms counted as the cause of any deficit, and then no probe of the link ran. A verdict also never ended while any deficit lasted.

**Fix.** [A cause must be measured](../../decisions/measured-verdicts.md): the resource must have made writes late for a quarter as long as copies were missed, in two thirds of the windows.
The link is always probed. Each evaluation without a cause ends the state.

**The same mistake elsewhere.** The new random phase found that a pause discarded the probes that had just passed, so that a pausing node behind a congested path was `SLOW_NETWORK`.
The tester had seen one such verdict on saturated CPUs. The probe now also lasts twice as long, with twice the tolerance.

**Tests.** The four `congestedPath…` tests of `FalseVerdictTest` fail without the fix. The tester's script exited with 0 at 60 ms (twice), 40 ms and 200 ms.
