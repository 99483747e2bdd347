package io.lumen.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;

/**
 * The memory of a {@link ReadAheadHandler}: two buffers that the turns use alternately, one slice
 * for each read. Netty's pool would allocate and zero a new chunk for most reads of this size.
 *
 * <p>Invariant: a buffer is reused only after every slice of it has been released.
 */
final class ReadAheadBuffers {
  /** A load near the threshold of saturation must not allocate the buffers again and again. */
  static final int MAX_UNUSED_TURN_COUNT = 10_000;

  private final int turnBytes;
  private ByteBuf buffer = Unpooled.EMPTY_BUFFER;
  private ByteBuf previousBuffer = Unpooled.EMPTY_BUFFER;
  private int usedBytes;
  private int unusedTurnCount;

  ReadAheadBuffers(int turnBytes) {
    this.turnBytes = turnBytes;
  }

  void startTurn() {
    if (usedBytes > 0) {
      ByteBuf nextBuffer = previousBuffer;
      previousBuffer = buffer;
      buffer = nextBuffer;
      usedBytes = 0;
      unusedTurnCount = 0;
    } else if (++unusedTurnCount == MAX_UNUSED_TURN_COUNT) {
      releaseBuffers();
    }
  }

  int getUsedBytes() {
    return usedBytes;
  }

  int getFreeBytes() {
    return turnBytes - usedBytes;
  }

  /** Returns an empty slice with a capacity of {@code byteCount}, which the caller must release. */
  ByteBuf allocateSlice(ByteBufAllocator allocator, int byteCount) {
    if (usedBytes == 0 && (buffer.capacity() == 0 || buffer.refCnt() > 1)) {
      buffer.release();
      buffer = allocator.directBuffer(turnBytes);
    }
    usedBytes += byteCount;
    return buffer.slice(usedBytes - byteCount, byteCount).retain().clear();
  }

  void releaseBuffers() {
    buffer.release();
    previousBuffer.release();
    buffer = Unpooled.EMPTY_BUFFER;
    previousBuffer = Unpooled.EMPTY_BUFFER;
  }
}
