package io.lumen.network;

import io.netty.buffer.ByteBuf;
import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * One read of a connection by a worker. The event loop creates it, and after the join either
 * delivers or discards it. The worker touches only the descriptor, the TLS engine, which has its
 * own lock, and the buffer.
 */
final class SocketRead {
  /** Small enough for the L2 cache, and for the event loop to wait for the TLS engine's lock. */
  private static final int STEP_BYTES = 64 << 10;

  private static final ThreadLocal<ByteBuffer> CIPHERTEXT =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(STEP_BYTES));

  private final NettyConnection connection;
  private final FileDescriptor socket;
  private final @Nullable BulkTls tls;
  private final int maxBytes;
  private final ByteBuf input;
  private final ByteBuffer target;
  private final FrameIndexer indexer;
  private @Nullable Exception failure;
  private boolean isEndOfInput;

  /** Takes ownership of the input, of which {@link BulkTls#MAX_RECORD_BYTES} are a reserve. */
  SocketRead(
      NettyConnection connection,
      FileDescriptor socket,
      @Nullable BulkTls tls,
      ReadAheadBuffers.Allocation memory) {
    this.connection = connection;
    this.socket = socket;
    this.tls = tls;
    input = memory.input();
    indexer = new FrameIndexer(memory.batches());
    maxBytes = input.capacity() - BulkTls.MAX_RECORD_BYTES;
    target = input.nioBuffer(0, input.capacity()).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Call it after the connection's earlier input is delivered, and before the worker starts. */
  void locateFirstFrame() {
    indexer.setFirstFrameOffset(connection.findNextFrameOffset());
  }

  /** Reads until the socket is empty or the buffer full. It leaves the end of input to Netty. */
  void readSocket() {
    try {
      int byteCount = STEP_BYTES;
      for (int remainingBytes = maxBytes;
          byteCount == STEP_BYTES && remainingBytes > 0;
          remainingBytes -= byteCount) {
        byteCount = readStep(Math.min(STEP_BYTES, remainingBytes));
        indexer.indexFrames(target);
      }
      isEndOfInput = tls != null && tls.isInboundDone();
    } catch (IOException | RuntimeException e) {
      failure = e;
    }
  }

  /** Returns the number of bytes taken from the socket. */
  private int readStep(int maxStepBytes) throws IOException {
    ByteBuffer buffer = tls == null ? target : CIPHERTEXT.get().clear();
    int start = buffer.position();
    int byteCount = Math.max(0, socket.read(buffer, start, start + maxStepBytes));
    buffer.position(start + byteCount);
    if (tls != null && byteCount > 0) {
      tls.decrypt(buffer.flip(), target);
    }
    return byteCount;
  }

  void deliverInput() {
    connection.onReadAhead(input.writerIndex(target.position()), indexer, failure, isEndOfInput);
  }

  void discardInput() {
    input.release();
  }
}
