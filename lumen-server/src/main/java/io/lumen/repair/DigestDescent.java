package io.lumen.repair;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.KeyedHash;
import io.lumen.protocol.Positions;
import io.lumen.protocol.ProtocolException;
import io.lumen.storage.BackgroundBudget;
import io.lumen.storage.RecordStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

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

  /** The records of one keyed comparison. A write in flight makes an eighth of them be listed. */
  private static final int MAX_KEYED_RECORDS = 1024;

  final ArrayDeque<Comparison> comparisons = new ArrayDeque<>();

  private final RecordStore store;
  private final Fetcher fetcher;
  private final @Nullable KeyedHash keyedHash;

  /** From feature level 4 on, no digest is finer than a sub-table. */
  private final boolean isCovering;

  /** {@code keyedHash} replaces the stored digests. It is used only below feature level 4. */
  DigestDescent(RecordStore store, Fetcher fetcher, @Nullable KeyedHash keyedHash) {
    this.store = store;
    this.fetcher = fetcher;
    this.keyedHash = keyedHash;
    isCovering = fetcher instanceof ChangeFetcher;
  }

  void addInterval(Interval interval) {
    comparisons.add(new Comparison(interval, isCovering));
  }

  /** Passes the next intervals to the fetcher, if they have become leaves since they were added. */
  void skipLeaves() {
    while (isCovering
        && !comparisons.isEmpty()
        && comparisons.getLast().interval.isWithinPartition()
        && countRecords(comparisons.getLast().interval) <= fetcher.getLeafRecordCount()) {
      fetcher.queuedIntervals.add(comparisons.removeLast().interval);
    }
  }

  private long countRecords(Interval interval) {
    return store.countRecords(interval.from(), interval.to());
  }

  Exchange createExchange(int maxBytes) {
    return keyedHash == null ? new DigestExchange(maxBytes) : new KeyedDigestExchange(keyedHash);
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
      if (isCovering) {
        request.putBoolean(true);
      }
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

  /** Compares the next records in the order of their positions, and does not descend. */
  private final class KeyedDigestExchange implements Exchange {
    private final KeyedHash hash;
    private final Comparison comparison = comparisons.removeFirst();
    private final long from = comparison.interval.from();
    private final long to = comparison.interval.to();
    private final long requestedEnd =
        store.limitInterval(from, to, MAX_KEYED_RECORDS, VersionFetcher.MAX_LISTED_BYTES);

    KeyedDigestExchange(KeyedHash hash) {
      this.hash = hash;
    }

    @Override
    public FrameType getType() {
      return FrameType.GET_KEYED_DIGESTS;
    }

    @Override
    public long buildRequest(ByteSink request) {
      hash.encode(request).putLong(from).putLong(requestedEnd);
      return store.countRecords(from, requestedEnd);
    }

    @Override
    public List<Interval> getIntervals() {
      return List.of(comparison.interval);
    }

    @Override
    public void applyReply(ByteSource reply, Consumer<Boolean> completion) {
      long end = reply.getLong();
      if (end <= from || end > requestedEnd) {
        throw new ProtocolException("Invalid keyed digests: from=%d, end=%d".formatted(from, end));
      }
      long[] digests = store.computeKeyedDigests(from, end, hash);
      for (int childIndex = 0; childIndex < Positions.FANOUT; childIndex++) {
        Interval child = Interval.getChild(from, end, childIndex);
        if (reply.getLong() != digests[childIndex] && child.from() < child.to()) {
          fetcher.queuedIntervals.add(child);
        }
      }
      if (end < to) {
        comparisons.addFirst(new Comparison(new Interval(end, to), false));
      }
      completion.accept(true);
    }

    @Override
    public void requeueIntervals() {
      comparisons.addFirst(comparison);
    }
  }
}
