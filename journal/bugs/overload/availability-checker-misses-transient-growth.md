# The availability checker missed a record that grew only at its attempt

Status: fixed.

**Found by** seed 10513, the one failure of 2,000 new seeds.

**Symptom.** A write ended as `TIMEOUT`, although two full homes were healthy. The third was paused.

**Cause.** The checker's rule is that a full home need not take a record that grows. It tested that at the call and at the answer. Here an earlier write made the stored value
smaller a millisecond after the call, both homes rightly refused the record, and later writes made the value larger again. The product then waits for the paused home, because only
its answer can tell `OVERLOADED` from `TIMEOUT`.

**Fix of the test.** A home is also excused if it received that same version during the request, and it would have grown the table then. No limit, seed or workload changed.

The seed then fails later, on [a real bug](late-write-waits-behind-a-refused-value.md).
