package io.lumen.health;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.membership.LocalHealth;
import io.lumen.membership.LocalProblems;
import io.lumen.membership.Problem;
import io.lumen.storage.RecordStore;

/** Reports a store that is full, or whose commits are slow or do not complete. */
final class StoreCheck {
  static final long INTERVAL_NANOS = SECONDS.toNanos(1);

  /** Checks are counted, not time, so that a pause of this process is not taken for a stall. */
  private static final int STALLED_CHECK_COUNT = 5;

  /** A store at its limit has room now and then, which must not be gossiped each time. */
  private static final int RECOVERY_CHECK_COUNT = 5;

  /** A write waits for up to two commits, and every commit of twice this duration is sampled. */
  private static final long SLOW_COMMIT_NANOS = SECONDS.toNanos(1);

  /** A slow commit is reported until this many later ones are durable and were not slow. */
  private static final int RECOVERY_COMMIT_COUNT = 2;

  /** An idle store has no later commits, so the report also ends after this many checks. */
  private static final int SLOW_COMMIT_CHECK_COUNT = 60;

  private final RecordStore store;
  private final LocalHealth health;
  private final ProblemSlot stallSlot;
  private final ProblemSlot capacitySlot;
  private final ProblemSlot reserveSlot;
  private long checkedCommit;
  private int stalledCheckCount;
  private int remainingRecoveryCheckCount;
  private long slowCommit;
  private int remainingSlowCommitCheckCount;

  StoreCheck(RecordStore store, LocalHealth health, LocalProblems problems) {
    this.store = store;
    this.health = health;
    stallSlot = new ProblemSlot(problems);
    capacitySlot = new ProblemSlot(problems);
    reserveSlot = new ProblemSlot(problems);
  }

  void checkStore() {
    checkProgress();
    checkLatency();
    checkCapacity();
  }

  boolean hasSlowCommits() {
    return remainingSlowCommitCheckCount > 0
        && store.getDurableCommit() < slowCommit + RECOVERY_COMMIT_COUNT;
  }

  private void checkLatency() {
    if (health.getPendingCommitAgeNanos() >= SLOW_COMMIT_NANOS) {
      slowCommit = store.getDurableCommit() + 1;
      remainingSlowCommitCheckCount = SLOW_COMMIT_CHECK_COUNT;
    } else if (remainingSlowCommitCheckCount > 0) {
      remainingSlowCommitCheckCount--;
    }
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
    if (store.pollRefusedRecovery()) {
      reserveSlot.setProblem(
          Problem.RECOVERY_RESERVE_FULL,
          "memoryBytes=%d, diskBytes=%d".formatted(store.getMemoryBytes(), store.getDiskBytes()));
    } else {
      reserveSlot.clearProblem();
    }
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
