package io.lumen.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;

/** A growable little-endian output buffer. {@link ByteSource} reads its variable-length fields. */
public final class ByteSink {
  /** The largest array that every JVM allocates. */
  private static final int MAX_BYTES = Integer.MAX_VALUE - 8;

  private final boolean isPooled;
  private ByteBuffer buffer;
  private int size;

  public ByteSink() {
    this(64);
  }

  public ByteSink(int initialCapacity) {
    this(initialCapacity, false);
  }

  /** A pooled sink recycles its buffer when it grows, so no view of it may be in use then. */
  public ByteSink(int initialCapacity, boolean isPooled) {
    this.isPooled = isPooled;
    buffer = allocate(initialCapacity);
  }

  private ByteSink(ByteBuffer buffer, int size) {
    isPooled = false;
    this.buffer = buffer;
    this.size = size;
  }

  /** Returns a sink for reading the present content, in the same memory unless that is pooled. */
  public ByteSink share() {
    return isPooled ? new ByteSink(size).put(buffer, 0, size) : new ByteSink(buffer, size);
  }

  private ByteBuffer allocate(int capacity) {
    return isPooled
        ? BufferPool.take(capacity)
        : ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN);
  }

  public int getSize() {
    return size;
  }

  /** Returns the backing buffer for absolute access. It is replaced when the sink grows. */
  public ByteBuffer getBuffer() {
    return buffer;
  }

  /** Returns a view of the content that is valid until the sink is cleared. */
  public ByteBuffer toBuffer() {
    return buffer.slice(0, size).order(ByteOrder.LITTLE_ENDIAN);
  }

  public byte[] toArray() {
    byte[] bytes = new byte[size];
    buffer.get(0, bytes);
    return bytes;
  }

  public ByteSink clear() {
    size = 0;
    return this;
  }

  /** Removes the content from {@code newSize} on. */
  public void truncate(int newSize) {
    size = Objects.checkIndex(newSize, size + 1);
  }

  /** Reduces the capacity to at most twice the size. No view of the sink may be in use. */
  public void trimCapacity() {
    if (buffer.capacity() > 2L * size) {
      replaceBuffer(allocate(size).put(0, buffer, 0, size));
    }
  }

  /** Clears the sink and gives up its memory, which a pooled sink returns to {@link BufferPool}. */
  public void release() {
    size = 0;
    replaceBuffer(Frame.EMPTY_BODY);
  }

  public ByteSink putByte(int value) {
    int offset = reserve(Byte.BYTES);
    buffer.put(offset, (byte) value);
    return this;
  }

  public ByteSink putBoolean(boolean value) {
    return putByte(value ? 1 : 0);
  }

  public ByteSink putShort(int value) {
    int offset = reserve(Short.BYTES);
    buffer.putShort(offset, (short) value);
    return this;
  }

  public ByteSink putInt(int value) {
    int offset = reserve(Integer.BYTES);
    buffer.putInt(offset, value);
    return this;
  }

  public ByteSink putLong(long value) {
    int offset = reserve(Long.BYTES);
    buffer.putLong(offset, value);
    return this;
  }

  public ByteSink put(ByteBuffer source, int sourceOffset, int length) {
    int offset = reserve(length);
    buffer.put(offset, source, sourceOffset, length);
    return this;
  }

  /** Appends the remaining bytes of {@code source} without changing its position. */
  public ByteSink put(ByteBuffer source) {
    return put(source, source.position(), source.remaining());
  }

  /** Appends an int32 length and the bytes. */
  public ByteSink putBytes(byte[] bytes) {
    return putInt(bytes.length).put(ByteBuffer.wrap(bytes));
  }

  /** Appends an int32 length and the UTF-8 bytes. */
  public ByteSink putString(String text) {
    return putBytes(text.getBytes(UTF_8));
  }

  /** Appends {@code length} bytes that the caller fills in, and returns their offset. */
  public int reserve(int length) {
    int offset = size;
    ensureSpace(length);
    size += length;
    return offset;
  }

  /** Grows the sink, if necessary, so that {@code length} more bytes fit. */
  public void ensureSpace(int length) {
    if (length > buffer.capacity() - size) {
      grow((long) size + length);
    }
  }

  private void grow(long minCapacity) {
    if (minCapacity > MAX_BYTES) {
      throw new IllegalArgumentException(
          "encoded size must be at most %d bytes, but is %d bytes"
              .formatted(MAX_BYTES, minCapacity));
    }
    int doubledCapacity = (int) Math.min(2L * buffer.capacity(), MAX_BYTES);
    int capacity = Math.max(doubledCapacity, isPooled ? BufferPool.MIN_CAPACITY : 0);
    replaceBuffer(allocate(Math.max((int) minCapacity, capacity)).put(0, buffer, 0, size));
  }

  private void replaceBuffer(ByteBuffer replacement) {
    if (isPooled) {
      BufferPool.recycle(buffer);
    }
    buffer = replacement;
  }
}
