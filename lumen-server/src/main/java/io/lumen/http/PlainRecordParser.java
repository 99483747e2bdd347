package io.lumen.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.lumen.client.RecordList;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Records;
import io.lumen.protocol.WriterTimes;
import io.netty.util.internal.SWARUtil;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Base64;

/**
 * The fast path for the usual body of a batch: valid, in ASCII, and without escape sequences. It
 * copies the strings from the body to the records. Every other body, and so every error message, is
 * left to {@link RecordJson}, which returns the same records for the bodies that this accepts.
 */
final class PlainRecordParser {
  private static final long QUOTES = SWARUtil.compilePattern((byte) '"');

  /** A number of this length fits in 64 bits, so an overflow makes it negative. */
  private static final int MAX_DIGITS = 19;

  private static final byte[] RECORDS = quote("records");
  private static final byte[] KEYS = quote("keys");
  private static final byte[] KEY = quote("key");
  private static final byte[] SEQUENCE = quote("sequence");
  private static final byte[] VALUE_BASE64 = quote("value_base64");
  private static final byte[] VALUE = quote("value");
  private static final byte[] GENERATION = quote("generation");
  private static final byte[] TIME = quote("time");

  private final ByteBuffer body;
  private final byte[] bytes;
  private final int size;
  private final RecordList records;
  private int offset;

  /** The length of the string that was parsed last. */
  private int stringLength;

  @SuppressWarnings("ByteBufferBackingArray") // A sink's buffer spans its whole array.
  private PlainRecordParser(ByteSink body, RecordList records) {
    this.body = body.getBuffer();
    this.records = records;
    bytes = this.body.array();
    size = body.getSize();
  }

  private static byte[] quote(String name) {
    return ('"' + name + '"').getBytes(US_ASCII);
  }

  /**
   * Adds the records, or without {@code hasValues} the keys, of {@code body} to the empty list
   * {@code records}. Returns false, and leaves the list empty, if the body needs the full parser.
   */
  static boolean tryParse(ByteSink body, boolean hasValues, RecordList records) {
    try {
      new PlainRecordParser(body, records).parseBody(hasValues);
      return true;
    } catch (UnsupportedInputException | IllegalArgumentException e) {
      records.clear();
      return false;
    }
  }

  private void parseBody(boolean hasValues) {
    require(trySkip('{') && trySkipName(hasValues ? RECORDS : KEYS) && trySkip('['));
    do {
      if (hasValues) {
        parseRecord();
      } else {
        parseKey();
      }
      require(records.size() <= Limits.MAX_REQUEST_RECORDS);
    } while (trySkip(','));
    require(trySkip(']') && trySkip('}') && peek() < 0);
    // The records are no larger than the body, which has the same limit.
    require(size <= Limits.MAX_REQUEST_BYTES);
  }

  private void parseKey() {
    boolean isObject = trySkip('{');
    require(!isObject || trySkipName(KEY));
    int keyOffset = parseText();
    records.addKey(body, keyOffset, stringLength);
    require(!isObject || trySkip('}'));
  }

  private void parseRecord() {
    int keyOffset = -1;
    int keyLength = 0;
    ByteBuffer value = body;
    int valueOffset = -1;
    int valueLength = 0;
    long generation = Records.ABSENT;
    long sequence = Records.ABSENT;
    long time = WriterTimes.NONE;
    require(trySkip('{'));
    do {
      if (keyOffset < 0 && trySkipName(KEY)) {
        keyOffset = parseText();
        keyLength = stringLength;
      } else if (sequence == Records.ABSENT && trySkipName(SEQUENCE)) {
        sequence = parseNumber();
      } else if (valueOffset < 0 && trySkipName(VALUE_BASE64)) {
        int start = parseString();
        value = Base64.getDecoder().decode(ByteBuffer.wrap(bytes, start, stringLength));
        valueOffset = 0;
        valueLength = value.order(ByteOrder.LITTLE_ENDIAN).limit();
      } else if (valueOffset < 0 && trySkipName(VALUE)) {
        valueOffset = parseText();
        valueLength = stringLength;
      } else if (generation == Records.ABSENT && trySkipName(GENERATION)) {
        generation = parseNumber();
      } else {
        require(time == WriterTimes.NONE && trySkipName(TIME));
        time = WriterTimes.checkRange(parseNumber());
      }
    } while (trySkip(','));
    require(trySkip('}') && keyOffset >= 0 && valueOffset >= 0);
    records.add(
        body,
        keyOffset,
        keyLength,
        Math.max(0, generation),
        sequence,
        time,
        value,
        valueOffset,
        valueLength);
  }

  /** Skips white space, and returns the next byte as unsigned, or -1 at the end. */
  private int peek() {
    for (; offset < size; offset++) {
      int next = Byte.toUnsignedInt(bytes[offset]);
      if (next > ' ' || (next != ' ' && next != '\n' && next != '\r' && next != '\t')) {
        return next;
      }
    }
    return -1;
  }

  private boolean trySkip(char symbol) {
    boolean isFound = peek() == symbol;
    offset += isFound ? 1 : 0;
    return isFound;
  }

  /** Skips {@code quotedName} and its colon, if the name is next. */
  private boolean trySkipName(byte[] quotedName) {
    peek();
    int end = Math.min(size, offset + quotedName.length);
    if (!Arrays.equals(bytes, offset, end, quotedName, 0, quotedName.length)) {
      return false;
    }
    offset = end;
    require(trySkip(':'));
    return true;
  }

  /** Parses digits without a leading zero, with or without quotation marks. */
  private long parseNumber() {
    boolean isQuoted = trySkip('"');
    int start = offset;
    long number = 0;
    for (; offset < size && bytes[offset] >= '0' && bytes[offset] <= '9'; offset++) {
      number = 10 * number + (bytes[offset] - '0');
    }
    int digitCount = offset - start;
    require(digitCount == 1 || (digitCount > 1 && digitCount <= MAX_DIGITS && bytes[start] != '0'));
    require(number >= 0);
    require(!isQuoted || (offset < size && bytes[offset++] == '"'));
    return number;
  }

  /** As {@link #parseString}, for a string of printable ASCII without a backslash. */
  private int parseText() {
    int start = parseString();
    for (int index = start; index < start + stringLength; index++) {
      require(bytes[index] >= ' ' && bytes[index] != '\\');
    }
    return start;
  }

  /** Skips to the second quotation mark, escaped or not, and returns the offset after the first. */
  private int parseString() {
    require(trySkip('"'));
    int start = offset;
    int end = findQuote(body, start, size);
    require(end < size);
    stringLength = end - start;
    offset = end + 1;
    return start;
  }

  /** Returns the offset of the first quotation mark in {@code [start, end)}, or {@code end}. */
  static int findQuote(ByteBuffer littleEndianBytes, int start, int end) {
    int offset = start;
    for (; offset <= end - Long.BYTES; offset += Long.BYTES) {
      long matches = SWARUtil.applyPattern(littleEndianBytes.getLong(offset), QUOTES);
      if (matches != 0) {
        return offset + SWARUtil.getIndex(matches, false);
      }
    }
    while (offset < end && littleEndianBytes.get(offset) != '"') {
      offset++;
    }
    return offset;
  }

  private static void require(boolean condition) {
    if (!condition) {
      throw new UnsupportedInputException();
    }
  }

  /** It has no stack trace, because valid input causes it too. */
  private static final class UnsupportedInputException extends RuntimeException {
    private static final long serialVersionUID = 1;

    UnsupportedInputException() {
      super(null, null, false, false);
    }
  }
}
