# Damage to the last durable commits passed for a torn tail

Status: fixed.

**Found by** an independent disk tester (a model). With the last commits of a home damaged and no witness up, the home kept its
disk ID: reads were stale, and with a second lost disk 361 of 500 writes were lost.

**Cause.** Recovery took everything after the last valid commit for a torn tail, although only one commit is ever in flight.

**Fix.** A valid header beyond that commit proves that its predecessor was durable, and `clean-stop` now holds the last durable
commit number. Either gives a new disk ID. The proving headers are zeroed once the new identity is durable; recording them as
known damage would have hidden later damage at the same positions. An empty `clean-stop`, of 0.2.0 or of a full disk, proves
nothing: a torn tail of an earlier crash can outlast a run that commits nothing.

**Test.** `DamagedDirectoryTest.laterHeaderProvesThatADamagedCommitWasDurable` and `cleanStopProvesThatTheLastCommitWasDurable`.
They failed on 0beeb8a, and pass now. On three processes, a changed byte in the last commit after SIGTERM, and in the last two
after SIGKILL, went unnoticed by 0.2.0's recovery in 2 of 2 runs, and was reported by the new build in 3 of 3; the control passed
3 of 3.

**Remains.** After a crash, damage that leaves no later valid header looks exactly like a torn write. Only a second write for each
commit could tell them apart; a witness detects it.
