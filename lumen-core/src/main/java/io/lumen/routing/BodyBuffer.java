package io.lumen.routing;

import io.lumen.protocol.Frame;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The buffer in which all batches of a router are gathered, so it stays in the cache. It is direct,
 * as a local table's fast path needs.
 */
final class BodyBuffer {
  private ByteBuffer buffer = Frame.EMPTY_BODY;

  /** Returns a cleared buffer that is valid until the next call. */
  ByteBuffer getBuffer(int minCapacity) {
    if (minCapacity > buffer.capacity()) {
      buffer = ByteBuffer.allocateDirect(2 * minCapacity).order(ByteOrder.LITTLE_ENDIAN);
    }
    return buffer.clear();
  }
}
