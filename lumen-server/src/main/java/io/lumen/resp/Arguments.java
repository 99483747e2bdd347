package io.lumen.resp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lumen.protocol.Frame;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Locale;

/**
 * The arguments after a command's name, as ranges of the input buffer. One instance serves all
 * requests of a connection. Ranges are stored relative to the start of the request, so they survive
 * when an incomplete request moves to another buffer.
 */
final class Arguments {
  private static final int INITIAL_CAPACITY = 8;
  private static final int MAX_RETAINED_CAPACITY = 512;
  private static final int MAX_QUOTED_BYTES = 64;

  /** The offset and the length of each argument. */
  private int[] ranges = new int[2 * INITIAL_CAPACITY];

  private int count;
  private ByteBuffer buffer = Frame.EMPTY_BODY;
  private int requestStart;

  void add(int relativeOffset, int length) {
    if (2 * count == ranges.length) {
      ranges = Arrays.copyOf(ranges, 2 * ranges.length);
    }
    ranges[2 * count] = relativeOffset;
    ranges[2 * count++ + 1] = length;
  }

  /** Locates the request at the position of {@code input}. */
  void bind(ByteBuffer input) {
    buffer = input;
    requestStart = input.position();
  }

  void clear() {
    count = 0;
    if (ranges.length > 2 * MAX_RETAINED_CAPACITY) {
      ranges = new int[2 * INITIAL_CAPACITY];
    }
  }

  /** Returns the memory of the ranges if it exceeds what an idle connection keeps, or else 0. */
  long getExcessBytes() {
    return ranges.length > 2 * MAX_RETAINED_CAPACITY ? (long) ranges.length * Integer.BYTES : 0;
  }

  int getCount() {
    return count;
  }

  ByteBuffer getBuffer() {
    return buffer;
  }

  int getOffset(int index) {
    return requestStart + ranges[2 * index];
  }

  int getLength(int index) {
    return ranges[2 * index + 1];
  }

  byte[] copyBytes(int index) {
    byte[] bytes = new byte[getLength(index)];
    buffer.get(getOffset(index), bytes);
    return bytes;
  }

  String getText(int index) {
    return new String(copyBytes(index), UTF_8);
  }

  /** Returns the argument in upper case, or "" past the last one. */
  String getKeyword(int index) {
    return index < count ? abbreviate(index).toUpperCase(Locale.ROOT) : "";
  }

  /** Returns the start of the argument, for an error message. */
  String abbreviate(int index) {
    return abbreviate(buffer, getOffset(index), getLength(index));
  }

  static String abbreviate(ByteBuffer buffer, int offset, int length) {
    return UTF_8.decode(buffer.slice(offset, Math.min(length, MAX_QUOTED_BYTES)))
        + (length > MAX_QUOTED_BYTES ? "..." : "");
  }

  /** Throws {@link IllegalArgumentException} if the argument at {@code index} is missing. */
  void checkPresent(int index, String parameter) {
    if (index >= count) {
      throw new IllegalArgumentException("syntax error: " + parameter + " is missing");
    }
  }

  /** Parses a decimal from 0 to {@code max}, or throws {@link IllegalArgumentException}. */
  long parseNumber(int index, String parameter, long max) {
    checkPresent(index, parameter);
    long value = parseDigits(buffer, getOffset(index), getLength(index));
    if (value < 0 || value > max) {
      throw new IllegalArgumentException(
          "%s must be an integer from 0 to %d, but is '%s'"
              .formatted(parameter, max, abbreviate(index)));
    }
    return value;
  }

  /** Returns a negative number unless the range is a decimal from 0 to 2^63-1. */
  static long parseDigits(ByteBuffer buffer, int start, int length) {
    long value = length == 0 ? -1 : 0;
    for (int offset = start; offset < start + length && value >= 0; offset++) {
      int digit = buffer.get(offset) - '0';
      // An overflow that passes this test makes the value negative.
      value = digit < 0 || digit > 9 || value > Long.MAX_VALUE / 10 ? -1 : 10 * value + digit;
    }
    return value;
  }
}
