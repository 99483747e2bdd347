package io.lumen.history;

import io.lumen.history.Operation.Kind;
import io.lumen.protocol.Outcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * When the resets of one key may have taken effect. A history shows no generations, but an
 * operation that overlaps no such time is in the same generation as its neighbours.
 */
final class ResetTimeline {
  private final List<Operation> operations;

  /** The resets that may have been applied, in the order of their starts. */
  private final List<Operation> resets;

  ResetTimeline(List<Operation> operations) {
    this.operations = operations;
    resets =
        operations.stream()
            .filter(each -> each.kind() == Kind.RESET && !each.isRefused())
            .sorted(Comparator.comparingLong(Operation::startNanos))
            .toList();
  }

  /**
   * Returns whether a reset began after {@code write} had ended, and succeeded before {@code
   * nanos}.
   */
  boolean isForgotten(Operation write, long nanos) {
    return findNextSuccessNanos(write) < nanos;
  }

  /**
   * Returns the operations of each period in which no reset can take effect. A write or delete that
   * may have entered that generation from outside the period is included as a TIMEOUT.
   */
  List<List<Operation>> splitByGeneration() {
    List<List<Operation>> periods = new ArrayList<>();
    long fromNanos = Long.MIN_VALUE;
    for (Operation reset : resets) {
      periods.add(selectPeriod(fromNanos, reset.startNanos()));
      // A marker that timed out may appear until a later reset has reached its generation.
      fromNanos =
          Math.max(fromNanos, reset.isSuccess() ? reset.endNanos() : findNextSuccessNanos(reset));
    }
    periods.add(selectPeriod(fromNanos, Long.MAX_VALUE));
    return periods;
  }

  /** Returns the earliest end of a successful reset that began after {@code operation} ended. */
  private long findNextSuccessNanos(Operation operation) {
    long endNanos = Long.MAX_VALUE;
    for (Operation reset : resets) {
      if (reset.isSuccess() && reset.startNanos() > operation.endNanos()) {
        endNanos = Math.min(endNanos, reset.endNanos());
      }
    }
    return endNanos;
  }

  /** Both bounds are exclusive. */
  private List<Operation> selectPeriod(long fromNanos, long toNanos) {
    List<Operation> selected = new ArrayList<>();
    for (Operation operation : fromNanos < toNanos ? operations : List.<Operation>of()) {
      if (operation.startNanos() > fromNanos && operation.endNanos() < toNanos) {
        selected.add(operation);
      } else if (operation.kind().isMutation()
          && !operation.isRefused()
          && !isForgotten(operation, fromNanos + 1)) {
        selected.add(operation.withResult(operation.endNanos(), Outcome.TIMEOUT));
      }
    }
    return selected;
  }
}
