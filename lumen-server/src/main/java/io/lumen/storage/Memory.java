package io.lumen.storage;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** A source of large little-endian buffers. */
enum Memory {
  /** Garbage-collected, so that a simulated crash needs no cleanup. */
  HEAP {
    @Override
    ByteBuffer allocate(int sizeBytes, boolean useHugePages) {
      return ByteBuffer.allocate(sizeBytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    @Override
    void free(ByteBuffer buffer) {}
  },

  /** Anonymous mappings: aligned for direct I/O, and outside the JVM's memory limits. */
  MAPPED {
    @Override
    @SuppressWarnings("restricted")
    ByteBuffer allocate(int sizeBytes, boolean useHugePages) {
      long address =
          sizeBytes % HUGE_PAGE_BYTES == 0
              ? mapAligned(sizeBytes, useHugePages)
              : Libc.mapMemory(sizeBytes);
      MemorySegment segment = MemorySegment.ofAddress(address).reinterpret(sizeBytes);
      return segment.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
    }

    @Override
    void free(ByteBuffer buffer) {
      Libc.unmapMemory(getAddress(buffer), buffer.capacity());
    }
  };

  static final int HUGE_PAGE_BYTES = 2 << 20;

  static Memory select(StorageConfig config) {
    return config.isOffHeap() ? MAPPED : HEAP;
  }

  abstract ByteBuffer allocate(int sizeBytes, boolean useHugePages);

  /** Releases a buffer from {@link #allocate}. Any later access to it may crash the process. */
  abstract void free(ByteBuffer buffer);

  /** Returns a buffer of at least {@code sizeBytes} with the first {@code keptBytes} unchanged. */
  ByteBuffer ensureCapacity(ByteBuffer buffer, int sizeBytes, int keptBytes) {
    if (sizeBytes <= buffer.capacity()) {
      return buffer;
    }
    ByteBuffer larger = allocate(Integer.highestOneBit(sizeBytes - 1) << 1, true);
    larger.put(0, buffer.clear(), 0, keptBytes);
    free(buffer);
    return larger;
  }

  /**
   * Moves the physical page of {@code hugePage} to the address of {@code buffer}, whose content
   * stays the same. Both are {@link #MAPPED} and of {@link #HUGE_PAGE_BYTES}; {@code hugePage} is
   * unmapped afterwards.
   */
  static void replacePhysicalPages(ByteBuffer buffer, ByteBuffer hugePage) {
    hugePage.clear().put(0, buffer.clear(), 0, HUGE_PAGE_BYTES);
    Libc.remapMemory(getAddress(hugePage), HUGE_PAGE_BYTES, getAddress(buffer));
  }

  private static long getAddress(ByteBuffer buffer) {
    return MemorySegment.ofBuffer(buffer.clear()).address();
  }

  /**
   * Leaves a gap on both sides, because merging with an adjacent mapping would block until that
   * mapping's page faults end.
   */
  private static long mapAligned(int sizeBytes, boolean useHugePages) {
    long mappedBytes = sizeBytes + 2L * HUGE_PAGE_BYTES;
    long start = Libc.mapMemory(mappedBytes);
    long address = (start + HUGE_PAGE_BYTES) & -HUGE_PAGE_BYTES;
    Libc.unmapMemory(start, address - start);
    Libc.unmapMemory(address + sizeBytes, start + mappedBytes - address - sizeBytes);
    Libc.adviseHugePages(address, sizeBytes, useHugePages);
    return address;
  }
}
