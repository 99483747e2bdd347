package io.lumen.protocol;

import com.dynatrace.hash4j.hashing.ByteAccess;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.ByteBuffer;
import java.util.Objects;

/**
 * The one record encoding, shared by the client, the wire, the table and the log.
 *
 * <pre>
 *  0  int32  descriptor: key length (bits 0-8), value length (9-25), tombstone (26),
 *            generation (27-31)
 *  4  int64  sequence, or ABSENT
 * 12  int64  value hash, computed once by the encoder
 * 20  uint32 receive time, or the writer's time, in Unix seconds; 0 if unknown
 * 24  key bytes, then value bytes
 *     int64  trailer, if the key length field is the length XOR 256
 * </pre>
 *
 * <p>If the descriptor's generation is 0, the <em>trailer</em> has the generation in bits 0 to 42,
 * and above them the delay of {@link WriterTimes}. Otherwise it is a reset time of release 0.3.0,
 * which is ignored. An encoder uses it only for a writer's time, or a generation above {@link
 * Generations#MAX_COUNT}.
 *
 * <p>Versions are ordered by generation, sequence, tombstone and value hash. The receive time is no
 * part of a version, so equal versions may differ in their bytes; {@link #compareCopies} decides
 * which stays. A <em>tombstone</em> has no value and the value hash 0. A <em>reset marker</em> is a
 * tombstone with the sequence {@link #ABSENT} and a generation above 0, which makes it the lowest
 * version of that generation.
 *
 * <p>A <em>version entry</em> is a record without its value bytes: it keeps every other field. A
 * key to look up is a version entry with the sequence {@link #ABSENT}. Every buffer is
 * little-endian, and no method changes the position of a buffer that it reads.
 */
public final class Records {
  public static final int HEADER_BYTES = 24;
  public static final int TRAILER_BYTES = Long.BYTES;
  public static final int MAX_BYTES =
      HEADER_BYTES + Limits.MAX_KEY_BYTES + Limits.MAX_VALUE_BYTES + TRAILER_BYTES;

  /** The sequence of a key that was never written; lower than every real sequence. */
  public static final long ABSENT = -1;

  public static final int SEQUENCE_OFFSET = 4;
  public static final int VALUE_HASH_OFFSET = 12;
  public static final int RECEIVE_TIME_OFFSET = 20;

  private static final int KEY_LENGTH_BITS = 9;
  private static final int VALUE_LENGTH_BITS = 17;

  /** Keys have 1 to 256 bytes, so this bit of the key length field minus 1 is free. */
  private static final int TRAILER_FLAG = 1 << (KEY_LENGTH_BITS - 1);

  private static final int VALUE_LENGTH_MASK = ((1 << VALUE_LENGTH_BITS) - 1) << KEY_LENGTH_BITS;

  private static final int TOMBSTONE_FLAG = 1 << (KEY_LENGTH_BITS + VALUE_LENGTH_BITS);
  private static final int GENERATION_SHIFT = KEY_LENGTH_BITS + VALUE_LENGTH_BITS + 1;
  private static final int GENERATION_MASK = -1 << GENERATION_SHIFT;

  /**
   * The receive time of a client's record that a home must store as 0. In a client's write, 0 asks
   * for the home's clock.
   */
  private static final int RESTORED_UNKNOWN_TIME = -1;

  /** Part of the stored format: it orders conflicting versions and scan cursors. */
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  static final ByteAccess<ByteBuffer> BUFFER_ACCESS =
      new ByteAccess<>() {
        @Override
        public byte getByte(ByteBuffer buffer, long index) {
          return buffer.get((int) index);
        }

        @Override
        public int getInt(ByteBuffer buffer, long index) {
          return buffer.getInt((int) index);
        }

        @Override
        public long getLong(ByteBuffer buffer, long index) {
          return buffer.getLong((int) index);
        }
      };

  private static final long FINGERPRINT_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private Records() {}

  public static int getKeyLength(ByteBuffer buffer, int offset) {
    return decodeKeyLength(buffer.getInt(offset));
  }

  public static int decodeKeyLength(int descriptor) {
    return ((descriptor - 1) & (TRAILER_FLAG - 1)) + 1;
  }

