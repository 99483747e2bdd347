# One sender's congested path evicts a healthy home that also stores large values

Status: fixed.

**Found by** an independent tester (a model), on processes. 0.4.0 has it too.

**Symptom.** A table had 2,000 values of 32 KB, and 20,000 small readings a second came through one node, whose path to a home was congested. That home became `SLOW_NETWORK`, and was evicted.

**Cause.** `InboundProbe` converted copies to bytes with the mean size of the stored records. It demanded 430 Mbit/s of a link whose copies need 10, so no probe passed.

**Fix.** It uses the mean size of the copies that the home received in the latest window. A window without any copy still uses the stored mean.

**Test.** `FalseVerdictTest.congestedPathMakesNoNodeSlowThatStoresLargeValues` fails without the fix.
