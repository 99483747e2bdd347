package io.lumen.storage;

import static io.lumen.storage.RecordTable.KEEP_RECEIVE_TIME;

import io.lumen.protocol.RecordBatch;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Applies replayed commits of any format to the record table and the metadata. */
final class TableLoader {
  private final RecordTable table;
  private final SlabAllocator allocator;
  private final MetadataTable metadata;
  private final IntPredicate isLoaded;
  private final @Nullable SpaceTables spaces;
  private final RecordBatch batch = new RecordBatch();

  /** The changes of the current commit whose records {@link #applyRecordRange} has not passed. */
  private final ArrayDeque<SpaceChange> spaceChanges = new ArrayDeque<>();

  /**
   * {@code isLoaded} selects the partitions whose records enter the table. Without {@code spaces},
   * only live records are loaded.
   */
  TableLoader(
      RecordTable table,
      @Nullable SpaceTables spaces,
      SlabAllocator allocator,
      MetadataTable metadata,
      IntPredicate isLoaded) {
    this.spaces = spaces;
    this.table = table;
    this.allocator = allocator;
    this.metadata = metadata;
    this.isLoaded = isLoaded;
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
        spaces.replayChange(change, payload, header.commit());
      }
      from = change.end();
    }
    applyLiveRange(header, payload, from, to);
  }

  private void applyLiveRange(CommitHeader header, ByteBuffer payload, int from, int to) {
    ByteBuffer records = payload.slice(from, to - from).order(payload.order());
    if (header.formatVersion() == Format1.VERSION) {
      Format1.convertRecords(records, converted -> applyRecords(converted, header.commit()));
    } else {
      applyRecords(records, header.commit());
    }
  }

  private void applyRecords(ByteBuffer records, long commit) {
    for (int offset = 0; offset < records.limit(); ) {
      offset = batch.wrapPrefix(records, offset, records.limit(), 0);
      for (int i = table.overwrite(batch, 0, commit, KEEP_RECEIVE_TIME, null);
          i < batch.getCount();
          i = table.overwrite(batch, i + 1, commit, KEEP_RECEIVE_TIME, null)) {
        if (isLoaded.test(batch.getPartition(i))) {
          applyRecord(i, commit);
        }
      }
    }
  }

  /** A later record is lower only if release 0.2.0 or earlier dropped its partition in between. */
  private void applyRecord(int i, long commit) {
    long entry = table.findEntry(batch, i);
    if (entry == Entries.NONE || table.compareIgnoringValues(batch, i, entry) >= 0) {
      table.store(batch, i, commit, KEEP_RECEIVE_TIME);
    }
  }
}