  public static int getValueLength(ByteBuffer buffer, int offset) {
    return (buffer.getInt(offset) & VALUE_LENGTH_MASK) >>> KEY_LENGTH_BITS;
  }

  /** Returns the encoded size, header included. */
  public static int getSize(ByteBuffer buffer, int offset) {
    return decodeSize(buffer.getInt(offset));
  }

  public static int decodeSize(int descriptor) {
    return decodeValueEnd(descriptor) + (hasTrailer(descriptor) ? TRAILER_BYTES : 0);
  }

  /** Returns the encoded size of a record with these fields. */
  public static int computeSize(int keyLength, long generation, int valueLength) {
    return computeSize(keyLength, generation, WriterTimes.NONE, valueLength);
  }

  /** Returns the encoded size of a record with these fields. */
  public static int computeSize(int keyLength, long generation, long writerTime, int valueLength) {
    return HEADER_BYTES
        + keyLength
        + valueLength
        + (needsTrailer(generation, writerTime) ? TRAILER_BYTES : 0);
  }

  /** Returns whether a record with these fields has a trailer, which needs feature level 4. */
  public static boolean needsTrailer(long generation, long writerTime) {
    return generation > Generations.MAX_COUNT || writerTime != WriterTimes.NONE;
  }

  /** Returns the distance from the start of the record to the end of its value. */
  public static int getValueEnd(ByteBuffer buffer, int offset) {
    return decodeValueEnd(buffer.getInt(offset));
  }

  public static int decodeValueEnd(int descriptor) {
    return HEADER_BYTES
        + decodeKeyLength(descriptor)
        + ((descriptor & VALUE_LENGTH_MASK) >>> KEY_LENGTH_BITS);
  }

  static boolean hasTrailer(int descriptor) {
    return ((descriptor - 1) & TRAILER_FLAG) != 0;
  }

  /** Returns whether the generation is in the trailer, so that the descriptor does not show it. */
  public static boolean hasGenerationTrailer(int descriptor) {
    return hasTrailer(descriptor) && (descriptor & GENERATION_MASK) == 0;
  }

  public static long getGeneration(ByteBuffer buffer, int offset) {
    return decodeGeneration(buffer.getInt(offset), getTrailer(buffer, offset));
  }

  /** Returns 0 unless {@link #hasGenerationTrailer}. */
  static long getTrailer(ByteBuffer buffer, int offset) {
    int descriptor = buffer.getInt(offset);
    return hasGenerationTrailer(descriptor)
        ? buffer.getLong(offset + decodeValueEnd(descriptor))
        : 0;
  }

  /** {@code trailer} must be 0 unless {@link #hasGenerationTrailer}. */
  public static long decodeGeneration(int descriptor, long trailer) {
    return descriptor >>> GENERATION_SHIFT | (trailer & Generations.MAX);
  }

  /** Returns whether the record is a tombstone, which includes a reset marker. */
  public static boolean isTombstone(ByteBuffer buffer, int offset) {
    return decodeTombstone(buffer.getInt(offset));
  }

  public static boolean decodeTombstone(int descriptor) {
    return (descriptor & TOMBSTONE_FLAG) != 0;
  }

  public static boolean isResetMarker(ByteBuffer buffer, int offset) {
    return isTombstone(buffer, offset) && getSequence(buffer, offset) == ABSENT;
  }

  /**
   * Returns the writer's time, or else the Unix seconds at which a home first stored the version,
   * or 0 if unknown.
   */
  public static long getReceiveTime(ByteBuffer buffer, int offset) {
    return Integer.toUnsignedLong(buffer.getInt(offset + RECEIVE_TIME_OFFSET));
  }

  /** Orders two copies of one version, of which the one with the earliest time counts. */
  public static boolean isReceivedEarlier(
      ByteBuffer left, int leftOffset, ByteBuffer right, int rightOffset) {
    return compareTimes(getReceiveTime(left, leftOffset), getReceiveTime(right, rightOffset)) > 0;
  }

  /** The earlier time ranks higher. */
  private static int compareTimes(long left, long right) {
    return Long.compare(right, left);
  }

  /** Returns the content of the receive time field for a clock reading. It is never 0. */
  public static int encodeReceiveTime(long unixMillis) {
    return (int) Math.max(1, Math.min(unixMillis / 1000, 0xFFFF_FFFFL));
  }

