package io.lumen.repair;

import io.lumen.storage.BackgroundBudget;
import io.lumen.storage.RecordStore;
import java.util.Comparator;
import java.util.List;

/**
 * Combines the progress of several pulls of one replica set into one fraction that grows evenly
 * with time. Only the first pull to reach a key transfers its record; the others only list it.
 */
final class PassWeights {
  /** The budget's cost of listing one record: its scan, and its fingerprint. */
  private static final int LISTING_COST_BYTES = BackgroundBudget.SCAN_COST_BYTES + Long.BYTES;

  private PassWeights() {}

  /** Returns 0 to 1. Only the {@code passCount} highest {@code completedFractions} count. */
  static double computeCompletedFraction(
      RecordStore store, List<Double> completedFractions, int passCount) {
    List<Double> fractions =
        completedFractions.stream().sorted(Comparator.reverseOrder()).limit(passCount).toList();
    if (fractions.isEmpty()) {
      return 0;
    }
    double meanRecordBytes = (double) store.getRecordBytes() / Math.max(1, store.getRecordCount());
    double listedFractionSum = fractions.stream().mapToDouble(it -> it).sum();
    // Concurrent pulls take their intervals in independent orders.
    double untransferredFraction =
        completedFractions.stream()
            .mapToDouble(it -> 1 - it)
            .reduce(1, (left, right) -> left * right);
    return (meanRecordBytes * (1 - untransferredFraction) + LISTING_COST_BYTES * listedFractionSum)
        / (meanRecordBytes + (double) LISTING_COST_BYTES * passCount);
  }
}
