package io.lumen.bench;

import io.lumen.protocol.Limits;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What one thread has sent and learned about each of its meters, and the check of every answer
 * against that. It stores {@link Serials}. Each check returns the violation, or null.
 *
 * <p>Invariant: a lower bound is taken before its request is sent, and an upper bound after the
 * answer has arrived, so no correct execution fails a check. Not thread-safe.
 */
final class MeterLedger {
  static final int BYTES_PER_METER = 4 * Long.BYTES;

  // The fields of one slot, adjacent so that they share a cache line. Each is a highest serial.
  private static final int SENT = 0;
  private static final int ACKNOWLEDGED = 1;
  private static final int READ = 2;

  /** Positive: refused on its only attempt. Negative: sent more than once, so it may appear. */
  private static final int REFUSED = 3;

  private static final int FIELD_COUNT = 4;

  private final MeterRange range;
  private final long baseSerial;
  private final int valueSize;
  private final boolean hasGenerations;
  private final long[] fields;
  private final MeterData data = new MeterData(Limits.MAX_VALUE_BYTES);
  private long swapCount;

  MeterLedger(MeterRange range, long baseSerial, Workload workload) {
    this.range = range;
    this.baseSerial = baseSerial;
    valueSize = workload.valueSize;
    hasGenerations = workload.hasGenerations();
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

  /** Returns the lowest serial that a read which starts now may return. */
  long getHighWaterMark(int slot) {
    return Math.max(getAcknowledged(slot), fields[slot * FIELD_COUNT + READ]);
  }

  long getGeneration(long serial) {
    return hasGenerations ? Serials.getUnixMillis(serial) : 0;
  }

  long getSequence(long serial) {
    return hasGenerations && serial != Records.ABSENT ? Serials.invertSerial(serial) : serial;
  }

  long getSwapCount() {
    return swapCount;
  }

  /** Returns the meter's next serial. It skips one, which a reordered write may use later. */
  long advanceSerial(int slot) {
    long serial = Math.max(getSent(slot), baseSerial) + 2;
    fields[slot * FIELD_COUNT + SENT] = serial;
    return serial;
  }

  /**
   * Makes the time {@code elapsedSeconds} after the start the generation of the meter's next
   * serial. Returns false if the meter already has that generation.
   */
  boolean trySwapMeter(int slot, double elapsedSeconds) {
    long serial = baseSerial + Serials.createSerial((long) (elapsedSeconds * 1000));
    if (getSent(slot) >= serial) {
      return false;
    }
    fields[slot * FIELD_COUNT + SENT] = serial;
    swapCount++;
    return true;
  }

  /** Notes that a serial may have several attempts, so that one refusal proves nothing. */
  void recordRepeat(int slot, long serial) {
    int index = slot * FIELD_COUNT + REFUSED;
    if (serial >= Math.abs(fields[index])) {
      fields[index] = -serial;
    }
  }

  @Nullable String checkWrite(int slot, long serial, long acknowledgedBefore, Outcome outcome) {
    int base = slot * FIELD_COUNT;
    if (outcome.isAcknowledged()) {
      fields[base + ACKNOWLEDGED] = Math.max(fields[base + ACKNOWLEDGED], serial);
      if (getGeneration(acknowledgedBefore) > getGeneration(serial)) {
        return "%s, although generation %d was acknowledged before it began"
            .formatted(outcome, getGeneration(acknowledgedBefore));
      }
    }
    return switch (outcome) {
      case SAVED ->
          acknowledgedBefore > serial
              ? "SAVED, although %d was acknowledged before it began"
                  .formatted(getSequence(acknowledgedBefore))
              : null;
      case SUPERSEDED ->
          serial >= fields[base + SENT] ? "SUPERSEDED, but no higher sequence was sent" : null;
      case CONFLICT -> "CONFLICT, but no other value was sent";
      case STALE_GENERATION ->
          getGeneration(fields[base + SENT]) > getGeneration(serial)
              ? null
              : "STALE_GENERATION, but this run sent no higher generation"
                  + (hasGenerations ? "" : "; if an earlier one had --generations, pass it again");
      case TIMEOUT -> null;
      case UNAVAILABLE, OVERLOADED -> {
        if (serial <= Math.abs(fields[base + REFUSED])) {
          yield null;
        }
        fields[base + REFUSED] = serial;
        yield fields[base + READ] == serial ? outcome + ", but a read returned it (P6)" : null;
      }
    };
  }

  @Nullable String checkRead(int slot, long highWaterMark, ByteBuffer buffer, int offset) {
    int base = slot * FIELD_COUNT;
    long serial = Serials.parseSequence(Records.getSequence(buffer, offset));
    String violation = checkRecord(data, range.getMeter(slot), highWaterMark, buffer, offset);
    if (violation != null || serial == Records.ABSENT) {
      return violation;
    }
    if (serial > baseSerial) {
      int actualSize = Records.getValueLength(buffer, offset);
      if (serial > fields[base + SENT]) {
        return "the sequence was never sent";
      } else if (serial == fields[base + REFUSED]) {
        return "the write was refused (P6)";
      } else if (actualSize != valueSize) {
        return "the value has %d bytes, expected %d".formatted(actualSize, valueSize);
      }
    }
    fields[base + READ] = Math.max(fields[base + READ], serial);
    return null;
  }

  /** The checks of a read that need only the high-water mark from before it began. */
  static @Nullable String checkRecord(
      MeterData data, int meter, long highWaterMark, ByteBuffer buffer, int offset) {
    long sequence = Records.getSequence(buffer, offset);
    long serial = Serials.parseSequence(sequence);
    long generation = Records.getGeneration(buffer, offset); // 0 if the protocol omits it.
    if (!data.hasKey(buffer, offset, meter)) {
      return "the answer has another key";
    } else if (serial < highWaterMark) {
      return "a higher version was acknowledged or read before it began (P3, P4): serial=%d, highWaterMark=%d"
          .formatted(serial, highWaterMark);
    } else if (serial != sequence
        && generation != 0
        && generation != Serials.getUnixMillis(serial)) {
      return "the sequence was never sent with generation " + generation;
    } else if (sequence >= MeterData.MIN_GENERATED_SEQUENCE
        && !data.hasValue(buffer, offset, meter)) {
      return "the value was never sent";
    }
    return null;
  }
}