  /** Makes the homes store a client's record with {@code unixSeconds} as its receive time. */
  public static void setRestoredReceiveTime(ByteBuffer buffer, int offset, long unixSeconds) {
    buffer.putInt(
        offset + RECEIVE_TIME_OFFSET, unixSeconds == 0 ? RESTORED_UNKNOWN_TIME : (int) unixSeconds);
  }

  /** Gives a home's copy of a client's record its arrival at {@code currentTime}. */
  public static void stampArrival(ByteBuffer buffer, int offset, int currentTime) {
    int recordTime = buffer.getInt(offset + RECEIVE_TIME_OFFSET);
    long trailer = recordTime == 0 ? 0 : getTrailer(buffer, offset);
    if (WriterTimes.hasDelay(trailer)) {
      buffer.putLong(
          offset + getValueEnd(buffer, offset),
          WriterTimes.stampTrailer(trailer, recordTime, currentTime));
    } else {
      buffer.putInt(offset + RECEIVE_TIME_OFFSET, resolveReceiveTime(recordTime, currentTime));
    }
  }

  /**
   * Returns the receive time field that a home stores for a client's record without a writer's
   * time: {@code currentTime}, unless the record restores an earlier one.
   */
  public static int resolveReceiveTime(int recordTime, int currentTime) {
    if (recordTime == 0) {
      return currentTime;
    } else if (recordTime == RESTORED_UNKNOWN_TIME) {
      return 0;
    }
    return Integer.compareUnsigned(recordTime, currentTime) < 0 ? recordTime : currentTime;
  }

  public static long getSequence(ByteBuffer buffer, int offset) {
    return buffer.getLong(offset + SEQUENCE_OFFSET);
  }

  public static long getValueHash(ByteBuffer buffer, int offset) {
    return buffer.getLong(offset + VALUE_HASH_OFFSET);
  }

  /** Returns a hash of the record's version and value, which is never 0. Times do not count. */
  public static int computeFingerprint(ByteBuffer buffer, int offset) {
    long hash = isTombstone(buffer, offset) ? 1 : getValueHash(buffer, offset);
    hash = (hash ^ hash >>> 32) * FINGERPRINT_MULTIPLIER + getGeneration(buffer, offset);
    hash = (hash ^ hash >>> 32) * FINGERPRINT_MULTIPLIER + getSequence(buffer, offset);
    return (int) (((hash ^ hash >>> 32) * FINGERPRINT_MULTIPLIER) >>> 32) | 1;
  }

  /** Returns what {@link #getValueHash} returns for a record with this value. */
  public static long hashValue(ByteBuffer buffer, int valueOffset, int valueLength) {
    return hashRange(buffer, valueOffset, valueLength);
  }

  public static byte[] copyKey(ByteBuffer buffer, int offset) {
    byte[] key = new byte[getKeyLength(buffer, offset)];
    buffer.get(offset + HEADER_BYTES, key);
    return key;
  }

  public static byte[] copyValue(ByteBuffer buffer, int offset) {
    byte[] value = new byte[getValueLength(buffer, offset)];
    buffer.get(offset + HEADER_BYTES + getKeyLength(buffer, offset), value);
    return value;
  }

  /** Returns the 64-bit hash of the record's key, which is the same on every node. */
  public static long hashKey(ByteBuffer buffer, int offset) {
    return hashKey(buffer, offset + HEADER_BYTES, getKeyLength(buffer, offset));
  }

  /** Returns the same hash for a key in a range of a little-endian buffer. */
  public static long hashKey(ByteBuffer buffer, int keyOffset, int keyLength) {
    return hashRange(buffer, keyOffset, keyLength);
  }

  /** Returns the same hash for a key in any memory. */
  public static <T> long hashKey(T input, long keyOffset, int keyLength, ByteAccess<T> access) {
    return HASHER.hashBytesToLong(input, keyOffset, keyLength, access);
  }

  /** The hasher reads an array several times faster than a buffer. */
  private static long hashRange(ByteBuffer buffer, int offset, int length) {
    if (!buffer.hasArray()) {
      return HASHER.hashBytesToLong(buffer, offset, length, BUFFER_ACCESS);
    }
    Objects.checkFromIndexSize(offset, length, buffer.limit());
    return HASHER.hashBytesToLong(buffer.array(), buffer.arrayOffset() + offset, length);
  }

