package io.lumen.resp;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * One connection's unconsumed input. A read is copied into a reused standard buffer, behind the
 * incomplete command that the last read left; between reads a connection keeps only that remainder.
 */
final class InputBuffer {
  /** Holds the largest socket read and the largest single-record command. */
  static final int STANDARD_BYTES = RespService.MAX_READ_BYTES + (68 << 10);

  private static final int SHRINK_FACTOR = 8;

  private final SharedMemory memory;
  private final ByteBuffer empty = allocate(0);
  private ByteBuffer bytes = empty;

  /** The memory of a request that outgrew the standard buffer. A small heap could not hold it. */
  private ByteBuf offHeap = Unpooled.EMPTY_BUFFER;

  InputBuffer(SharedMemory memory) {
    this.memory = memory;
  }

  static ByteBuffer allocate(int capacity) {
    return ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Returns the buffer whose remaining bytes are the input; the parser advances its position. */
  ByteBuffer getBytes() {
    return bytes;
  }

  void append(ByteBuf received) {
    int length = received.readableBytes();
    int requiredCapacity = bytes.remaining() + length;
    if (requiredCapacity > bytes.capacity()) {
      grow(requiredCapacity);
    } else if (length > bytes.capacity() - bytes.limit()) {
      bytes.compact().flip();
    }
    int start = bytes.position();
    int end = bytes.limit();
    received.readBytes(bytes.limit(end + length).position(end));
    bytes.position(start);
  }

  private void grow(int requiredCapacity) {
    if (requiredCapacity <= STANDARD_BYTES) {
      moveTo(memory.takeInputBuffer());
    } else {
      ByteBuf larger = Unpooled.directBuffer(requiredCapacity + requiredCapacity / 2);
      moveTo(larger.nioBuffer(0, larger.capacity()).order(ByteOrder.LITTLE_ENDIAN));
      offHeap = larger;
    }
  }

  /** Gives up a buffer that is mostly consumed. */
  void shrink() {
    if (!bytes.hasRemaining() && bytes.capacity() > 0) {
      moveTo(empty);
    } else if (bytes.remaining() < Math.min(bytes.capacity(), STANDARD_BYTES) / SHRINK_FACTOR) {
      moveTo(allocate(bytes.remaining()));
    }
  }

  void clear() {
    bytes.position(bytes.limit());
    shrink();
  }

  private void moveTo(ByteBuffer target) {

    ByteBuffer previous = bytes;
    bytes = target.clear().put(previous).flip();
    memory.recycleInputBuffer(previous);
    offHeap.release();
    offHeap = Unpooled.EMPTY_BUFFER;
  }
}
