package io.lumen.kafka;

/**
 * The log of one leader of a topic partition.
 *
 * @param previousEpochEnd the end of the last epoch before {@code leaderEpoch}
 */
record LeaderLog(int leaderEpoch, TopicCatalog.EpochEnd previousEpochEnd) {
  /**
   * Returns an epoch that has records, and whose log contains every offset below {@code offset}.
   */
  int getEpochBefore(long offset) {
    return offset > previousEpochEnd.endOffset() ? leaderEpoch : previousEpochEnd.epoch();
  }

  /**
   * Returns whether a record may belong to this log. A consumer delivers other records if it had
   * prefetched them before the election, or if it still fetches from the deposed leader.
   */
  boolean canContain(long offset, int recordEpoch) {
    return recordEpoch == EpochHistory.UNKNOWN_EPOCH
        || recordEpoch >= leaderEpoch
        || (recordEpoch <= previousEpochEnd.epoch() && offset < previousEpochEnd.endOffset());
  }
}
