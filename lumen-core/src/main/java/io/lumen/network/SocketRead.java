package io.lumen.network;

import io.netty.buffer.ByteBuf;
import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One read of a connection by a worker. The event loop creates it, and after the join either
 * delivers or discards it. The worker touches only the descriptor, the TLS engine, which has its
 * own lock, and the buffer.
 */
final class SocketRead {
  /** Small enough for the L2 cache, and for the event loop to wait for the TLS engine's lock. */
  private static final int CIPHERTEXT_BYTES = 64 << 10;

  private static final ThreadLocal<ByteBuffer> CIPHERTEXT =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(CIPHERTEXT_BYTES));

  private final NettyConnection connection;
  private final FileDescriptor socket;
  private final @Nullable BulkTls tls;
  private final int maxBytes;
  private final ByteBuf input;
  private final ByteBuffer target;
  private @Nullable Exception failure;
  private boolean isEndOfInput;

  /** Takes ownership of {@code input}, of which {@link BulkTls#MAX_RECORD_BYTES} are a reserve. */
  SocketRead(
      NettyConnection connection, FileDescriptor socket, @Nullable BulkTls tls, ByteBuf input) {
    this.connection = connection;
    this.socket = socket;
    this.tls = tls;
    this.input = input;
    maxBytes = input.capacity() - BulkTls.MAX_RECORD_BYTES;
    target = input.nioBuffer(0, input.capacity());
  }

  /** Reads until the socket is empty or the buffer full. It leaves the end of input to Netty. */
  void readSocket() {
    try {
      if (tls == null) {
        target.position(Math.max(0, socket.read(target, 0, maxBytes)));
      } else {
        readCiphertext(tls);
      }
    } catch (IOException | RuntimeException e) {
      failure = e;
    }
  }

  private void readCiphertext(BulkTls decrypter) throws IOException {
    ByteBuffer ciphertext = CIPHERTEXT.get();
    int byteCount = CIPHERTEXT_BYTES;
    for (int remainingBytes = maxBytes;
        byteCount == CIPHERTEXT_BYTES && remainingBytes > 0;
        remainingBytes -= byteCount) {
      byteCount = socket.read(ciphertext.clear(), 0, Math.min(CIPHERTEXT_BYTES, remainingBytes));
      if (byteCount > 0) {
        decrypter.decrypt(ciphertext.limit(byteCount), target);
      }
    }
    isEndOfInput = decrypter.isInboundDone();
  }

  void deliverInput() {
    connection.onReadAhead(input.writerIndex(target.position()), failure, isEndOfInput);
  }

  void discardInput() {
    input.release();
  }
}