  /** Returns the partition of the record's key. */
  public static int computePartition(ByteBuffer buffer, int offset) {
    return Partitions.compute(buffer, offset + HEADER_BYTES, getKeyLength(buffer, offset));
  }

  public static boolean haveSameKey(
      ByteBuffer left, int leftOffset, ByteBuffer right, int rightOffset) {
    int length = getKeyLength(left, leftOffset);
    if (length != getKeyLength(right, rightOffset)) {
      return false;
    }
    // Words are read backwards from the end of the key. The last one may start in the header, whose
    // bytes are its low ones and are shifted out.
    for (; length > 0; length -= Long.BYTES) {
      int wordOffset = HEADER_BYTES + length - Long.BYTES;
      long difference =
          left.getLong(leftOffset + wordOffset) ^ right.getLong(rightOffset + wordOffset);
      if (difference >>> (Byte.SIZE * Math.max(0, Long.BYTES - length)) != 0) {
        return false;
      }
    }
    return true;
  }

  /** Orders two versions of one key by the fields that digests cover. */
  public static int compareVersions(
      ByteBuffer left, int leftOffset, ByteBuffer right, int rightOffset) {
    int order = compareIgnoringValues(left, leftOffset, right, rightOffset);
    return order != 0
        ? order
        : Long.compare(getValueHash(left, leftOffset), getValueHash(right, rightOffset));
  }

  /**
   * Orders two stored copies of one key, which may be version entries. The higher one replaces the
   * other. Among copies of one sequence that is a conflict marker, or else the one received first,
   * because a home that lacked it has accepted the other as new. A client's record has no receive
   * time yet, and is no copy.
   */
  public static int compareCopies(
      ByteBuffer left, int leftOffset, ByteBuffer right, int rightOffset) {
    int order = compareIgnoringValues(left, leftOffset, right, rightOffset);
    if (order == 0) {
      order =
          Boolean.compare(
              ConflictMarkers.isMarker(left, leftOffset),
              ConflictMarkers.isMarker(right, rightOffset));
    }
    if (order == 0) {
      order =
          compareTimes(
              WriterTimes.getArrivalTime(left, leftOffset),
              WriterTimes.getArrivalTime(right, rightOffset));
    }
    if (order == 0) {
      order = Long.compare(getValueHash(left, leftOffset), getValueHash(right, rightOffset));
    }
    return order != 0
        ? order
        : compareTimes(getReceiveTime(left, leftOffset), getReceiveTime(right, rightOffset));
  }

  /** As {@link #compareCopies}, for whole records: their values decide if the hashes are equal. */
  public static int compareCopiesWithValues(
      ByteBuffer left, int leftOffset, ByteBuffer right, int rightOffset) {
    int order = compareCopies(left, leftOffset, right, rightOffset);
    return order != 0 ? order : compareValues(left, leftOffset, right, rightOffset);
  }

  /**
   * Returns whether two whole records of one key have the same version and value. Equal hashes do
   * not prove that: the writer supplies them, and collisions are easy to construct.
   */
  public static boolean isDuplicate(
      ByteBuffer left, int leftOffset, ByteBuffer right, int rightOffset) {
    return compareVersions(left, leftOffset, right, rightOffset) == 0
        && compareValues(left, leftOffset, right, rightOffset) == 0;
  }

  /** Orders the values of one key by length, then by int64 words, then by the remaining bytes. */
  private static int compareValues(
      ByteBuffer left, int leftOffset, ByteBuffer right, int rightOffset) {
    int size = getValueEnd(left, leftOffset);
    int order = Integer.compare(size, getValueEnd(right, rightOffset));
    int index = HEADER_BYTES + getKeyLength(left, leftOffset);
    if (order == 0
        && left.slice(leftOffset + index, size - index)
            .equals(right.slice(rightOffset + index, size - index))) {
      return 0; // The usual result, which the library finds with vector instructions.
    }
    for (; order == 0 && index + Long.BYTES <= size; index += Long.BYTES) {
      order = Long.compare(left.getLong(leftOffset + index), right.getLong(rightOffset + index));
    }
    for (; order == 0 && index < size; index++) {
      order = Byte.compare(left.get(leftOffset + index), right.get(rightOffset + index));
    }
    return order;
  }

