package io.lumen.bench;

import io.lumen.protocol.Records;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;

/** Chooses the meter and the serial of each operation of one thread. Not thread-safe. */
final class MeterFleet {
  /** A duplicate or reordered write follows its original by 1 to 2^14 writes, log-uniformly. */
  private static final int MAX_REPEAT_DISTANCE_BITS = 14;

  /** The inverse distribution function has a removable singularity at exponent 1. */
  private static final double MIN_ZIPF_POWER = 1e-6;

  private static final int HOT_METER_COUNT = 16;

  /** The last reading of a swapped meter is sent again after this time. */
  private static final double LATE_READING_SECONDS = 1;

  private record LateReading(int slot, long serial, double dueSeconds) {}

  private final Queue<LateReading> lateReadings = new ArrayDeque<>();
  private final Workload workload;
  private final MeterLedger ledger;
  private final MeterRange range;
  private final SplittableRandom random;
  private final double zipfPower;
  private final double zipfLow;
  private final double zipfSpan;

  /** The meters that report within one interval of jitter, in another order in each cycle. */
  private final int jitterBlockSize;

  private int cursor = -1;
  private int cycleIndex;
  private long serial;

  MeterFleet(Workload workload, int clientCount, MeterLedger ledger) {
    this.workload = workload;
    this.ledger = ledger;
    range = ledger.getRange();
    random = new SplittableRandom(workload.randomSeed + MeterData.mix(range.first()));
    long writesPerJitter = (long) (workload.writeRate / clientCount * workload.jitterSeconds);
    jitterBlockSize = Math.clamp(writesPerJitter, 1, range.count());
    double power = 1 - workload.zipfExponent;
    zipfPower = Math.abs(power) < MIN_ZIPF_POWER ? MIN_ZIPF_POWER : power;
    zipfLow = Math.pow(0.5, zipfPower);
    zipfSpan = Math.pow(range.count() + 0.5, zipfPower) - zipfLow;
  }

  /** Returns the slot of the next write; {@link #getSerial} then has its serial. */
  int chooseWrite(double elapsedSeconds) {
    if (!lateReadings.isEmpty() && lateReadings.element().dueSeconds() <= elapsedSeconds) {
      LateReading reading = lateReadings.remove();
      return repeatWrite(reading.slot(), reading.serial());
    }
    double percentile = random.nextDouble(100);
    double repeatPercent = workload.duplicatePercent + workload.reorderPercent;
    if (percentile < repeatPercent + workload.swapPercent) {
      int distance = random.nextInt(1 << random.nextInt(MAX_REPEAT_DISTANCE_BITS + 1));
      int slot = toSlot(Math.floorMod(cursor - distance, range.count()));
      long sent = ledger.getSent(slot);
      if (sent != Records.ABSENT && !isSilent(slot, elapsedSeconds)) {
        if (percentile < repeatPercent) {
          return repeatWrite(slot, sent - (percentile < workload.duplicatePercent ? 0 : 1));
        } else if (ledger.trySwapMeter(slot, elapsedSeconds)) {
          lateReadings.add(new LateReading(slot, sent, elapsedSeconds + LATE_READING_SECONDS));
          serial = ledger.advanceSerial(slot);
          return slot;
        }
      }
    }
    int slot = percentile >= 100 - workload.hotPercent ? chooseHotSlot() : advanceCursor();
    while (isSilent(slot, elapsedSeconds) && ledger.getSent(slot) != Records.ABSENT) {
      slot = advanceCursor();
    }
    serial = ledger.advanceSerial(slot);
    return slot;
  }

  private int repeatWrite(int slot, long repeatedSerial) {
    serial = repeatedSerial;
    ledger.recordRepeat(slot, serial);
    return slot;
  }

  private int chooseHotSlot() {
    return random.nextInt(Math.min(HOT_METER_COUNT, range.count()));
  }

  /** Returns the slot that reports next in the cycle. */
  private int advanceCursor() {
    if (++cursor == range.count()) {
      cursor = 0;
      cycleIndex++;
    }
    return toSlot(cursor);
  }

  /** Rotates each block of positions by a distance that depends on the block and the cycle. */
  private int toSlot(int position) {
    if (jitterBlockSize == 1) {
      return position;
    }
    int blockStart = position - position % jitterBlockSize;
    int blockSize = Math.min(jitterBlockSize, range.count() - blockStart);
    int distance = (int) MeterData.mix((long) cycleIndex << Integer.SIZE | blockStart);
    return blockStart + Math.floorMod((long) position + distance, blockSize);
  }

  long getSerial() {
    return serial;
  }

  /** Returns the slot of the next read. Rank k has the mass of x^-s over [k - 1/2, k + 1/2]. */
  int chooseRead() {
    int slot;
    do {
      double rank = Math.pow(zipfLow + random.nextDouble() * zipfSpan, 1 / zipfPower);
      slot = range.scatter(Math.clamp(Math.round(rank) - 1, 0, range.count() - 1));
      // A read repairs its key, which would hide broken background repair.
    } while (slot % 2 == 1 && slot != range.scatter(0) && getSilenceRank(slot) < 1);
    return slot;
  }

  private boolean isSilent(int slot, double elapsedSeconds) {
    double rank = getSilenceRank(slot);
    return rank < 1
        && elapsedSeconds >= workload.silentAfterSeconds + rank * workload.silentSpreadSeconds;
  }

  /** Returns a uniform value below 1 for a meter that goes silent. Slot 0 never does. */
  private double getSilenceRank(int slot) {
    double percentile = (~MeterData.mix(slot) >>> 11) * 0x1p-53 * 100;
    return percentile < workload.silentPercent ? percentile / workload.silentPercent : 1;
  }
}
