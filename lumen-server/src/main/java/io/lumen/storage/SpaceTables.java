package io.lumen.storage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All tables of one allocator and log: the live one, and those of the {@link KeySpaces}. */
final class SpaceTables {
  /** The ID of the live table. Those of key spaces are higher. */
  static final int LIVE_ID = 0;

  private final RecordTable liveTable;
  private final SlabAllocator allocator;
  private final SpaceBacklog backlog;
  private final NavigableMap<Integer, KeySpace> spacesById = new TreeMap<>();
  private final List<SpaceChange> uncommittedChanges = new ArrayList<>();

  /** The records that the open commit has for one space, and that no change lists yet. */
  private int runSpaceId = LIVE_ID;

  private int runStart;
  private int runEnd;
  private boolean isRunMerge;

  SpaceTables(RecordTable liveTable, SlabAllocator allocator) {
    this.liveTable = liveTable;
    this.allocator = allocator;
    backlog = new SpaceBacklog(this, allocator);
  }

  SpaceBacklog getBacklog() {
    return backlog;
  }

  RecordTable getLiveTable() {
    return liveTable;
  }

  List<Integer> getSpaceIds() {
    return Stream.concat(spacesById.keySet().stream(), backlog.streamSpaceIds())
        .distinct()
        .toList();
  }

  @Nullable KeySpace findSpace(int spaceId) {
    return spacesById.get(spaceId);
  }

  KeySpace getOrCreateSpace(int spaceId) {
    return spacesById.computeIfAbsent(spaceId, _ -> new KeySpace(allocator));
  }

  Map.@Nullable Entry<Integer, KeySpace> findSpaceAfter(int spaceId) {
    return spacesById.higherEntry(spaceId);
  }

  long getRecordBytes() {
    return sumTables(RecordTable::getRecordBytes) + backlog.getRecordBytes();
  }

  long getSlotCount() {
    return sumTables(RecordTable::getSlotCount);
  }

  /** Returns the heap of the key spaces, without the live table. */
  long estimateSpaceHeapBytes() {
    return sumTables(RecordTable::estimateHeapBytes) - liveTable.estimateHeapBytes();
  }

  private long sumTables(ToLongFunction<RecordTable> getter) {
    long sum = getter.applyAsLong(liveTable);
    if (!spacesById.isEmpty()) {
      for (KeySpace space : spacesById.values()) {
        sum += getter.applyAsLong(space.table);
      }
    }
    return sum;
  }

  /** Declares that the open commit's records at the offsets {@code [start, end)} are a space's. */
  void addRun(int spaceId, int start, int end, boolean isMerge) {
    if (spaceId == LIVE_ID || start == end) {
      return;
    }
    if (spaceId != runSpaceId || start != runEnd || isMerge != isRunMerge) {
      finishRun();
      runSpaceId = spaceId;
      runStart = start;
      isRunMerge = isMerge;
    }
    runEnd = end;
  }

  /** Keeps the next records out of the current run, as a drop between them requires. */
  void finishRun() {
    if (runSpaceId != LIVE_ID) {
      uncommittedChanges.add(
          new SpaceChange(runSpaceId, runStart, runEnd, isRunMerge, new BitSet()));
      runSpaceId = LIVE_ID;
    }
  }

  /**
   * Drops partitions after {@code offset} record bytes of the open commit, and returns whether they
   * had records. {@code releaser} must free the chunks of each index.
   */
  boolean dropPartitions(
      int spaceId, BitSet partitions, int offset, Consumer<PartitionIndex> releaser) {
    BitSet dropped = removePartitions(spaceId, partitions, releaser);
    if (backlog.dropPartitions(spaceId, partitions)) {
      dropped.or(partitions);
    }
    if (!dropped.isEmpty()) {
      finishRun();
      uncommittedChanges.add(new SpaceChange(spaceId, offset, offset, false, dropped));
    }
    return !dropped.isEmpty();
  }

  private BitSet removePartitions(
      int spaceId, BitSet partitions, Consumer<PartitionIndex> releaser) {
    var removed = new BitSet();
    KeySpace space = spacesById.get(spaceId);
    if (space != null) {
      for (int partition : partitions.stream().toArray()) {
        PartitionIndex index = space.table.removePartition(partition);
        if (index != null) {
          releaser.accept(index);
          removed.set(partition);
        }
      }
      if (space.getRecordCount() == 0) {
        spacesById.remove(spaceId);
      }
    }
    return removed;
  }

  boolean hasUncommittedChanges() {
    return !uncommittedChanges.isEmpty();
  }

  /** Moves the changes into the metadata of the open commit, whose number is {@code commit}. */
  void flushChanges(MetadataTable metadata, long commit) {
    finishRun();
    if (hasUncommittedChanges()) {
      SpaceChange.writeChanges(metadata, commit, uncommittedChanges);
      uncommittedChanges.clear();
    }
  }

  /** Applies a change of {@code commit}, whose records start at offset 0 of {@code payload}. */
  void replayChange(SpaceChange change, ByteBuffer payload, long commit, RecordLoader loader) {
    if (change.start() < change.end()) {
      ByteBuffer records = payload.slice(change.start(), change.end() - change.start());
      loader.loadRecords(
          getOrCreateSpace(change.spaceId()).table,
          records.order(payload.order()),
          commit,
          change.isMerge());
    }
    if (!change.droppedPartitions().isEmpty()) {
      loader.flush();
      removePartitions(
          change.spaceId(),
          change.droppedPartitions(),
          index -> new IndexReleaser(allocator, index).freeAllSlots());
    }
  }

  /** Releases the memory of all tables, and every reference to it. */
  void close() {
    backlog.close();
    spacesById.clear();
    liveTable.close();
  }
}