  /** Orders by generation, sequence and tombstone. Unequal versions that tie here conflict. */
  public static int compareIgnoringValues(
      ByteBuffer left, int leftOffset, ByteBuffer right, int rightOffset) {
    int order = compareGenerations(left, leftOffset, right, rightOffset);
    if (order == 0) {
      order = Long.compare(getSequence(left, leftOffset), getSequence(right, rightOffset));
    }
    return order != 0
        ? order
        : Boolean.compare(isTombstone(left, leftOffset), isTombstone(right, rightOffset));
  }

  public static int compareGenerations(
      ByteBuffer left, int leftOffset, ByteBuffer right, int rightOffset) {
    return Long.compare(getGeneration(left, leftOffset), getGeneration(right, rightOffset));
  }

  /**
   * Encodes a live record of generation 0 from ranges of little-endian buffers. The caller has
   * checked the limits.
   */
  public static void append(
      ByteSink sink,
      ByteBuffer key,
      int keyOffset,
      int keyLength,
      long sequence,
      ByteBuffer value,
      int valueOffset,
      int valueLength) {
    long valueHash = sequence == ABSENT ? 0 : hashValue(value, valueOffset, valueLength);
    int offset = sink.reserve(HEADER_BYTES + keyLength + valueLength);
    sink.getBuffer()
        .putInt(offset, keyLength | valueLength << KEY_LENGTH_BITS)
        .putLong(offset + SEQUENCE_OFFSET, sequence)
        .putLong(offset + VALUE_HASH_OFFSET, valueHash)
        .putInt(offset + RECEIVE_TIME_OFFSET, 0)
        .put(offset + HEADER_BYTES, key, keyOffset, keyLength)
        .put(offset + HEADER_BYTES + keyLength, value, valueOffset, valueLength);
  }

  /**
   * Appends a tombstone for the record's key; with the sequence {@link #ABSENT}, a reset marker.
   */
  public static void appendTombstone(
      ByteSink sink, ByteBuffer buffer, int offset, long generation, long sequence) {
    int start = sink.getSize();
    appendAbsent(sink, buffer, offset);
    setTombstone(sink.getBuffer(), start, sequence);
    setLastGeneration(sink, start, generation);
  }

  /** Turns a key to look up into a tombstone with {@code sequence}. */
  public static void setTombstone(ByteBuffer buffer, int offset, long sequence) {
    buffer.putInt(offset, buffer.getInt(offset) | TOMBSTONE_FLAG);
    buffer.putLong(offset + SEQUENCE_OFFSET, sequence);
  }

  /**
   * Gives the record at {@code offset} a generation. It must be the last one of {@code sink}, and
   * have generation 0 and no trailer.
   */
  public static void setLastGeneration(ByteSink sink, int offset, long generation) {
    setLastGeneration(sink, offset, generation, WriterTimes.NONE);
  }

  /** As {@link #setLastGeneration(ByteSink, int, long)}, with a writer's time. */
  public static void setLastGeneration(
      ByteSink sink, int offset, long generation, long writerTime) {
    int descriptor = sink.getBuffer().getInt(offset);
    if (needsTrailer(generation, writerTime)) {
      long trailer = generation;
      if (writerTime != WriterTimes.NONE) {
        sink.getBuffer().putInt(offset + RECEIVE_TIME_OFFSET, (int) writerTime);
        trailer = WriterTimes.stampTrailer(generation, (int) writerTime, (int) writerTime);
      }
      sink.putLong(trailer).getBuffer().putInt(offset, descriptor ^ TRAILER_FLAG);
    } else {
      sink.getBuffer().putInt(offset, descriptor | (int) generation << GENERATION_SHIFT);
    }
  }

  /** Appends a copy of the record. */
  public static void appendCopy(ByteSink sink, ByteBuffer buffer, int offset) {
    sink.put(buffer, offset, getSize(buffer, offset));
  }

