package io.lumen.history;

import io.lumen.history.Operation.Kind;
import io.lumen.protocol.Outcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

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
    long lastEndNanos = Long.MIN_VALUE;
    for (Operation reset : resets) {
      periods.add(selectPeriod(lastEndNanos, fromNanos, reset.startNanos()));
      lastEndNanos = Math.max(lastEndNanos, reset.endNanos());
      // A reset that timed out may take effect until a later one has succeeded.
      fromNanos =
          Math.max(fromNanos, reset.isSuccess() ? reset.endNanos() : findNextSuccessNanos(reset));
    }
    periods.add(selectPeriod(lastEndNanos, fromNanos, Long.MAX_VALUE));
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

  /**
   * A reset that timed out erases no new reading that is saved after it, so the first such write
   * after {@code lastEndNanos} starts the period before {@code fromNanos}.
   */
  private List<Operation> selectPeriod(long lastEndNanos, long fromNanos, long toNanos) {
    Optional<Operation> firstWrite =
        operations.stream()
            .filter(each -> each.kind() == Kind.WRITE && each.outcome() == Outcome.SAVED)
            .filter(write -> write.startNanos() > lastEndNanos)
            .filter(write -> write.endNanos() < Math.min(fromNanos, toNanos))
            .filter(write -> !wasSentUntil(write.sequence(), lastEndNanos))
            .min(Comparator.comparingLong(Operation::endNanos));
    List<Operation> period =
        selectPeriod(firstWrite.map(Operation::endNanos).orElse(fromNanos), toNanos);
    firstWrite.ifPresent(period::add);
    return period;
  }

  private boolean wasSentUntil(long sequence, long nanos) {
    return operations.stream()
        .anyMatch(
            each ->
                each.kind() == Kind.WRITE
                    && each.sequence() == sequence
                    && each.startNanos() <= nanos);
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
