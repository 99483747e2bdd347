package io.lumen.storage;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Applies replayed commits of any format to the record table and the metadata. */
final class TableLoader {
  private final RecordTable table;
  private final SlabAllocator allocator;
  private final MetadataTable metadata;
  private final RecordLoader loader;
  private final @Nullable SpaceTables spaces;

  /** The changes of the current commit whose records {@link #applyRecordRange} has not passed. */
  private final ArrayDeque<SpaceChange> spaceChanges = new ArrayDeque<>();

  /** Without {@code spaces}, only live records are loaded. */
  TableLoader(
      RecordTable table,
      @Nullable SpaceTables spaces,
      SlabAllocator allocator,
      MetadataTable metadata,
      RecordLoader loader) {
    this.spaces = spaces;
    this.table = table;
    this.allocator = allocator;
    this.metadata = metadata;
    this.loader = loader;
  }

  void applyCommit(CommitHeader header, ByteBuffer payload) {
    int offset = 0;
    if (header.metadataBytes() > 0) {
      metadata.replay(payload.slice(header.recordBytes(), header.metadataBytes()), header.commit());
      spaceChanges.addAll(SpaceChange.readChanges(metadata, header.commit()));
      for (var drop : PartitionDrops.readDrops(metadata, header.commit()).entrySet()) {
        applyRecordRange(header, payload, offset, drop.getKey());
        drop.getValue().stream().forEach(this::dropPartition);
        offset = drop.getKey();
      }
    }
    applyRecordRange(header, payload, offset, header.recordBytes());
  }

  void dropPartition(int partition) {
    loader.flush();
    PartitionIndex index = table.removePartition(partition);
    if (index != null) {
      new IndexReleaser(allocator, index).freeAllSlots();
    }
  }

  private void applyRecordRange(CommitHeader header, ByteBuffer payload, int from, int to) {
    while (!spaceChanges.isEmpty() && spaceChanges.getFirst().end() <= to) {
      SpaceChange change = spaceChanges.removeFirst();
      applyLiveRange(header, payload, from, change.start());
      if (spaces != null) {
        spaces.replayChange(change, payload, header.commit(), loader);
      }
      from = change.end();
    }
    applyLiveRange(header, payload, from, to);
  }

  private void applyLiveRange(CommitHeader header, ByteBuffer payload, int from, int to) {
    ByteBuffer records = payload.slice(from, to - from).order(payload.order());
    if (header.formatVersion() == Format1.VERSION) {
      Format1.convertRecords(
          records, converted -> loader.loadRecords(table, converted, header.commit(), false));
    } else {
      loader.loadRecords(table, records, header.commit(), false);
    }
  }
}