  /** Appends a copy of the record that has {@code generation}, in its shortest encoding. */
  public static void appendWithGeneration(
      ByteSink sink, ByteBuffer buffer, int offset, long generation) {
    int start = sink.getSize();
    sink.putInt(clearTrailerFlag(buffer.getInt(offset)) & ~GENERATION_MASK);
    sink.put(buffer, offset + SEQUENCE_OFFSET, getValueEnd(buffer, offset) - SEQUENCE_OFFSET);
    setLastGeneration(sink, start, generation);
  }

  /** Copies the record with only the first {@code valueLength} bytes of its longer value. */
  public static ByteBuffer copyTruncated(ByteBuffer buffer, int offset, int valueLength) {
    int valueEnd = getValueEnd(buffer, offset);
    int prefixBytes = HEADER_BYTES + getKeyLength(buffer, offset) + valueLength;
    var sink = new ByteSink(prefixBytes + TRAILER_BYTES);
    sink.putInt((buffer.getInt(offset) & ~VALUE_LENGTH_MASK) | valueLength << KEY_LENGTH_BITS);
    sink.put(buffer, offset + SEQUENCE_OFFSET, prefixBytes - SEQUENCE_OFFSET);
    sink.put(buffer, offset + valueEnd, getSize(buffer, offset) - valueEnd);
    return sink.toBuffer();
  }

  private static int clearTrailerFlag(int descriptor) {
    return descriptor ^ (hasTrailer(descriptor) ? TRAILER_FLAG : 0);
  }

  /** Returns the descriptor of the version entry of a record with {@code descriptor}. */
  public static int computeVersionDescriptor(int descriptor) {
    return (hasGenerationTrailer(descriptor) ? descriptor : clearTrailerFlag(descriptor))
        & ~VALUE_LENGTH_MASK;
  }

  /** Appends the record's version entry. */
  public static void appendVersion(ByteSink sink, ByteBuffer buffer, int offset) {
    int descriptor = buffer.getInt(offset);
    sink.putInt(computeVersionDescriptor(descriptor));
    sink.put(
        buffer,
        offset + SEQUENCE_OFFSET,
        HEADER_BYTES - SEQUENCE_OFFSET + decodeKeyLength(descriptor));
    if (hasGenerationTrailer(descriptor)) {
      sink.putLong(buffer.getLong(offset + decodeValueEnd(descriptor)));
    }
  }

  /** Appends the version entry that stands for "no version of this record's key". */
  public static void appendAbsent(ByteSink sink, ByteBuffer buffer, int offset) {
    append(sink, buffer, offset + HEADER_BYTES, getKeyLength(buffer, offset), ABSENT, buffer, 0, 0);
  }

  /**
   * Returns the size of the record at {@code offset}.
   *
   * @throws ProtocolException if it is malformed, has a sequence below {@code minSequence} and is
   *     no reset marker, or extends past {@code limit}
   */
  public static int checkRecord(ByteBuffer buffer, int offset, int limit, long minSequence) {
    if (limit - offset < HEADER_BYTES) {
      throw new ProtocolException("Truncated record header: remainingBytes=" + (limit - offset));
    }
    int size = getSize(buffer, offset);
    if (size > limit - offset
        || getValueLength(buffer, offset) > Limits.MAX_VALUE_BYTES
        || !hasValidVersion(buffer, offset, minSequence)) {
      throw new ProtocolException(
          "Malformed record: descriptor=0x%08x, keyLength=%d, valueLength=%d, sequence=%d, remainingBytes=%d"
              .formatted(
                  buffer.getInt(offset),
                  getKeyLength(buffer, offset),
                  getValueLength(buffer, offset),
                  getSequence(buffer, offset),
                  limit - offset));
    }
    return size;
  }

  /** Returns whether the descriptor is that of a record which only a real sequence makes valid. */
  static boolean requiresSequence(int descriptor) {
    return hasTrailer(descriptor) || (descriptor & GENERATION_MASK) != 0;
  }

  private static boolean hasValidVersion(ByteBuffer buffer, int offset, long minSequence) {
    long sequence = getSequence(buffer, offset);
    if (!isTombstone(buffer, offset)) {
      return sequence >= (requiresSequence(buffer.getInt(offset)) ? 0 : minSequence);
    }
    return getValueLength(buffer, offset) == 0
        && getValueHash(buffer, offset) == 0
        && sequence >= (getGeneration(buffer, offset) > 0 ? ABSENT : 0);
  }
}
