# A node refuses to start with a stored seal

Status: current.

**Problem.** Seals were the Paxos state of a reset of release 0.3.0. Release 0.4.0 starts none, and kept 784 lines only to end them. Level 4 does not prove that they have ended, and a node that forgot one could acknowledge a write that the pending reset then erases.

**Decision.** That code is deleted, with the fetches that only 0.3.0 sent. `RESET`, `SEAL`, `FETCH_RECORDS` and `FETCH_KEYED_RECORDS` keep their ordinals, and are refused. A node with non-empty `seals` metadata does not start, and names 0.4.0 as the remedy; `export --directory` still works (`StoredSealIT`).

**A sealed 0.4.0 node beside upgraded ones** is safe, by reasoning. An upgraded node has no seal, so it has promised nothing, and acts as a home that misses every `SEAL`. Its coordinator still takes `UNDECIDED` for no vote.
It discards a whole read reply that has an abstention, where 0.4.0 discarded one key (`SealedPeerTest`).

Two homes of 0.4.0 end a seal within 3 s. If both other homes were upgraded while the sealed one was down, its seal stays, and it is no source for a copy of that key. Start one of them with 0.4.0 again, which level 4 allows, or give the sealed node an empty directory.
