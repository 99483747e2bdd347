package io.lumen.bench;

import io.lumen.protocol.Records;
import java.util.SplittableRandom;

/** Chooses the meter and the sequence of each operation of one thread. Not thread-safe. */
final class MeterFleet {
  /** A duplicate or reordered write follows its original by 1 to 2^14 writes, log-uniformly. */
  private static final int MAX_REPEAT_DISTANCE_BITS = 14;

  /** The inverse distribution function has a removable singularity at exponent 1. */
  private static final double MIN_ZIPF_POWER = 1e-6;

  private final Workload workload;
  private final MeterLedger ledger;
  private final MeterRange range;
  private final SplittableRandom random;
  private final double zipfPower;
  private final double zipfLow;
  private final double zipfSpan;
  private int cursor = -1;
  private long sequence;

  MeterFleet(Workload workload, MeterLedger ledger) {
    this.workload = workload;
    this.ledger = ledger;
    range = ledger.getRange();
    random = new SplittableRandom(workload.randomSeed + MeterData.mix(range.first()));
    double power = 1 - workload.zipfExponent;
    zipfPower = Math.abs(power) < MIN_ZIPF_POWER ? MIN_ZIPF_POWER : power;
    zipfLow = Math.pow(0.5, zipfPower);
    zipfSpan = Math.pow(range.count() + 0.5, zipfPower) - zipfLow;
  }

  /** Returns the slot of the next write; {@link #getSequence} then has its sequence. */
  int chooseWrite(double elapsedSeconds) {
    double percentile = random.nextDouble(100);
    if (percentile < workload.duplicatePercent + workload.reorderPercent) {
      int distance = random.nextInt(1 << random.nextInt(MAX_REPEAT_DISTANCE_BITS + 1));
      int slot = Math.floorMod(cursor - distance, range.count());
      if (ledger.getSent(slot) != Records.ABSENT && !isSilent(slot, elapsedSeconds)) {
        sequence = ledger.getSent(slot) - (percentile < workload.duplicatePercent ? 0 : 1);
        ledger.recordRepeat(slot, sequence);
        return slot;
      }
    }
    do {
      cursor = cursor + 1 == range.count() ? 0 : cursor + 1;
    } while (isSilent(cursor, elapsedSeconds) && ledger.getSent(cursor) != Records.ABSENT);
    sequence = ledger.advanceSequence(cursor);
    return cursor;
  }

  long getSequence() {
    return sequence;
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
