# After two unclean leader elections, the sink skips records

**Open. Found by** a tester of [the truncation fix](bug-truncated-log-skips-records.md) (a model). Leader A has offsets 0 to 199. B, which has 0 to 99, becomes the leader and gets 100 to 149, which the sink reads.
When A leads again, the sink continues at 150, and never stores A's records 100 to 149.

**Cause,** by reading. Kafka's consumer validates its position in one round. A answers for B's epoch with the end of its own earlier one, 200, which is beyond the position.

**Fix to try.** Keep the offset at which the current epoch began, also in the metadata. Seek back to it if a record at or after that offset has a lower epoch, and after any rewind of the consumer,
because A's log may end between 100 and 150. That needs the epoch of each run's first record too. There was no time for an attempt.

**Test.** `SinkRebalanceTest.secondUncleanElectionSkipsRecords` is expected to fail.
