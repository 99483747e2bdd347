package io.lumen.resp;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.lumen.protocol.Limits;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Recognizes, a word at a time, the request that meters send: a complete and valid {@code
 * METER.PUT} in upper case. Every other input, and every error, is left to {@link RequestParser}.
 */
final class PutFastPath {
  static final int NO_MATCH = -1;

  private static final ByteBuffer PREFIX =
      ByteBuffer.wrap("*4\r\n$9\r\nMETER.PUT\r\n".getBytes(US_ASCII))
          .order(ByteOrder.LITTLE_ENDIAN);
  private static final int PREFIX_BYTES = PREFIX.limit();

  /** The prefix's last word overlaps its second. */
  private static final int LAST_WORD_OFFSET = PREFIX_BYTES - Long.BYTES;

  private static final long FIRST_WORD = PREFIX.getLong(0);
  private static final long SECOND_WORD = PREFIX.getLong(Long.BYTES);
  private static final long LAST_WORD = PREFIX.getLong(LAST_WORD_OFFSET);
  private static final short CRLF = '\r' | '\n' << Byte.SIZE;

  private PutFastPath() {}

  /**
   * Returns the size of the request at the position of the little-endian {@code input}, and adds
   * its arguments to the empty {@code arguments}. After {@link #NO_MATCH} they are still empty.
   */
  static int parse(ByteBuffer input, Arguments arguments) {
    int start = input.position();
    if (input.remaining() < PREFIX_BYTES
        || input.getLong(start) != FIRST_WORD
        || input.getLong(start + Long.BYTES) != SECOND_WORD
        || input.getLong(start + LAST_WORD_OFFSET) != LAST_WORD) {
      return NO_MATCH;
    }
    int size = parseBulk(input, PREFIX_BYTES, 1, Limits.MAX_KEY_BYTES, arguments);
    size = parseBulk(input, size, 0, Command.MAX_SEQUENCE_BYTES, arguments);
    size = parseBulk(input, size, 0, Limits.MAX_VALUE_BYTES, arguments);
    if (size == NO_MATCH) {
      arguments.clear();
    }
    return size;
  }

  /** Returns where the bulk string at {@code offset} ends; both count from the request's start. */
  private static int parseBulk(
      ByteBuffer input, int offset, int minLength, int maxLength, Arguments arguments) {
    if (offset == NO_MATCH || input.remaining() - offset < Long.BYTES) {
      return NO_MATCH;
    }
    // The header of the longest value fills one word exactly. Zeros are shifted in behind it.
    long word = input.getLong(input.position() + offset);
    if ((byte) word != '$') {
      return NO_MATCH;
    }
    int length = 0;
    int digitCount = 0;
    for (word >>>= Byte.SIZE; (byte) word >= '0' && (byte) word <= '9'; word >>>= Byte.SIZE) {
      length = 10 * length + (byte) word - '0';
      digitCount++;
    }
    int contentOffset = offset + 1 + digitCount + Short.BYTES;
    if (digitCount == 0
        || (short) word != CRLF
        || length < minLength
        || length > maxLength
        || input.remaining() - contentOffset < length + Short.BYTES
        || input.getShort(input.position() + contentOffset + length) != CRLF) {
      return NO_MATCH;
    }
    arguments.add(contentOffset, length);
    return contentOffset + length + Short.BYTES;
  }
}
