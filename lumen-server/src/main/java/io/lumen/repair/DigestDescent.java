package io.lumen.repair;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Positions;
import io.lumen.storage.BackgroundBudget;
import io.lumen.storage.RecordStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Descends the hash tree where digests differ, and passes the leaves to a {@link Fetcher}. Each
 * comparison is later than its parent's, so writes that were only in flight vanish on the way down.
 */
final class DigestDescent {
  /** Below this many local records, listing them costs less than comparing further digests. */
  private static final int LEAF_RECORDS = 12;

  /** The same, in an interval all of whose children differ. */
  private static final int DENSE_LEAF_RECORDS = 512;

  /** The bounds of one interval in a request, and its digests in the reply. */
  private static final int COMPARISON_BYTES = (2 + Positions.FANOUT) * Long.BYTES;

  final ArrayDeque<Comparison> comparisons = new ArrayDeque<>();

  private final RecordStore store;
  private final Fetcher fetcher;

  DigestDescent(RecordStore store, Fetcher fetcher) {
    this.store = store;
    this.fetcher = fetcher;
  }

  void addInterval(Interval interval) {
    comparisons.add(new Comparison(interval));
  }

  /** Passes the next intervals to the fetcher, if they have become leaves since they were added. */
  void skipLeaves() {
    while (!comparisons.isEmpty()
        && comparisons.getLast().interval.isWithinPartition()
        && countRecords(comparisons.getLast().interval) <= fetcher.getLeafRecordCount()) {
      fetcher.queuedIntervals.add(comparisons.removeLast().interval);
    }
  }

  private long countRecords(Interval interval) {
    return store.countRecords(interval.from(), interval.to());
  }

  Exchange createExchange(int maxBytes) {
    return new DigestExchange(maxBytes);
  }

  private final class DigestExchange implements Exchange {
    private final List<Comparison> attempts = new ArrayList<>();
    private final int maxBytes;

    DigestExchange(int maxBytes) {
      this.maxBytes = maxBytes;
    }

    @Override
    public FrameType getType() {
      return FrameType.GET_DIGESTS;
    }

    /** Takes the deepest intervals first, which bounds the queue. */
    @Override
    public long buildRequest(ByteSink request) {
      long scannedCount = 0;
      while (!comparisons.isEmpty()
          && attempts.size() < RepairSource.MAX_INTERVALS
          && scannedCount * BackgroundBudget.SCAN_COST_BYTES
                  + (long) attempts.size() * COMPARISON_BYTES
              < maxBytes) {
        Comparison comparison = comparisons.removeLast();
        attempts.add(comparison);
        request.putLong(comparison.interval.from()).putLong(comparison.interval.to());
        scannedCount += comparison.startAttempt(store);
      }
      request.putBoolean(true); // Requests covering digests.
      return scannedCount;
    }

    @Override
    public List<Interval> getIntervals() {
      return attempts.stream().map(comparison -> comparison.interval).toList();
    }

    @Override
    public void applyReply(ByteSource reply, Consumer<Boolean> completion) {
      boolean mayRepeat = !store.getLiveTraffic().isIdle() && !fetcher.receiver.isRestoring();
      for (Comparison comparison : attempts) {
        long[] sourceDigests = new long[Positions.FANOUT];
        Arrays.setAll(sourceDigests, _ -> reply.getLong());
        comparison.finishAttempt(store, sourceDigests);
        if (mayRepeat && comparison.isWorthRepeating(store, fetcher.getLeafRecordCount())) {
          comparisons.add(comparison);
        } else {
          queueDifferingChildren(comparison);
        }
      }
      completion.accept(true);
    }

    private void queueDifferingChildren(Comparison parent) {
      ArrayDeque<Interval> leaves = fetcher.queuedIntervals;
      for (int childIndex = 0; childIndex < Positions.FANOUT; childIndex++) {
        Interval child =
            Interval.getChild(parent.interval.from(), parent.interval.to(), childIndex);
        // An omitted digest differs even for an empty child, which a request must not name.
        if (!parent.isDiffering(childIndex) || child.countPositions() == 0) {
          continue;
        }
        if (!isLeaf(parent, child)) {
          addInterval(child);
        } else if (child.from() > parent.interval.from()
            && !leaves.isEmpty()
            && leaves.getLast().to() == child.from()) {
          leaves.add(new Interval(leaves.removeLast().from(), child.to()));
        } else {
          leaves.add(child);
        }
      }
    }

    private boolean isLeaf(Comparison parent, Interval child) {
      int leafRecords =
          Math.max(
              parent.areAllDiffering() ? DENSE_LEAF_RECORDS : LEAF_RECORDS,
              child.isWithinPartition() ? fetcher.getLeafRecordCount() : 0);
      return child.countPositions() <= Positions.FANOUT || countRecords(child) <= leafRecords;
    }

    @Override
    public void requeueIntervals() {
      comparisons.addAll(attempts);
    }
  }
}
