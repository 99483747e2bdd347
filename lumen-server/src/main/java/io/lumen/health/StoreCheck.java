package io.lumen.health;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.membership.LocalProblems;
import io.lumen.membership.Problem;
import io.lumen.storage.RecordStore;

/** Reports a store that is full, or whose commit does not complete. */
final class StoreCheck {
  static final long INTERVAL_NANOS = SECONDS.toNanos(1);

  /** Checks are counted, not time, so that a pause of this process is not taken for a stall. */
  private static final int STALLED_CHECK_COUNT = 5;

  /** A store at its limit has room now and then, which must not be gossiped each time. */
  private static final int RECOVERY_CHECK_COUNT = 5;

  private final RecordStore store;
  private final ProblemSlot stallSlot;
  private final ProblemSlot capacitySlot;
  private long checkedCommit;
  private int stalledCheckCount;
  private int remainingRecoveryCheckCount;

  StoreCheck(RecordStore store, LocalProblems problems) {
    this.store = store;
    stallSlot = new ProblemSlot(problems);
    capacitySlot = new ProblemSlot(problems);
  }

  void checkStore() {
    checkProgress();
    checkCapacity();
  }

  private void checkProgress() {
    if (!store.isCommitInFlight() || store.getDurableCommit() != checkedCommit) {
      checkedCommit = store.getDurableCommit();
      stalledCheckCount = 0;
      stallSlot.clearProblem();
    } else if (++stalledCheckCount == STALLED_CHECK_COUNT) {
      stallSlot.setProblem(Problem.DISK_STALLED, "durableCommit=" + checkedCommit);
    }
  }

  private void checkCapacity() {
    if (store.refusesNewKeys()) {
      remainingRecoveryCheckCount = RECOVERY_CHECK_COUNT;
      capacitySlot.setProblem(
          store.isTableFull() ? Problem.MEMORY_FULL : Problem.DISK_FULL,
          "memoryBytes=%d, memoryLimitBytes=%d, diskBytes=%d"
              .formatted(
                  store.getMemoryBytes(), store.getMemoryLimitBytes(), store.getDiskBytes()));
    } else if (remainingRecoveryCheckCount > 0 && --remainingRecoveryCheckCount == 0) {
      capacitySlot.clearProblem();
    }
  }
}
