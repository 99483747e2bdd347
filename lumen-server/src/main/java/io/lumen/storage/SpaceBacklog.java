package io.lumen.storage;

import static io.lumen.storage.RecordTable.KEEP_RECEIVE_TIME;

import io.lumen.protocol.Partitions;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The records of {@link KeySpaces} that are logged, but not yet in their tables. Appending one is a
 * sequential copy, while its insertion takes several cache misses. See
 * journal/decisions/cutoffs.md.
 *
 * <p>Invariant: the log is not retired beyond {@link #getOldestCommit}, because the cleaner copies
 * only what the tables have.
 */
final class SpaceBacklog {
  private static final int MAX_CHUNK_BYTES = 64 << 10;
  private static final BitSet NO_PARTITIONS = new BitSet();

  /** Consecutive records of one space, which {@code commit} and later ones have logged. */
  private static final class Chunk {
    final int spaceId;
    final long commit;
    final long address;
    final int endOffset;
    int readOffset;
    int writeOffset;

    /** Shared between chunks, and never changed. */
    BitSet droppedPartitions = NO_PARTITIONS;

    Chunk(int spaceId, long commit, long address, int capacityBytes) {
      this.spaceId = spaceId;
      this.commit = commit;
      this.address = address;
      readOffset = SlabAllocator.getOffset(address);
      writeOffset = readOffset;
      endOffset = readOffset + capacityBytes;
    }
  }

  private final SpaceTables tables;
  private final SlabAllocator allocator;
  private final ArrayDeque<Chunk> chunks = new ArrayDeque<>();
  private final Map<Integer, Chunk> openChunksBySpaceId = new HashMap<>();
  private final RecordBatch batch = new NativeRecordBatch();
  private long recordBytes;

  SpaceBacklog(SpaceTables tables, SlabAllocator allocator) {
    this.tables = tables;
    this.allocator = allocator;
  }

  boolean isEmpty() {
    return chunks.isEmpty();
  }

  long getRecordBytes() {
    return recordBytes;
  }

  Stream<Integer> streamSpaceIds() {
    return chunks.stream().map(chunk -> chunk.spaceId);
  }

  /** Returns {@link Long#MAX_VALUE} if it is empty. */
  long getOldestCommit() {
    return chunks.isEmpty() ? Long.MAX_VALUE : chunks.getFirst().commit;
  }

  /** Adds the valid {@code records} to the open commit, and to this backlog. */
  void appendRecords(int spaceId, ByteBuffer records, CommitLog log) {
    logRecords(spaceId, records, records.position(), records.remaining(), log);
    recordBytes += records.remaining();
    for (int start = records.position(), end = start; start < records.limit(); start = end) {
      end += Records.getSize(records, start);
      Chunk chunk = getOpenChunk(spaceId, end - start, log);
      int maxEnd = start + chunk.endOffset - chunk.writeOffset;
      if (records.limit() <= maxEnd) {
        end = records.limit();
      }
      while (end < records.limit() && end + Records.getSize(records, end) <= maxEnd) {
        end += Records.getSize(records, end);
      }
      allocator.getBuffer(chunk.address).put(chunk.writeOffset, records, start, end - start);
      chunk.writeOffset += end - start;
    }
  }

  private void logRecords(int spaceId, ByteBuffer records, int offset, int length, CommitLog log) {
    int start = log.getOpenBuffer().getPayloadBytes();
    log.getOpenBuffer().append(records, offset, length);
    tables.addRun(spaceId, start, start + length, false);
  }

  private Chunk getOpenChunk(int spaceId, int minFreeBytes, CommitLog log) {
    Chunk chunk = openChunksBySpaceId.get(spaceId);
    if (chunk == null || chunk.endOffset - chunk.writeOffset < minFreeBytes) {
      int chunkBytes = Math.min(MAX_CHUNK_BYTES, log.getEffectiveConfig().pageBytes());
      int capacityBytes = Math.max(chunkBytes, minFreeBytes);
      chunk =
          new Chunk(spaceId, log.getOpenCommit(), allocator.allocate(capacityBytes), capacityBytes);
      openChunksBySpaceId.put(spaceId, chunk);
      chunks.addLast(chunk);
    }
    return chunk;
  }

  /** Moves the oldest records into their tables, until it has moved {@code minBytes} or all. */
  void insertRecords(int minBytes, CommitLog log) {
    for (long targetBytes = recordBytes - minBytes; recordBytes > targetBytes && !isEmpty(); ) {
      Chunk chunk = chunks.getFirst();
      ByteBuffer buffer = allocator.getBuffer(chunk.address);
      int end = chunk.readOffset;
      for (int count = 0; count < FastPath.KEY_COUNT && end < chunk.writeOffset; count++) {
        end += Records.getSize(buffer, end);
      }
      batch.wrapPrefix(buffer, chunk.readOffset, end, 0);
      insertBatch(chunk, log);
      recordBytes -= end - chunk.readOffset;
      chunk.readOffset = end;
      if (end == chunk.writeOffset) {
        freeChunk(chunks.removeFirst());
      }
    }
  }

  private void insertBatch(Chunk chunk, CommitLog log) {
    RecordTable table = null;
    for (int index = 0; index < batch.getCount(); index++) {
      if (chunk.droppedPartitions.get(batch.getPartition(index))) {
        continue;
      } else if (table == null) {
        table = tables.getOrCreateSpace(chunk.spaceId).table;
        table.prefetchEntries(batch);
      }
      long entry = table.findEntry(batch, index);
      int order = entry == Entries.NONE ? 1 : table.compareIgnoringValues(batch, index, entry);
      if (order > 0) {
        table.store(batch, index, chunk.commit, KEEP_RECEIVE_TIME);
      } else if (order == 0 && !table.isDuplicate(batch, index, entry)) {
        // The stored copy is later in the log, and would outlive this one there.
        table.store(batch, index, log.getOpenCommit(), KEEP_RECEIVE_TIME);
        logRecords(
            chunk.spaceId, batch.getBuffer(), batch.getOffset(index), batch.getSize(index), log);
      }
    }
  }

  /** Forgets the records of these partitions, and returns whether it may have had any. */
  boolean dropPartitions(int spaceId, BitSet partitions) {
    if (partitions.isEmpty() || streamSpaceIds().noneMatch(it -> it == spaceId)) {
      return false;
    }
    openChunksBySpaceId.remove(spaceId);
    var unions = new IdentityHashMap<BitSet, BitSet>();
    for (int count = chunks.size(); count > 0; count--) {
      Chunk chunk = chunks.removeFirst();
      if (chunk.spaceId == spaceId) {
        chunk.droppedPartitions =
            unions.computeIfAbsent(chunk.droppedPartitions, it -> computeUnion(it, partitions));
      }
      if (chunk.droppedPartitions.nextClearBit(0) < Partitions.COUNT) {
        chunks.addLast(chunk);
      } else {
        recordBytes -= chunk.writeOffset - chunk.readOffset;
        freeChunk(chunk);
      }
    }
    return true;
  }

  private static BitSet computeUnion(BitSet left, BitSet right) {
    var union = (BitSet) left.clone();
    union.or(right);
    return union;
  }

  private void freeChunk(Chunk chunk) {
    openChunksBySpaceId.remove(chunk.spaceId, chunk);
    allocator.free(chunk.address);
  }

  /** Leaves the chunks to {@link SlabAllocator#close}. */
  void close() {
    chunks.clear();
  }
}
