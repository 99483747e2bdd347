# A very long maxBlock threw under load

Status: fixed.

**Found by** an independent client tester (a model). With `Long.MAX_VALUE` ms, the first write at the backpressure limit threw
`ArithmeticException`.

**Cause.** `Duration.toNanos` overflows.

**Fix.** The conversion saturates. A timeout or linger above 100 years is refused by `ClientOptions`.

**Test.** `BackpressureTest.waitsWithAMaxBlockBeyondTheRangeOfNanoseconds`. It failed on 0beeb8a, and passes now. The tester's
script and its control each exited 0 in 3 of 3 runs.
