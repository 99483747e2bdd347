package io.lumen.bench;

import io.lumen.protocol.Limits;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What one thread has sent and learned about each of its meters, and the check of every answer
 * against that. Each check returns the violation, or null.
 *
 * <p>Invariant: a lower bound is taken before its request is sent, and an upper bound after the
 * answer has arrived, so no correct execution fails a check. Not thread-safe.
 */
final class MeterLedger {
  static final int BYTES_PER_METER = 4 * Long.BYTES;

  // The fields of one slot, adjacent so that they share a cache line. Each is a highest sequence.
  private static final int SENT = 0;
  private static final int ACKNOWLEDGED = 1;
  private static final int READ = 2;

  /** Positive: refused on its only attempt. Negative: sent more than once, so it may appear. */
  private static final int REFUSED = 3;

  private static final int FIELD_COUNT = 4;

  private final MeterRange range;
  private final long baseSequence;
  private final int valueSize;
  private final long[] fields;
  private final MeterData data = new MeterData(Limits.MAX_VALUE_BYTES);

  MeterLedger(MeterRange range, long baseSequence, int valueSize) {
    this.range = range;
    this.baseSequence = baseSequence;
    this.valueSize = valueSize;
    fields = new long[Math.multiplyExact(range.count(), FIELD_COUNT)];
    Arrays.fill(fields, Records.ABSENT);
  }

  MeterRange getRange() {
    return range;
  }

  long getSent(int slot) {
    return fields[slot * FIELD_COUNT + SENT];
  }

  long getAcknowledged(int slot) {
    return fields[slot * FIELD_COUNT + ACKNOWLEDGED];
  }

  /** Returns the lowest sequence that a read which starts now may return. */
  long getHighWaterMark(int slot) {
    return Math.max(getAcknowledged(slot), fields[slot * FIELD_COUNT + READ]);
  }

  /** Returns the meter's next sequence. It skips one, which a reordered write may use later. */
  long advanceSequence(int slot) {
    long sequence = Math.max(getSent(slot), baseSequence) + 2;
    fields[slot * FIELD_COUNT + SENT] = sequence;
    return sequence;
  }

  /** Notes that a sequence may have several attempts, so that one refusal proves nothing. */
  void recordRepeat(int slot, long sequence) {
    int index = slot * FIELD_COUNT + REFUSED;
    if (sequence >= Math.abs(fields[index])) {
      fields[index] = -sequence;
    }
  }

  @Nullable String checkWrite(int slot, long sequence, long acknowledgedBefore, Outcome outcome) {
    int base = slot * FIELD_COUNT;
    if (outcome.isAcknowledged()) {
      fields[base + ACKNOWLEDGED] = Math.max(fields[base + ACKNOWLEDGED], sequence);
    }
    return switch (outcome) {
      case SAVED ->
          acknowledgedBefore > sequence
              ? "SAVED, although %d was acknowledged before it began".formatted(acknowledgedBefore)
              : null;
      case SUPERSEDED ->
          sequence >= fields[base + SENT] ? "SUPERSEDED, but no higher sequence was sent" : null;
      case CONFLICT -> "CONFLICT, but no other value was sent";
      case STALE_GENERATION -> "STALE_GENERATION, but no higher generation was sent";
      case TIMEOUT -> null;
      case UNAVAILABLE, OVERLOADED -> {
        if (sequence <= Math.abs(fields[base + REFUSED])) {
          yield null;
        }
        fields[base + REFUSED] = sequence;
        yield fields[base + READ] == sequence ? outcome + ", but a read returned it (P6)" : null;
      }
    };
  }

  @Nullable String checkRead(int slot, long highWaterMark, ByteBuffer buffer, int offset) {
    int base = slot * FIELD_COUNT;
    long sequence = Records.getSequence(buffer, offset);
    String violation = checkRecord(data, range.getMeter(slot), highWaterMark, buffer, offset);
    if (violation != null || sequence == Records.ABSENT) {
      return violation;
    }
    if (sequence > baseSequence) {
      int actualSize = Records.getValueLength(buffer, offset);
      if (sequence > fields[base + SENT]) {
        return "the sequence was never sent";
      } else if (sequence == fields[base + REFUSED]) {
        return "the write was refused (P6)";
      } else if (actualSize != valueSize) {
        return "the value has %d bytes, expected %d".formatted(actualSize, valueSize);
      }
    }
    fields[base + READ] = Math.max(fields[base + READ], sequence);
    return null;
  }

  /** The checks of a read that need only the high-water mark from before it began. */
  static @Nullable String checkRecord(
      MeterData data, int meter, long highWaterMark, ByteBuffer buffer, int offset) {
    long sequence = Records.getSequence(buffer, offset);
    if (!data.hasKey(buffer, offset, meter)) {
      return "the answer has another key";
    } else if (sequence < highWaterMark) {
      return "%d was acknowledged or read before it began (P3, P4)".formatted(highWaterMark);
    } else if (sequence >= MeterData.MIN_GENERATED_SEQUENCE
        && !data.hasValue(buffer, offset, meter)) {
      return "the value was never sent";
    }
    return null;
  }
}
