package io.lumen.experiments.peers;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Generates the meters' records and checks answers against them. A record is a big-endian sequence
 * number and 200 pseudo-random bytes that depend on the meter and the sequence.
 */
final class MeterModel {
  private static final int VALUE_BYTES = 200;

  private final AtomicLongArray acknowledgedSequences;

  MeterModel(int meterCount) {
    acknowledgedSequences = new AtomicLongArray(meterCount);
  }

  static String formatKey(int meter) {
    return "meter-" + Integer.toString(1_000_000_000 + meter).substring(2);
  }

  static byte[] createRecord(int meter, long sequence) {
    ByteBuffer record = ByteBuffer.allocate(Long.BYTES + VALUE_BYTES).putLong(sequence);
    SplittableRandom random = new SplittableRandom(sequence << Integer.SIZE | meter);
    while (record.hasRemaining()) {
      record.putLong(random.nextLong());
    }
    return record.array();
  }

  static long getSequence(byte[] record) {
    return record == null ? 0 : ByteBuffer.wrap(record).getLong();
  }

  long getAcknowledgedSequence(int meter) {
    return acknowledgedSequences.get(meter);
  }

  void recordAcknowledgement(int meter, long sequence) {
    acknowledgedSequences.setRelease(meter, sequence);
  }

  /** Returns whether the record is intact, at least {@code minSequence}, and was ever sent. */
  boolean isCorrect(int meter, long minSequence, byte[] record) {
    long sequence = getSequence(record);
    return sequence >= minSequence
        && sequence <= getAcknowledgedSequence(meter) + 1
        && (record == null || Arrays.equals(record, createRecord(meter, sequence)));
  }
}
