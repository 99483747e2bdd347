package io.lumen.network;

import io.lumen.protocol.Frame;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Splits a byte stream into frames. They are decoded where they arrive; only a frame that spans two
 * reads, or that its consumer is not ready for, is copied.
 */
final class FrameReader {
  private final ByteBufAllocator allocator;
  private final BooleanSupplier isReady;
  private final Consumer<Frame> consumer;

  /** The undelivered input, from the start of a frame. Null if there is none. */
  private @Nullable ByteBuf buffered;

  FrameReader(ByteBufAllocator allocator, BooleanSupplier isReady, Consumer<Frame> consumer) {
    this.allocator = allocator;
    this.isReady = isReady;
    this.consumer = consumer;
  }

  int getBufferedBytes() {
    return buffered == null ? 0 : buffered.readableBytes();
  }

  /** Consumes all of {@code input}, which may be empty. Returns whether it delivered a frame. */
  boolean readFrames(ByteBuf input) {
    boolean hasDelivered = false;
    if (buffered != null) {
      buffered.writeBytes(input, Math.min(countMissingBytes(buffered), input.readableBytes()));
      hasDelivered = deliverFrames(buffered);
      if (buffered.isReadable()) {
        buffered.discardSomeReadBytes().writeBytes(input);
        return hasDelivered;
      }
      releaseBuffer();
    }
    hasDelivered |= deliverFrames(input);
    if (input.isReadable()) {
      // A header alone must not reserve the size of its frame.
      int spareBytes = Math.min(countMissingBytes(input), input.readableBytes());
      buffered = allocator.directBuffer(input.readableBytes() + spareBytes).writeBytes(input);
    }
    return hasDelivered;
  }

  /** Returns what the first frame lacks, or no limit if that is unknown or nothing. */
  private static int countMissingBytes(ByteBuf input) {
    int byteCount = input.readableBytes();
    int size = byteCount < Frame.HEADER_BYTES ? 0 : readFrameSize(toByteBuffer(input), 0);
    return size > byteCount ? size - byteCount : Integer.MAX_VALUE;
  }

  private boolean deliverFrames(ByteBuf input) {
    if (input.readableBytes() < Frame.HEADER_BYTES) {
      return false;
    }
    ByteBuffer bytes = toByteBuffer(input);
    int offset = 0;
    while (bytes.limit() - offset >= Frame.HEADER_BYTES && isReady.getAsBoolean()) {
      int size = readFrameSize(bytes, offset);
      if (size > bytes.limit() - offset) {
        break;
      }
      input.skipBytes(size);
      consumer.accept(Frame.decode(bytes, offset));
      offset += size;
    }
    return offset > 0;
  }

  /** Returns the undelivered input, which the caller passes to {@link #readFrames} again. */
  ByteBuf takeBuffer() {
    ByteBuf input = buffered == null ? Unpooled.EMPTY_BUFFER : buffered;
    buffered = null;
    return input;
  }

  private static int readFrameSize(ByteBuffer bytes, int offset) {
    return Frame.readSize(bytes, offset, Frame.MAX_BODY_BYTES);
  }

  private static ByteBuffer toByteBuffer(ByteBuf input) {
    return input.nioBuffer().order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Discards the undelivered input. The consumer must not call this. */
  void releaseBuffer() {
    if (buffered != null) {
      buffered.release();
      buffered = null;
    }
  }
}
