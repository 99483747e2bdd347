package io.lumen.storage;

/**
 * The sizes of a {@link RecordStore}. None is part of the stored format.
 *
 * @param memoryLimitBytes the limit on the table's memory
 * @param pageBytes the unit in which the table acquires and releases memory
 * @param isOffHeap whether memory is mapped, and released by close, instead of garbage-collected
 * @param commitBufferBytes the limit on uncommitted record bytes; client writes get half
 * @param minSegmentBytes the size of a log segment while there is little live data
 * @param maxSegmentBytes the size of a log segment when there is much live data
 * @param isMovedDirectory the operator's declaration that the directory was moved after a clean
 *     stop and is not a copy, so that it keeps its disk ID
 */
public record StorageConfig(
    long memoryLimitBytes,
    int pageBytes,
    boolean isOffHeap,
    int commitBufferBytes,
    int minSegmentBytes,
    int maxSegmentBytes,
    boolean isMovedDirectory,
    MemoryQuotas quotas) {
  private static final int KIB = 1 << 10;
  private static final int MIB = 1 << 20;

  /** Keeps the commits in the log fewer than an index slot can tell apart. */
  private static final long MAX_MEMORY_LIMIT_BYTES = 128L << 30;

  public static final StorageConfig DEFAULT =
      new StorageConfig(MAX_MEMORY_LIMIT_BYTES, 2 * MIB, true, 32 * MIB, 8 * MIB, 128 * MIB, false);

  /** For many nodes on one machine: no huge pages, and about 5 MiB of preallocation. */
  public static final StorageConfig SMALL =
      new StorageConfig(1024 * MIB, 256 * KIB, true, MIB, 512 * KIB, 16 * MIB, false);

  /** For simulation: heap memory only, and a log that is cleaned every few dozen commits. */
  public static final StorageConfig TINY =
      new StorageConfig(64 * MIB, 4 * KIB, false, 64 * KIB, 32 * KIB, 256 * KIB, false);

  public StorageConfig {
    checkRange("memoryLimitBytes", memoryLimitBytes, 1, getMaxMemoryBytes(pageBytes), 1);
    checkRange("pageBytes", pageBytes, 4 * KIB, SlabAllocator.MAX_PAGE_BYTES, 4 * KIB);
    checkRange("commitBufferBytes", commitBufferBytes, 4 * KIB, 256 * MIB, 1);
    checkRange("minSegmentBytes", minSegmentBytes, 8 * KIB, 1024 * MIB, Disk.BLOCK_BYTES);
    checkRange("maxSegmentBytes", maxSegmentBytes, minSegmentBytes, 1024 * MIB, Disk.BLOCK_BYTES);
  }

  /** Has the highest quotas. */
  public StorageConfig(
      long memoryLimitBytes,
      int pageBytes,
      boolean isOffHeap,
      int commitBufferBytes,
      int minSegmentBytes,
      int maxSegmentBytes,
      boolean isMovedDirectory) {
    this(
        memoryLimitBytes,
        pageBytes,
        isOffHeap,
        commitBufferBytes,
        minSegmentBytes,
        maxSegmentBytes,
        isMovedDirectory,
        MemoryQuotas.MAX);
  }

  public StorageConfig withQuotas(MemoryQuotas newQuotas) {
    return copy(memoryLimitBytes, commitBufferBytes, isMovedDirectory, newQuotas);
  }

  public StorageConfig withMemoryLimitBytes(long limitBytes) {
    return copy(limitBytes, commitBufferBytes, isMovedDirectory, quotas);
  }

  public StorageConfig withMovedDirectory(boolean isMoved) {
    return copy(memoryLimitBytes, commitBufferBytes, isMoved, quotas);
  }

  public StorageConfig withCommitBufferBytes(int bufferBytes) {
    return copy(memoryLimitBytes, bufferBytes, isMovedDirectory, quotas);
  }

  /** Returns this configuration with segments no larger than those of {@link #SMALL}. */
  StorageConfig withSmallSegments() {
    return new StorageConfig(
        memoryLimitBytes,
        pageBytes,
        isOffHeap,
        commitBufferBytes,
        Math.min(minSegmentBytes, SMALL.minSegmentBytes),
        Math.min(maxSegmentBytes, SMALL.maxSegmentBytes),
        isMovedDirectory,
        quotas);
  }

  private StorageConfig copy(
      long limitBytes, int bufferBytes, boolean isMoved, MemoryQuotas newQuotas) {
    return new StorageConfig(
        limitBytes,
        pageBytes,
        isOffHeap,
        bufferBytes,
        minSegmentBytes,
        maxSegmentBytes,
        isMoved,
        newQuotas);
  }

  public long getMaxMemoryLimitBytes() {
    return getMaxMemoryBytes(pageBytes);
  }

  private static long getMaxMemoryBytes(int pageBytes) {
    return Math.min(MAX_MEMORY_LIMIT_BYTES, (long) pageBytes * SlabAllocator.MAX_PAGE_COUNT / 4);
  }

  private static void checkRange(String name, long value, long min, long max, int multiple) {
    if (value < min || value > max) {
      throw new IllegalArgumentException(
          "%s must be %d to %d, but is %d".formatted(name, min, max, value));
    }
    if (value % multiple != 0) {
      throw new IllegalArgumentException(
          "%s must be a multiple of %d, but is %d".formatted(name, multiple, value));
    }
  }
}
