package io.lumen.repair;

import io.lumen.protocol.Positions;
import io.lumen.storage.RecordStore;
import java.util.ArrayList;
import java.util.List;

/**
 * The comparison of one interval's children with a source's, over one or more attempts.
 *
 * <p>A child is equal once any of the source's digests has matched any local one. Versions only
 * rise, so this node then holds all that the source held. A node that gets the same writes a few
 * attempts later than the other therefore matches too.
 */
final class Comparison {
  /** Stands for a digest that the source has not computed. */
  static final long OMITTED_DIGEST = -1;

  /** Scanning this many records costs about as much as comparing one stored digest again. */
  private static final int RECORDS_PER_ATTEMPT = 8;

  private static final int MAX_ATTEMPTS = 16;

  /** If all children differ this often in a row, comparing their own children is cheaper. */
  private static final int MAX_UNMATCHED_ATTEMPTS = 4;

  final Interval interval;

  private final List<long[]> localSamples = new ArrayList<>();
  private final List<long[]> sourceSamples = new ArrayList<>();

  /** A bit for each child that has not matched. */
  private int differingChildren = (1 << Positions.FANOUT) - 1;

  /** Whether the latest attempt has shown a write to a differing child, or was the first. */
  private boolean isChanging;

  Comparison(Interval interval) {
    this.interval = interval;
  }

  /** Call it when the request is sent. Returns about how many records the attempt scans. */
  long startAttempt(RecordStore store) {
    isChanging = false;
    long readCount = store.countCoveringDigestReads(interval.from(), interval.to());
    addSample(readLocalDigests(store), localSamples, sourceSamples);
    return readCount;
  }

  void finishAttempt(RecordStore store, long[] sourceDigests) {
    addSample(readLocalDigests(store), localSamples, sourceSamples);
    addSample(sourceDigests, sourceSamples, localSamples);
  }

  private long[] readLocalDigests(RecordStore store) {
    return store.getCoveringDigests(interval.from(), interval.to());
  }

  private void addSample(long[] digests, List<long[]> ownSamples, List<long[]> otherSamples) {
    for (int child = 0; child < Positions.FANOUT; child++) {
      if (!isDiffering(child)) {
        continue;
      }
      if (digests[child] != OMITTED_DIGEST && hasDigest(otherSamples, child, digests[child])) {
        differingChildren &= ~(1 << child);
      } else {
        isChanging |= ownSamples.isEmpty() || ownSamples.getLast()[child] != digests[child];
      }
    }
    if (ownSamples.size() == 2 * MAX_ATTEMPTS) {
      ownSamples.removeFirst(); // Failed attempts add samples too.
    }
    ownSamples.add(digests);
  }

  private static boolean hasDigest(List<long[]> samples, int childIndex, long digest) {
    for (long[] sample : samples) {
      if (sample[childIndex] == digest) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether another attempt is likely to save more than it costs. A busy interval often
   * differs by writes in flight, and a fetch would scan all its recent changes.
   */
  boolean isWorthRepeating(RecordStore store, int leafRecordCount) {
    if (differingChildren == 0
        || !isChanging
        || !(interval.isWithinPartition() || interval.hasPartitionsAsChildren())) {
      return false;
    }
    int attemptCount = sourceSamples.size();
    long childRecordCount = store.countRecords(interval.from(), interval.to()) / Positions.FANOUT;
    boolean isLastLevel = childRecordCount <= leafRecordCount;
    return attemptCount
            < (areAllDiffering() && !isLastLevel ? MAX_UNMATCHED_ATTEMPTS : MAX_ATTEMPTS)
        && (long) attemptCount * RECORDS_PER_ATTEMPT < childRecordCount;
  }

  boolean isDiffering(int childIndex) {
    return (differingChildren & 1 << childIndex) != 0;
  }

  boolean areAllDiffering() {
    return Integer.bitCount(differingChildren) == Positions.FANOUT;
  }
}
