# Ring changes without a master

Status: current.

Problem: gossip cannot make two concurrent changes agree, and the data path must never wait.

- **The Paxos value is the whole ring** (about 40 KB at 1,000 nodes), not a change description. A
  description would be smaller, but every node would have to derive the same ring from it, in every
  later version of the token allocator.
- **Ballots are plain counters.** An acceptor promises each ballot once, so two proposers cannot both
  get a majority for one ballot. That needs no proposer ID, and stays true when a proposer restarts
  and reuses a number, which an ID in the ballot would not have covered.
- **Who proposes.** Letting a joining node propose needs no election, but evictions and final epochs
  need a member anyway, and 100 joiners would duel. The first three live members plan, 2 s apart, and
  one change takes all nodes that are waiting.
- **A candidate must answer a handshake.** The first rule was "another gossip entry at the same address
  replaces the member". After two erasures in a row, the dead middle disk could then replace the live
  one. The proposer now requires an open connection on which the candidate's disk ID answered.
- **Copy reports travel by gossip**, as the exact joint epoch. They are facts that never become false,
  so any proposer can use them, however late.
- **The cluster ID is a hash of the first members' disk IDs**, so two concurrent `init` commands
  create the same ring instead of splitting the nodes between two clusters.
- **Recovery** uses Paxos while a majority of acceptors is left. Otherwise it forces an epoch that is
  higher by a random 1,000 to 1,000,000, which outranks whatever the lost acceptors may have chosen. The
  step was a constant at first, which let two operators force different rings with the same epoch. Lost disks keep their records
  when they take a new ID, so that the recovery can merge them.
