package io.lumen.resp;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.lumen.client.RecordList;
import io.lumen.gateway.Backend;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Records;
import io.lumen.protocol.WriterTimes;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The fast path for what meters send: consecutive, complete and valid {@code METER.PUT}s and {@code
 * METER.PUTAT}s in upper case. It parses them a word at a time, and lets {@link CommandPipeline}
 * treat them as one entry. Every other input, and every error, is left to {@link RequestParser}.
 * Instances are reused.
 */
final class PutBatch {
  static final int MAX_COUNT = 64;

  /** A batch ends at this size, which bounds by how much it can exceed the write budget. */
  private static final int MAX_ENCODED_BYTES = 16 << 10;

  private static final Prefix PUT = Prefix.encode("*4\r\n$9\r\nMETER.PUT\r\n");
  private static final Prefix PUT_AT = Prefix.encode("*5\r\n$11\r\nMETER.PUTAT\r\n");
  private static final short CRLF = '\r' | '\n' << Byte.SIZE;

  /** The 16 to 24 bytes before a command's arguments. The last word overlaps the second. */
  private record Prefix(int length, long firstWord, long secondWord, long lastWord) {
    static Prefix encode(String text) {
      ByteBuffer bytes = ByteBuffer.wrap(text.getBytes(US_ASCII)).order(ByteOrder.LITTLE_ENDIAN);
      return new Prefix(
          bytes.limit(),
          bytes.getLong(0),
          bytes.getLong(Long.BYTES),
          bytes.getLong(bytes.limit() - Long.BYTES));
    }

    boolean matches(ByteBuffer input, int offset) {
      return input.limit() - offset >= length
          && input.getLong(offset) == firstWord
          && input.getLong(offset + Long.BYTES) == secondWord
          && input.getLong(offset + length - Long.BYTES) == lastWord;
    }
  }

  private final int[] keyOffsets = new int[MAX_COUNT];
  private final int[] keyLengths = new int[MAX_COUNT];
  private final int[] keyHashes = new int[MAX_COUNT];
  private final VersionParser versionParser = new VersionParser();
  private final long[] generations = new long[MAX_COUNT];
  private final long[] sequences = new long[MAX_COUNT];
  private final long[] writerTimes = new long[MAX_COUNT];
  private final int[] valueOffsets = new int[MAX_COUNT];
  private final int[] valueLengths = new int[MAX_COUNT];
  private int count;
  private int encodedByteCount;

  /** The bulk string that was parsed last. */
  private int bulkOffset;

  private int bulkLength;

  /**
   * Parses up to {@code maxCount} commands at the position of the little-endian {@code input},
   * which it does not change; returns whether there is at least one. It stops before a command
   * whose generation or time {@code backend} refuses.
   */
  boolean parse(ByteBuffer input, int maxCount, Backend backend) {
    count = 0;
    encodedByteCount = 0;
    int offset = input.position();
    while (count < maxCount
        && encodedByteCount < MAX_ENCODED_BYTES
        && parseCommand(input, offset)
        && isWritable(generations[count], writerTimes[count], backend)) {
      keyHashes[count] = (int) Records.hashKey(input, keyOffsets[count], keyLengths[count]);
      encodedByteCount +=
          Records.computeSize(
              keyLengths[count], generations[count], writerTimes[count], valueLengths[count]);
      count++;
      offset = getBulkEnd();
    }
    return count > 0;
  }

  private static boolean isWritable(long generation, long writerTime, Backend backend) {
    try {
      backend.checkWritable(generation, writerTime);
      return true;
    } catch (IllegalArgumentException e) {
      return false;
    }
  }

  private boolean parseCommand(ByteBuffer input, int offset) {
    boolean hasTime = !PUT.matches(input, offset);
    if ((hasTime && !PUT_AT.matches(input, offset))
        || !parseBulk(input, offset + (hasTime ? PUT_AT : PUT).length(), 1, Limits.MAX_KEY_BYTES)) {
      return false;
    }
    keyOffsets[count] = bulkOffset;
    keyLengths[count] = bulkLength;
    writerTimes[count] = WriterTimes.NONE;
    if (!parseBulk(input, getBulkEnd(), 1, Command.MAX_VERSION_BYTES)
        || !versionParser.tryParse(input, bulkOffset, bulkLength)
        || (hasTime && !parseTime(input))
        || !parseBulk(input, getBulkEnd(), 0, Limits.MAX_VALUE_BYTES)) {
      return false;
    }
    generations[count] = versionParser.getGeneration();
    sequences[count] = versionParser.getSequence();
    valueOffsets[count] = bulkOffset;
    valueLengths[count] = bulkLength;
    return true;
  }

  private boolean parseTime(ByteBuffer input) {
    if (!parseBulk(input, getBulkEnd(), 1, Command.MAX_VERSION_BYTES)) {
      return false;
    }
    try {
      writerTimes[count] =
          WriterTimes.checkRange(Arguments.parseDigits(input, bulkOffset, bulkLength));
      return true;
    } catch (IllegalArgumentException e) {
      return false;
    }
  }

  private boolean parseBulk(ByteBuffer input, int offset, int minLength, int maxLength) {
    // The header of the longest value fills one word exactly. Zeros are shifted in behind it.
    long word = input.limit() - offset < Long.BYTES ? 0 : input.getLong(offset);
    if ((byte) word != '$') {
      return false;
    }
    int length = 0;
    int digitCount = 0;
    for (word >>>= Byte.SIZE; (byte) word >= '0' && (byte) word <= '9'; word >>>= Byte.SIZE) {
      length = 10 * length + (byte) word - '0';
      digitCount++;
    }
    bulkOffset = offset + 1 + digitCount + Short.BYTES;
    bulkLength = length;
    return digitCount > 0
        && (short) word == CRLF
        && length >= minLength
        && length <= maxLength
        && getBulkEnd() <= input.limit()
        && input.getShort(bulkOffset + length) == CRLF;
  }

  private int getBulkEnd() {
    return bulkOffset + bulkLength + Short.BYTES;
  }

  int getCount() {
    return count;
  }

  int getEncodedByteCount() {
    return encodedByteCount;
  }

  int computePartition(ByteBuffer input, int index) {
    return Partitions.compute(input, keyOffsets[index], keyLengths[index]);
  }

  /** Returns the array whose first {@link #getCount} elements are the keys' hashes. */
  int[] getKeyHashes() {
    return keyHashes;
  }

  /** Moves the first {@code consumedCount} commands from the parsed input to {@code records}. */
  void consume(ByteBuffer input, int consumedCount, RecordList records) {
    for (int index = 0; index < consumedCount; index++) {
      records.add(
          input,
          keyOffsets[index],
          keyLengths[index],
          generations[index],
          sequences[index],
          writerTimes[index],
          input,
          valueOffsets[index],
          valueLengths[index]);
    }
    int last = consumedCount - 1;
    input.position(valueOffsets[last] + valueLengths[last] + Short.BYTES);
  }
}
