package io.lumen.peer;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.Ring;
import io.lumen.storage.RecordStore;
import java.util.ArrayList;
import java.util.List;

/**
 * How far this node has pulled each source's log, for each range of partitions.
 *
 * <p>Invariant: this node holds every record that its source last changed at or before the
 * watermark, or a higher version. Watermarks are in the log of those records, so a crash or a
 * rollback takes both back together. They end with the records of a partition, and with this disk's
 * ID. A source that is rolled back below a watermark must take a new disk ID, because this node's
 * {@link Witnesses} entry is never older.
 */
public final class Watermarks {
  private record Entry(long sourceDiskId, int first, int last, Watermark watermark) {
    int countOverlap(PartitionRange range) {
      return Math.max(0, Math.min(last, range.last()) - Math.max(first, range.first()) + 1);
    }
  }

  private final RecordStore store;
  private final String metadataKey;

  /** The ranges of one source do not overlap. */
  private final List<Entry> entries = new ArrayList<>();

  private long ownDiskId;
  private boolean hasChanged;

  Watermarks(RecordStore store, String metadataKey) {
    this.store = store;
    this.metadataKey = metadataKey;
    byte[] stored = store.getMetadata(metadataKey);
    if (stored != null) {
      var source = new ByteSource(stored);
      ownDiskId = source.getLong();
      while (source.hasRemaining()) {
        entries.add(
            new Entry(
                source.getLong(),
                source.getUnsignedShort(),
                source.getUnsignedShort(),
                new Watermark(source.getLong(), source.getLong())));
      }
    }
  }

  /** Returns the lowest watermark of {@code ranges}, or {@link Watermark#START} if one has none. */
  public Watermark findWatermark(long sourceDiskId, List<PartitionRange> ranges) {
    discardAfterDiskIdChange();
    Watermark lowest = Watermark.END;
    int uncoveredCount = ranges.stream().mapToInt(PartitionRange::getSize).sum();
    for (Entry entry : entries) {
      int overlapCount = ranges.stream().mapToInt(entry::countOverlap).sum();
      if (isOfSource(entry, sourceDiskId) && overlapCount > 0) {
        uncoveredCount -= overlapCount;
        lowest = lowest.selectEarlier(entry.watermark());
      }
    }
    return uncoveredCount > 0 ? Watermark.START : lowest;
  }

  /** Call it after the records through {@code watermark} are in the table. */
  public void advance(long sourceDiskId, List<PartitionRange> ranges, Watermark watermark) {
    if (watermark.sourceCommit() > findWatermark(sourceDiskId, ranges).sourceCommit()) {
      for (PartitionRange range : ranges) {
        entries.stream()
            .filter(it -> it.sourceDiskId() == sourceDiskId && it.countOverlap(range) > 0)
            .toList()
            .forEach(it -> removeRange(it, range));
        entries.add(new Entry(sourceDiskId, range.first(), range.last(), watermark));
      }
      hasChanged = true;
    }
  }

  /** Ends the watermarks of a dropped partition, in the commit of the drop. */
  void removePartition(int partition) {
    var range = new PartitionRange(partition, partition);
    List<Entry> affected = entries.stream().filter(it -> it.countOverlap(range) > 0).toList();
    if (!affected.isEmpty()) {
      affected.forEach(it -> removeRange(it, range));
      storeEntries();
    }
  }

  /** Stores the watermarks if they have changed. The witnesses must join the same commit. */
  public void persist(Ring ring) {
    if (hasChanged) {
      entries.removeIf(it -> ring.findMember(it.sourceDiskId()) == null);
      storeEntries();
    }
  }

  private static boolean isOfSource(Entry entry, long sourceDiskId) {
    return entry.sourceDiskId() == sourceDiskId;
  }

  /** A damaged log gets a new disk ID, and may have lost records below a watermark. */
  private void discardAfterDiskIdChange() {
    if (ownDiskId != store.getDiskId()) {
      ownDiskId = store.getDiskId();
      entries.clear();
    }
  }

  private void removeRange(Entry entry, PartitionRange range) {
    entries.remove(entry);
    if (entry.first() < range.first()) {
      entries.add(
          new Entry(entry.sourceDiskId(), entry.first(), range.first() - 1, entry.watermark()));
    }
    if (entry.last() > range.last()) {
      entries.add(
          new Entry(entry.sourceDiskId(), range.last() + 1, entry.last(), entry.watermark()));
    }
  }

  private void storeEntries() {
    var sink = new ByteSink().putLong(ownDiskId);
    for (Entry entry : entries) {
      sink.putLong(entry.sourceDiskId()).putShort(entry.first()).putShort(entry.last());
      sink.putLong(entry.watermark().sourceCommit()).putLong(entry.watermark().localCommit());
    }
    store.putMetadata(metadataKey, sink.toArray());
    hasChanged = false;
  }
}
