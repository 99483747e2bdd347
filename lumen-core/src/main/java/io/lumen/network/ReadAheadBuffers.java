package io.lumen.network;

import io.lumen.protocol.RecordBatch;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The memory of a {@link ReadAheadHandler}: two arenas that the turns use alternately. Netty's pool
 * would allocate and zero a new chunk for most reads of this size.
 *
 * <p>Invariant: an arena is reused only after every slice of its buffer has been released.
 */
final class ReadAheadBuffers {
  /** A load near the threshold of saturation must not allocate the arenas again and again. */
  private static final int MAX_UNUSED_TURN_COUNT = 10_000;

  /** Each takes 16 KiB of heap. The event loop indexes the further frames of a turn. */
  private static final int MAX_BATCH_COUNT = 128;

  private final int turnBytes;
  private final Supplier<RecordBatch> batchFactory;
  private @Nullable Arena arena;
  private @Nullable Arena previousArena;
  private int usedBytes;
  private int unusedTurnCount;

  /** The input of one turn, with one slice for each read, and the indexes of its frames. */
  private final class Arena implements Supplier<@Nullable RecordBatch> {
    final ByteBuf buffer;
    final AtomicInteger usedBatchCount = new AtomicInteger();
    private final @Nullable RecordBatch[] batches = new RecordBatch[MAX_BATCH_COUNT];

    Arena(ByteBuf buffer) {
      this.buffer = buffer;
    }

    /** Returns an unused batch, or null if there is none. Thread-safe. */
    @Override
    public @Nullable RecordBatch get() {
      int index = usedBatchCount.getAndIncrement();
      if (index < MAX_BATCH_COUNT && batches[index] == null) {
        batches[index] = batchFactory.get();
      }
      return index < MAX_BATCH_COUNT ? batches[index] : null;
    }
  }

  /** The memory of one read. Its batches are valid until {@code input} is released. */
  record Allocation(ByteBuf input, Supplier<@Nullable RecordBatch> batches) {}

  ReadAheadBuffers(int turnBytes, Supplier<RecordBatch> batchFactory) {
    this.turnBytes = turnBytes;
    this.batchFactory = batchFactory;
  }

  void startTurn() {
    if (usedBytes > 0) {
      Arena nextArena = previousArena;
      previousArena = arena;
      arena = nextArena;
      usedBytes = 0;
      unusedTurnCount = 0;
    } else if (++unusedTurnCount == MAX_UNUSED_TURN_COUNT) {
      releaseArenas();
    }
  }

  int getTurnBytes() {
    return turnBytes;
  }

  int getUsedBytes() {
    return usedBytes;
  }

  int getFreeBytes() {
    return turnBytes - usedBytes;
  }

  /** Returns an empty slice with a capacity of {@code byteCount}, which the caller must release. */
  Allocation allocateRead(ByteBufAllocator allocator, int byteCount) {
    if (arena == null || (usedBytes == 0 && arena.buffer.refCnt() > 1)) {
      releaseArena(arena);
      arena = new Arena(allocator.directBuffer(turnBytes));
    } else if (usedBytes == 0) {
      arena.usedBatchCount.set(0);
    }
    usedBytes += byteCount;
    return new Allocation(
        arena.buffer.slice(usedBytes - byteCount, byteCount).retain().clear(), arena);
  }

  void releaseArenas() {
    releaseArena(arena);
    releaseArena(previousArena);
    arena = null;
    previousArena = null;
  }

  private static void releaseArena(@Nullable Arena released) {
    if (released != null) {
      released.buffer.release();
    }
  }
}
