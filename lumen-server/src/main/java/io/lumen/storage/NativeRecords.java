package io.lumen.storage;

import static org.agrona.UnsafeApi.getInt;
import static org.agrona.UnsafeApi.getLong;
import static org.agrona.UnsafeApi.putInt;
import static org.agrona.UnsafeApi.putLong;

import io.lumen.protocol.Records;
import io.lumen.protocol.WriterTimes;

/** The methods of {@link Records} that every write needs, for validated records by address. */
final class NativeRecords {
  private NativeRecords() {}

  static long getSequence(long record) {
    return getLong(record + Records.SEQUENCE_OFFSET);
  }

  static long getValueHash(long record) {
    return getLong(record + Records.VALUE_HASH_OFFSET);
  }

  static int getTimeField(long record) {
    return getInt(record + Records.RECEIVE_TIME_OFFSET);
  }

  static long getGeneration(int descriptor, long record) {
    return Records.decodeGeneration(descriptor, getTrailer(descriptor, record));
  }

  /** See {@link RecordTable#computeDigest}. */
  static long computeDigest(long keyHash, long record) {
    int descriptor = getInt(record);
    return RecordTable.computeDigest(
        keyHash,
        getGeneration(descriptor, record),
        Records.decodeTombstone(descriptor),
        getSequence(record),
        getValueHash(record));
  }

  static boolean hasWriterTime(long record) {
    return getTimeField(record) != 0 && WriterTimes.hasDelay(getTrailer(getInt(record), record));
  }

  /**
   * As {@link Records#stampArrival} for the copy of {@code record} at {@code copy}, unless {@code
   * receiveTime} is {@link RecordTable#KEEP_RECEIVE_TIME}. Returns the copy's time.
   */
  static long stampArrival(long record, long copy, int receiveTime) {
    int time = getTimeField(record);
    if (receiveTime == RecordTable.KEEP_RECEIVE_TIME) {
      return Integer.toUnsignedLong(time);
    } else if (hasWriterTime(record)) {
      int descriptor = getInt(record);
      putLong(
          copy + Records.decodeValueEnd(descriptor),
          WriterTimes.stampTrailer(getTrailer(descriptor, record), time, receiveTime));
    } else {
      time = Records.resolveReceiveTime(time, receiveTime);
      putInt(copy + Records.RECEIVE_TIME_OFFSET, time);
    }
    return Integer.toUnsignedLong(time);
  }

  /** Compares two keys of {@code keyLength}, without entering the loop for up to 24 bytes. */
  static boolean haveSameKey(long left, long right, int keyLength) {
    int lastOffset = Records.HEADER_BYTES + keyLength - Long.BYTES;
    long difference = compareWords(left, right, lastOffset);
    if (keyLength <= Long.BYTES) { // The word's low bytes are in the header.
      return difference >>> (Byte.SIZE * (Long.BYTES - keyLength)) == 0;
    }
    difference |= compareWords(left, right, Records.HEADER_BYTES);
    if (keyLength > 2 * Long.BYTES) {
      difference |= compareWords(left, right, Records.HEADER_BYTES + Long.BYTES);
      // addExact keeps the compiler from unrolling the loop.
      for (long offset = Records.HEADER_BYTES + 2 * Long.BYTES;
          offset < lastOffset;
          offset = Math.addExact(offset, Long.BYTES)) {
        difference |= compareWords(left, right, offset);
      }
    }
    return difference == 0;
  }

  private static long compareWords(long left, long right, long offset) {
    return getLong(left + offset) ^ getLong(right + offset);
  }

  private static long getTrailer(int descriptor, long record) {
    return Records.hasGenerationTrailer(descriptor)
        ? getLong(record + Records.decodeValueEnd(descriptor))
        : 0;
  }
}
