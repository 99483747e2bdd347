package io.lumen.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Arrays;

/**
 * Collects a request's body. Memory follows the bytes that have arrived, not those announced, but
 * grows in large steps and ends at the announced size, so that most bytes are copied once.
 */
final class RequestBody {
  private static final int GROWTH_FACTOR = 8;

  private final int maxBytes;
  private final int expectedBytes;
  private final MemoryBudget.Account account;
  private byte[] bytes = new byte[0];
  private int size;

  /** {@code announcedBytes} is 0 for a chunked body. Throws if it exceeds {@code maxBytes}. */
  RequestBody(long announcedBytes, int maxBytes, MemoryBudget.Account account) {
    this.maxBytes = maxBytes;
    this.account = account;
    checkSize(announcedBytes);
    expectedBytes = announcedBytes > 0 ? (int) announcedBytes : maxBytes;
  }

  void append(ByteBuf content) {
    int newSize = size + content.readableBytes();
    checkSize(newSize);
    if (newSize > bytes.length) {
      int capacity = Math.max(newSize, Math.min(expectedBytes, GROWTH_FACTOR * newSize));
      account.reserve(capacity - bytes.length);
      bytes = Arrays.copyOf(bytes, capacity);
    }
    content.readBytes(bytes, size, newSize - size);
    size = newSize;
  }

  byte[] toArray() {
    return size == bytes.length ? bytes : Arrays.copyOf(bytes, size);
  }

  private void checkSize(long byteCount) {
    if (byteCount > maxBytes) {
      throw new HttpException(
          HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
          "body must be at most %d bytes, but is %d bytes or more".formatted(maxBytes, byteCount));
    }
  }
}
