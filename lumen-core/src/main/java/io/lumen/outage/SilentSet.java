package io.lumen.outage;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Records;
import io.lumen.protocol.SilenceFilter;
import io.lumen.ring.PartitionRange;
import io.lumen.routing.Router;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;

/**
 * The silent keys of the whole cluster, as of the last refresh. A refresh lists only the partitions
 * whose silent versions have changed. Any number of {@link SilenceEvents} can follow one set.
 */
public final class SilentSet {
  /** How often a watch refreshes its set. */
  public static final Duration REFRESH_INTERVAL = Duration.ofSeconds(5);

  static final int ARRAY_BYTES = Partitions.COUNT * (Integer.BYTES + Long.BYTES);

  /**
   * The silent keys of one partition. They are in the order of {@link KeySort}. It is immutable,
   * and replaced when they change.
   *
   * @param silentDigest the sum of their {@link SummaryEncoder#hashVersion}
   */
  record Snapshot(RecordList versions, long silentDigest) {
    static final Snapshot EMPTY = new Snapshot(new RecordList(0, 0), 0);

    static Snapshot create(RecordList versions) {
      long silentDigest = 0;
      for (int index = 0; index < versions.size(); index++) {
        silentDigest += SummaryEncoder.hashVersion(versions.getBuffer(), versions.getOffset(index));
      }
      return versions.size() == 0
          ? EMPTY
          : new Snapshot(KeySort.sortRecords(versions), silentDigest);
    }
  }

  private final SilentQuery query;
  private final long maxBytes;
  private final Snapshot[] snapshots = new Snapshot[Partitions.COUNT];
  private final long[] cutoffs = new long[Partitions.COUNT];
  private final BitSet knownPartitions = new BitSet();
  private final LongConsumer growthListener;
  private long byteCount;
  private int snapshotCount;

  /** A refresh fails with {@link IllegalArgumentException} if the keys exceed {@code maxBytes}. */
  public SilentSet(SilenceFilter filter, long maxBytes) {
    this(filter, maxBytes, unused -> {});
  }

  /** {@code growthListener} receives the heap of new snapshots, and may fail the refresh. */
  SilentSet(SilenceFilter filter, long maxBytes, LongConsumer growthListener) {
    this.growthListener = growthListener;
    query = new SilentQuery(filter, 0);
    this.maxBytes = maxBytes;
    clear();
  }

  /** Makes every partition unknown. No refresh may be running. */
  void clear() {
    Arrays.fill(snapshots, Snapshot.EMPTY);
    knownPartitions.clear();
    byteCount = 0;
    snapshotCount = 0;
  }

  /** Returns the heap of the current snapshots, and of the arrays. */
  long getRetainedBytes() {
    return ARRAY_BYTES + byteCount + (long) snapshotCount * SilenceEvents.SNAPSHOT_OVERHEAD_BYTES;
  }

  /** One refresh runs at a time. A range without a quorum becomes unknown, and does not fail it. */
  public CompletableFuture<Void> refresh(Router router) {
    return SilentPass.start(router, query, new Refresh());
  }

  Snapshot getSnapshot(int partition) {
    return snapshots[partition];
  }

  boolean isKnown(int partition) {
    return knownPartitions.get(partition);
  }

  /** Returns the latest time, in Unix seconds, that was silent at the partition's last refresh. */
  long getCutoff(int partition) {
    return cutoffs[partition];
  }

  private final class Refresh implements SilentPass.Visitor {
    @Override
    public IntPredicate visitSummary(SilentSummary summary) {
      PartitionRange range = summary.getRange();
      var changedPartitions = new BitSet();
      for (int partition = range.first(); partition <= range.last(); partition++) {
        cutoffs[partition] = summary.getCutoff();
        boolean isCurrent =
            summary.isAgreed(partition)
                && summary.getSilentDigest(partition) == snapshots[partition].silentDigest();
        (isCurrent ? knownPartitions : changedPartitions).set(partition);
      }
      return changedPartitions::get;
    }

    @Override
    public SilentPass.PageVisitor startListing(PartitionRange range) {
      return new Listing(range);
    }

    @Override
    public void visitFailure(PartitionRange range, LumenException failure) {
      knownPartitions.clear(range.first(), range.last() + 1);
    }
  }

  /** Pages ascend by partition, so one is complete when a page has a key of a later one. */
  private final class Listing implements SilentPass.PageVisitor {
    private final PartitionRange range;
    private final TreeMap<Integer, RecordList> versionsByPartition = new TreeMap<>();
    private int nextPartition;

    Listing(PartitionRange range) {
      this.range = range;
      nextPartition = range.first();
    }

    @Override
    public void visitPage(RecordList page, boolean isLast) {
      ByteBuffer buffer = page.getBuffer();
      for (int index = 0; index < page.size(); index++) {
        int offset = page.getOffset(index);
        versionsByPartition
            .computeIfAbsent(Records.computePartition(buffer, offset), unused -> new RecordList())
            .addVersion(buffer, offset);
      }
      int endPartition =
          isLast
              ? range.last() + 1
              : versionsByPartition.isEmpty() ? nextPartition : versionsByPartition.lastKey();
      long addedBytes = 0;
      for (; nextPartition < endPartition; nextPartition++) {
        RecordList versions = versionsByPartition.remove(nextPartition);
        replaceSnapshot(
            nextPartition, versions == null ? Snapshot.EMPTY : Snapshot.create(versions));
        addedBytes +=
            versions == null ? 0 : versions.getByteCount() + SilenceEvents.SNAPSHOT_OVERHEAD_BYTES;
      }
      if (byteCount
              + versionsByPartition.values().stream().mapToLong(RecordList::getByteCount).sum()
          > maxBytes) {
        throw new IllegalArgumentException(
            "the silent keys exceed the %d bytes of a watch; use a pattern, or a longer duration"
                .formatted(maxBytes));
      }
      growthListener.accept(addedBytes);
    }

    private void replaceSnapshot(int partition, Snapshot snapshot) {
      byteCount +=
          snapshot.versions().getByteCount() - snapshots[partition].versions().getByteCount();
      snapshotCount +=
          Integer.signum(snapshot.versions().size())
              - Integer.signum(snapshots[partition].versions().size());
      snapshots[partition] = snapshot;
      knownPartitions.set(partition);
    }
  }
}
