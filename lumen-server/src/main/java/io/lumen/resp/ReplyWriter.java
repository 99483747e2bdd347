package io.lumen.resp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.gateway.RecordGateway;
import io.lumen.gateway.WriteResult;
import io.lumen.protocol.ConflictMarkers;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.nio.ByteBuffer;
import org.agrona.AsciiEncoding;
import org.jspecify.annotations.Nullable;

/** Encodes the replies of one connection into pooled buffers, in its protocol version. */
final class ReplyWriter {
  /** "+SAVED\r\n", which is exactly one big-endian long. */
  private static final long SAVED = ByteBuffer.wrap("+SAVED\r\n".getBytes(UTF_8)).getLong();

  private static final int CRLF = '\r' << 8 | '\n';
  private static final int INITIAL_BUFFER_BYTES = 512;
  private static final int MAX_BUFFER_BYTES = 64 << 10;
  private static final int MAX_HEADER_BYTES = 22;

  private final Channel channel;
  private final RecordGateway.Account account;
  private @Nullable ByteBuf buffer;
  private boolean isFlushNeeded;
  private int protocolVersion = 2;

  /** The capacity of all buffers so far, and of those among them that the socket has taken. */
  private long writtenByteCount;

  private long sentByteCount;
  private long flushedByteCount;

  ReplyWriter(Channel channel, RecordGateway.Account account) {
    this.channel = channel;
    this.account = account;
  }

  int getProtocolVersion() {
    return protocolVersion;
  }

  void setProtocolVersion(int version) {
    protocolVersion = version;
  }

  long getUnsentByteCount() {
    return writtenByteCount - sentByteCount;
  }

  /** Reports the unsent bytes to the gateway, which may then close any connection. */
  void updateAccount() {
    account.setOutputBytes(writtenByteCount, flushedByteCount, sentByteCount);
  }

  void writeSaved() {
    reserve(Long.BYTES).writeLong(SAVED);
  }

  /** Writes an acknowledged outcome as a simple string, and any other as an error. */
  void writeResult(WriteResult result) {
    if (result.outcome().isAcknowledged()) {
      writeSimple(result.outcome().name());
    } else {
      writeError(result.formatError());
    }
  }

  void writeSimple(String text) {
    writeLine('+', text);
  }

  void writeError(String text) {
    writeLine('-', text);
  }

  /** Writes the error for a failed Router call. Any other exception is an invariant violation. */
  void writeFailure(Throwable failure) {
    if (!(LumenException.unwrap(failure) instanceof LumenException cause)) {
      throw new IllegalStateException("A request failed without an outcome", failure);
    }
    writeError(String.valueOf(cause.getMessage()));
  }

  /** Control characters, which a client's own text could add, would end the line. */
  private void writeLine(char type, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    ByteBuf output = reserve(bytes.length + 3).writeByte(type);
    for (byte next : bytes) {
      output.writeByte(next >= 0 && next < ' ' ? ' ' : next);
    }
    output.writeShort(CRLF);
  }

  ReplyWriter writeInteger(long value) {
    writeLine(':', Long.toString(value));
    return this;
  }

  ReplyWriter writeArrayHeader(int length) {
    return writeHeader('*', length);
  }

  ReplyWriter writeMapHeader(int entryCount) {
    return protocolVersion == 2 ? writeArrayHeader(2 * entryCount) : writeHeader('%', entryCount);
  }

  /** Writes null; {@code type} is '$' or '*', the RESP2 type of the missing value. */
  void writeNull(char type) {
    if (protocolVersion == 2) {
      writeLine(type, "-1");
    } else {
      writeLine('_', "");
    }
  }

  ReplyWriter writeBulk(String text) {
    return writeBulk(text.getBytes(UTF_8));
  }

  ReplyWriter writeBulk(byte[] bytes) {
    return writeBulk(bytes, 0, bytes.length);
  }

  private ReplyWriter writeBulk(byte[] bytes, int offset, int length) {
    int minCapacity = Math.min(MAX_HEADER_BYTES + length + Short.BYTES, INITIAL_BUFFER_BYTES);
    ByteBuf output = writeDigits(reserve(minCapacity).writeByte('$'), length);
    // A long string fills the buffer and continues in the next, so that no capacity is wasted.
    int headLength = Math.min(length, output.writableBytes());
    output.writeBytes(bytes, offset, headLength);
    int tailLength = length - headLength;
    if (tailLength > 0) {
      reserve(tailLength).writeBytes(bytes, offset + headLength, tailLength);
    }
    reserve(Short.BYTES).writeShort(CRLF);
    return this;
  }

  /** Writes a bulk string, because JavaScript clients round large integer replies. */
  ReplyWriter writeDecimal(long value) {
    writeHeader('$', AsciiEncoding.digitCount(value));
    writeDigits(reserve(MAX_HEADER_BYTES), value);
    return this;
  }

  ReplyWriter writeKey(RecordList records, int index) {
    ByteBuffer source = records.getBuffer();
    int offset = records.getOffset(index);
    return writeBulk(
        source.array(),
        source.arrayOffset() + offset + Records.HEADER_BYTES,
        Records.getKeyLength(source, offset));
  }

  /** Writes an error for a conflict, because a client would take a simple string for the value. */
  ReplyWriter writeValue(RecordList records, int index) {
    if (records.isConflict(index)) {
      writeError(Outcome.CONFLICT + " " + ConflictMarkers.DESCRIPTION);
      return this;
    }
    ByteBuffer source = records.getBuffer();
    int offset = records.getOffset(index);
    int valueOffset = offset + Records.HEADER_BYTES + Records.getKeyLength(source, offset);
    return writeBulk(
        source.array(), source.arrayOffset() + valueOffset, Records.getValueLength(source, offset));
  }

  private ReplyWriter writeHeader(char type, long value) {
    writeDigits(reserve(MAX_HEADER_BYTES).writeByte(type), value);
    return this;
  }

  private static ByteBuf writeDigits(ByteBuf output, long value) {
    int digitCount = AsciiEncoding.digitCount(value);
    int start = output.writerIndex();
    long remainder = value;
    for (int offset = start + digitCount - 1; offset >= start; offset--, remainder /= 10) {
      output.setByte(offset, '0' + (int) (remainder % 10));
    }
    return output.writerIndex(start + digitCount).writeShort(CRLF);
  }

  /** Returns a buffer with this much room. Buffers are chained, so no reply is copied twice. */
  private ByteBuf reserve(int byteCount) {
    ByteBuf current = buffer;
    if (current == null || current.writableBytes() < byteCount) {
      int capacity =
          current == null
              ? INITIAL_BUFFER_BYTES
              : Math.min(MAX_BUFFER_BYTES, 4 * current.capacity());
      queueBuffer();
      current = channel.alloc().ioBuffer(Math.max(capacity, byteCount));
      buffer = current;
      writtenByteCount += current.capacity();
    }
    return current;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
  private void queueBuffer() {
    ByteBuf full = buffer;
    if (full != null) {
      buffer = null;
      int capacity = full.capacity();
      isFlushNeeded = true;
      channel
          .write(full)
          .addListener(
              _ -> {
                sentByteCount += capacity;
                updateAccount();
              });
    }
  }

  /** Sends what was written, and holds no buffer afterwards. */
  void flush() {
    queueBuffer();
    if (isFlushNeeded) {
      isFlushNeeded = false;
      flushedByteCount = writtenByteCount;
      channel.flush();
    }
  }
}
