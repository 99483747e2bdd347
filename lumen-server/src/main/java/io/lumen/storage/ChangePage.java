package io.lumen.storage;

import com.dynatrace.hash4j.hashing.ByteAccess;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.KeyedHash;
import io.lumen.protocol.Records;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.agrona.BufferUtil;
import org.agrona.UnsafeApi;

/**
 * The records that {@link RecordStore#collectChanges} has found in the index, in no order. It is
 * valid until the table changes, or the next page is collected.
 *
 * <p>Records are read at their native addresses, because a buffer's checks take longer than the
 * cache misses.
 */
public final class ChangePage {
  /** A record's header, and a key of typical length. */
  private static final int VERSION_BYTES = 48;

  private static final int GROUP_SIZE = 128;

  /** Takes native addresses as offsets. */
  private static final ByteAccess<Object> NATIVE_ACCESS =
      new ByteAccess<>() {
        @Override
        public byte getByte(Object unused, long address) {
          return UnsafeApi.getByte(address);
        }

        @Override
        public int getInt(Object unused, long address) {
          return UnsafeApi.getInt(address);
        }

        @Override
        public long getLong(Object unused, long address) {
          return UnsafeApi.getLong(address);
        }
      };

  private final SlabAllocator allocator;
  private final Prefetcher prefetcher = new Prefetcher(GROUP_SIZE);
  private long[] entries = new long[0];
  private long[] positions = new long[0];
  private int count;
  private long end;
  private long openCommit;

  ChangePage(SlabAllocator allocator) {
    this.allocator = allocator;
  }

  void clear(long newOpenCommit) {
    openCommit = newOpenCommit;
    count = 0;
  }

  void addSlots(SubTable subTable, int[] slots, int slotCount) {
    if (count + slotCount > entries.length) {
      entries = Arrays.copyOf(entries, 2 * (count + slotCount));
      positions = Arrays.copyOf(positions, entries.length);
    }
    for (int index = 0; index < slotCount; index++) {
      entries[count + index] = subTable.getEntry(slots[index]);
      positions[count + index] = subTable.getPosition(slots[index]);
    }
    count += slotCount;
  }

  void setEnd(long position) {
    end = position;
  }

  /** Returns the position at which the next page starts. */
  public long getEnd() {
    return end;
  }

  public int getCount() {
    return count;
  }

  public long getPosition(int index) {
    return positions[index];
  }

  /** Returns an upper bound of a record's size, without reading it. */
  public int getMaxSize(int index) {
    return allocator.getChunkBytesAt(getChunk(index));
  }

  /** Returns an upper bound of the size of all records. */
  public long computeMaxBytes() {
    long byteCount = 0;
    for (int index = 0; index < count; index++) {
      byteCount += getMaxSize(index);
    }
    return byteCount;
  }

  /** Returns a commit that makes a record's version durable. */
  public long getRequiredCommit(int index) {
    return Entries.getRequiredCommit(entries[index], openCommit);
  }

  /** Keeps the records at the first {@code retainedCount} of the ascending {@code indexes}. */
  public void retainRecords(int[] indexes, int retainedCount) {
    for (count = 0; count < retainedCount; count++) {
      entries[count] = entries[indexes[count]];
      positions[count] = positions[indexes[count]];
    }
  }

  /** Passes each index to {@code action}, once its version or whole record is in the cache. */
  public void visitIndexes(boolean loadsValues, IntConsumer action) {
    for (int start = 0; start < count; start += GROUP_SIZE) {
      int groupEnd = Math.min(count, start + GROUP_SIZE);
      if (allocator.isOffHeap()) {
        prefetchRecords(start, groupEnd, loadsValues);
      }
      for (int index = start; index < groupEnd; index++) {
        action.accept(index);
      }
    }
  }

  public void appendRecord(int index, ByteSink sink) {
    if (allocator.isOffHeap()) {
      long address = allocator.getNativeAddress(getChunk(index));
      appendBytes(address, Records.decodeSize(UnsafeApi.getInt(address)), sink);
    } else {
      Records.appendCopy(sink, getBuffer(index), SlabAllocator.getOffset(getChunk(index)));
    }
  }

  /** As {@link Records#appendVersion}. */
  public void appendVersion(int index, ByteSink sink) {
    if (!allocator.isOffHeap()) {
      Records.appendVersion(sink, getBuffer(index), SlabAllocator.getOffset(getChunk(index)));
      return;
    }
    long address = allocator.getNativeAddress(getChunk(index));
    int descriptor = UnsafeApi.getInt(address);
    int offset = sink.getSize();
    appendBytes(address, Records.HEADER_BYTES + Records.decodeKeyLength(descriptor), sink);
    sink.getBuffer().putInt(offset, Records.computeVersionDescriptor(descriptor));
    if (Records.hasGenerationTrailer(descriptor)) {
      sink.putLong(UnsafeApi.getLong(address + Records.decodeValueEnd(descriptor)));
    }
  }

  @SuppressWarnings("ByteBufferBackingArray") // A sink wraps a whole array.
  private static void appendBytes(long address, int byteCount, ByteSink sink) {
    long offset = BufferUtil.ARRAY_BASE_OFFSET + sink.reserve(byteCount);
    UnsafeApi.copyMemory(null, address, sink.getBuffer().array(), offset, byteCount);
  }

  public long hashVersion(int index, KeyedHash hash) {
    return allocator.isOffHeap()
        ? hash.hashVersion(this, allocator.getNativeAddress(getChunk(index)), NATIVE_ACCESS)
        : hash.hashVersion(getBuffer(index), SlabAllocator.getOffset(getChunk(index)));
  }

  private long getChunk(int index) {
    return Entries.getAddress(entries[index]);
  }

  private ByteBuffer getBuffer(int index) {
    return allocator.getBuffer(getChunk(index));
  }

  private void prefetchRecords(int start, int groupEnd, boolean loadsValues) {
    int maxBytes = loadsValues ? Prefetcher.MAX_RANGE_BYTES : VERSION_BYTES;
    for (int index = start; index < groupEnd; index++) {
      prefetcher.setRange(
          index - start,
          allocator.getNativeAddress(getChunk(index)),
          Math.min(getMaxSize(index), maxBytes));
    }
    prefetcher.loadRanges(groupEnd - start);
    if (!loadsValues) {
      prefetchTrailers(start, groupEnd);
    }
  }

  /** A record without a trailer loads its header again, which saves a branch. */
  private void prefetchTrailers(int start, int groupEnd) {
    for (int index = start; index < groupEnd; index++) {
      long address = allocator.getNativeAddress(getChunk(index));
      int descriptor = UnsafeApi.getInt(address);
      int valueEnd = Records.decodeValueEnd(descriptor);
      prefetcher.setLine(
          index - start, address + (Records.decodeSize(descriptor) > valueEnd ? valueEnd : 0));
    }
    prefetcher.loadLines(groupEnd - start);
  }
}
