package io.lumen.protocol;

import java.lang.ref.SoftReference;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;

/**
 * The process's reusable heap buffers, for data that lives as long as a request. Without reuse, a
 * node zeroes such a buffer and then copies it in each young collection that the request survives.
 *
 * <p>Thread-safe. Unlike Netty's pool, it needs no release on failure paths: a buffer that is not
 * recycled is ordinary garbage.
 */
public final class BufferPool {
  /**
   * The limit on the sum of the spare buffers' capacities: a sixteenth of the heap, up to 64 MiB.
   */
  static final int MAX_SPARE_BYTES =
      (int) Math.min(Runtime.getRuntime().maxMemory() / 16, 64 << 20);

  private static final int MAX_CAPACITY = Integer.highestOneBit(MAX_SPARE_BYTES / 4);

  /** Smaller buffers are allocated exactly, and not reused. */
  static final int MIN_CAPACITY = 1 << 10;

  /**
   * A thread that finds it held bypasses the pool. If the CPUs are oversubscribed, each waiter
   * would add one scheduling delay to the wait of all later ones.
   */
  static final ReentrantLock LOCK = new ReentrantLock();

  private static final class Spares {
    /** Indexed by the binary logarithm of the capacity. */
    final List<ArrayDeque<ByteBuffer>> queues =
        Stream.generate(ArrayDeque<ByteBuffer>::new).limit(Integer.SIZE).toList();

    int byteCount;
    int evictionClass;
  }

  /** The collector frees them before the heap is exhausted, so they need no share of it. */
  private static SoftReference<Spares> sparesReference = new SoftReference<>(new Spares());

  private BufferPool() {}

  /** Returns a cleared little-endian buffer with arbitrary content and at least this capacity. */
  public static ByteBuffer take(int minCapacity) {
    if (minCapacity < MIN_CAPACITY || minCapacity > MAX_CAPACITY) {
      return allocate(minCapacity);
    }
    int sizeClass = getSizeClass(minCapacity);
    if (LOCK.tryLock()) {
      try {
        Spares spares = getSpares();
        ByteBuffer spare = spares.queues.get(sizeClass).pollLast();
        if (spare != null) {
          spares.byteCount -= spare.capacity();
          return spare.clear();
        }
      } finally {
        LOCK.unlock();
      }
    }
    return allocate(1 << sizeClass);
  }

  /** Takes back a buffer from {@link #take}. Neither it nor a view of it may be used afterwards. */
  public static void recycle(ByteBuffer buffer) {
    int capacity = buffer.capacity();
    if (capacity < MIN_CAPACITY || capacity > MAX_CAPACITY || !LOCK.tryLock()) {
      return;
    }
    try {
      Spares spares = getSpares();
      spares.queues.get(getSizeClass(capacity)).addLast(buffer);
      spares.byteCount += capacity;
      // The size classes are evicted in turn, so that an earlier workload's do not keep the space.
      while (spares.byteCount > MAX_SPARE_BYTES) {
        spares.evictionClass = (spares.evictionClass + 1) % spares.queues.size();
        ByteBuffer evicted = spares.queues.get(spares.evictionClass).pollFirst();
        spares.byteCount -= evicted == null ? 0 : evicted.capacity();
      }
    } finally {
      LOCK.unlock();
    }
  }

  private static Spares getSpares() {
    Spares spares = sparesReference.get();
    if (spares == null) {
      spares = new Spares();
      sparesReference = new SoftReference<>(spares);
    }
    return spares;
  }

  private static int getSizeClass(int capacity) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(capacity - 1);
  }

  private static ByteBuffer allocate(int capacity) {
    return ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN);
  }
}
