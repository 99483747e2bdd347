package io.lumen.storage;

import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * One thread's free chunks, so that it takes the allocator's lock once for many records.
 *
 * <p>Invariant: it holds no chunk of an evacuating page, and is empty when an evacuation starts.
 */
final class ChunkCache implements ChunkSource {
  private static final int REFILL_BYTES = 16 << 10;

  private final SlabAllocator allocator;
  private final @Nullable LongArrayList[] listsByClass =
      new LongArrayList[SlabAllocator.CLASS_COUNT];
  private final List<LongArrayList> usedLists = new ArrayList<>();

  ChunkCache(SlabAllocator allocator) {
    this.allocator = allocator;
  }

  @Override
  public long allocate(int sizeBytes) {
    LongArrayList addresses = getFreeList(sizeBytes);
    if (addresses.isEmpty()) {
      allocator.allocateChunks(sizeBytes, Math.ceilDiv(REFILL_BYTES, sizeBytes), addresses);
    }
    return addresses.popLong();
  }

  @Override
  public void free(long address) {
    if (allocator.isEvacuating(address)) {
      allocator.free(address);
    } else {
      getFreeList(allocator.getChunkBytesAt(address)).addLong(address);
    }
  }

  /** Returns every cached chunk to the allocator. */
  void releaseChunks() {
    for (LongArrayList addresses : usedLists) {
      addresses.forEachOrderedLong(allocator::free);
      addresses.clear();
    }
  }

  private LongArrayList getFreeList(int sizeBytes) {
    int classIndex = SlabAllocator.getClassIndex(sizeBytes);
    LongArrayList addresses = listsByClass[classIndex];
    if (addresses == null) {
      addresses = new LongArrayList();
      listsByClass[classIndex] = addresses;
      usedLists.add(addresses);
    }
    return addresses;
  }
}
