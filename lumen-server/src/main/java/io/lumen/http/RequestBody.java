package io.lumen.http;

import io.lumen.protocol.ByteSink;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpResponseStatus;

/**
 * Collects a request's body. Memory follows the bytes that have arrived, not those announced, but
 * grows in large steps at first, so that most bytes are copied once.
 */
final class RequestBody {
  private static final int GROWTH_FACTOR = 8;

  /** Beyond this size the buffer only doubles. */
  private static final int MAX_ANTICIPATED_BYTES = 128 << 10;

  private final long announcedBytes;
  private final int maxBytes;
  private final int expectedBytes;
  private final ByteSink bytes = new ByteSink(0, true);

  /** {@code announcedBytes} is 0 for a chunked body. Throws if it exceeds {@code maxBytes}. */
  RequestBody(long announcedBytes, int maxBytes) {
    this.announcedBytes = announcedBytes;
    this.maxBytes = maxBytes;
    checkSize(announcedBytes);
    expectedBytes = announcedBytes > 0 ? (int) announcedBytes : maxBytes;
  }

  void append(ByteBuf content, boolean mayPreallocate) {
    int length = content.readableBytes();
    int newSize = bytes.getSize() + length;
    checkSize(newSize);
    if (mayPreallocate && newSize > getCapacity() && newSize < MAX_ANTICIPATED_BYTES) {
      int capacity =
          Math.min(Math.min(expectedBytes, GROWTH_FACTOR * newSize), MAX_ANTICIPATED_BYTES);
      bytes.ensureSpace(capacity - bytes.getSize());
    }
    if (newSize > getCapacity()) {
      HeapHeadroom.checkAllocation(Math.max(newSize, 2L * getCapacity()));
    }
    int offset = bytes.reserve(length);
    content.readBytes(bytes.getBuffer().array(), offset, length);
  }

  /** Returns how many bytes of the announced length are missing; 0 for a chunked body. */
  long getMissingBytes() {
    return Math.max(0, announcedBytes - bytes.getSize());
  }

  long getAnnouncedBytes() {
    return announcedBytes;
  }

  int getCapacity() {
    return bytes.getBuffer().capacity();
  }

  /** Returns the body in pooled memory, which its reader may release. */
  ByteSink getBytes() {
    return bytes;
  }

  private void checkSize(long byteCount) {
    if (byteCount > maxBytes) {
      throw new HttpException(
          HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
          "body must be at most %d bytes, but is %d bytes or more".formatted(maxBytes, byteCount));
    }
  }
}
