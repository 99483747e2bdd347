package io.lumen.repair;

import io.lumen.protocol.Positions;
import io.lumen.storage.RecordStore;
import org.jspecify.annotations.Nullable;

/**
 * The comparison of one interval's children with a source's, over one or more attempts.
 *
 * <p>A child is equal once the source's digest has matched a local one from the time of the request
 * or of the reply. Versions only rise, so this node then holds all that the source held.
 */
final class Comparison {
  /** Scanning this many records costs about as much as comparing one stored digest again. */
  private static final int RECORDS_PER_ATTEMPT = 8;

  private static final int MAX_ATTEMPTS = 16;

  /** Writes in flight rarely make all children differ this often in a row. */
  private static final int MAX_UNMATCHED_ATTEMPTS = 4;

  final Interval interval;

  /** A bit for each child that has differed in every attempt. */
  private int differingChildren = (1 << Positions.FANOUT) - 1;

  private int attemptCount;
  private long @Nullable [] requestDigests;

  Comparison(Interval interval) {
    this.interval = interval;
  }

  /** Call it when the request is sent. Returns about how many records the attempt scans. */
  long startAttempt(RecordStore store) {
    attemptCount++;
    if (interval.isWithinPartition()) {
      return store.estimateChildDigestReads(interval.from(), interval.to());
    }
    requestDigests = store.getChildDigests(interval.from(), interval.to());
    return 0;
  }

  void finishAttempt(RecordStore store, long[] sourceDigests) {
    long[] replyDigests = store.getChildDigests(interval.from(), interval.to());
    for (int child = 0; child < Positions.FANOUT; child++) {
      if (sourceDigests[child] == replyDigests[child]
          || (requestDigests != null && sourceDigests[child] == requestDigests[child])) {
        differingChildren &= ~(1 << child);
      }
    }
  }

  /**
   * Returns whether another attempt is likely to save more than it costs. A busy partition often
   * differs by writes in flight, and only its own digest is stored: descending would scan it.
   */
  boolean isWorthRepeating(RecordStore store) {
    return differingChildren != 0
        && interval.hasPartitionsAsChildren()
        && attemptCount < (areAllDiffering() ? MAX_UNMATCHED_ATTEMPTS : MAX_ATTEMPTS)
        && (long) attemptCount * RECORDS_PER_ATTEMPT * Positions.FANOUT
            < store.countRecords(interval.from(), interval.to());
  }

  boolean isDiffering(int childIndex) {
    return (differingChildren & 1 << childIndex) != 0;
  }

  boolean areAllDiffering() {
    return Integer.bitCount(differingChildren) == Positions.FANOUT;
  }
}
