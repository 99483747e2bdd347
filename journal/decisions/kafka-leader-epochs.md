# The Kafka sink rereads a partition after every leader election

Status: current.

**Problem.** An unclean election reuses offsets. Release 0.3.0 avoided replays, because a replay could undo a reset. So it restarted a partition only if the
log lacked the epoch of a delivered record. That missed a lost epoch of only filtered records, and an offset without an epoch.

**Decision.** Records name their generation, so a replay changes nothing.

- A backlog belongs to one leader epoch. If a commit finds another, it keeps the previous offset, and the partition starts again from the committed one.
- A start truncates the offset's epoch history to the leader's log. The seeks with an epoch, their paused poll and the sets of delivered epochs are deleted.
- An offset without an epoch gets the current one, and the task requests a commit at once.
- A partition without a leader starts at its committed offset, and repeats that commit unchanged. A leader is then a change of the epoch. That fixes the commit of an expired offset.

**Checked in Kafka's sources** (`WorkerSinkTask` and the consumer of 4.3.1; `Partition` and `LeaderEpochFileCache` of several versions):

| Fact | Consequence |
|---|---|
| The latest offset comes with the partition's current leader epoch. | That request detects elections. |
| For an epoch below all that the log has, the leader returns that epoch with its first one's start. | Expiry does not look like a lost epoch. |
| Connect ignores an offset above its consumed one, and fills in omitted partitions without metadata. | The task returns an offset for every partition or none, at most the consumed one. |
| The consumer validates its position once for each leader, and only if the position has an epoch. | The sink does not rely on it. |

**Wrong guesses.**

- *The current epoch suffices for an operator's offset.* Kafka removes an epoch without records at the next election, so a clean one would have caused a read from the log's start. The previous epoch is stored too.
- *The history can go, and a commit can name the leader's epoch.* After two unclean elections the log lacks that epoch, and only an older entry bounds the replay.
  Also, a consumer can deliver records of the old log after the restart: it has prefetched them, or still reaches the deposed leader. So entries come from delivered records,
  and `LeaderLog.canContain` compares each poll with the end of the previous epoch.

**Cost.** Every election, also a clean one, replays up to one commit interval, or everything since an offset that waits for a replica set, and repeats those dead letters.
Records without a generation become invalid if their meter was swapped meanwhile. A start makes one more request for each partition that has had an election. An offset does not advance without a leader.

**Limits.** A broker that loses its unflushed tail and keeps its epoch is invisible to every consumer.

**Tests.** `SinkRebalanceTest` and `SinkIsolationTest` model the brokers. `KafkaSinkIT` restarts one real broker with an earlier copy of a log, which is an unclean election for a consumer. No test has a live deposed leader.
