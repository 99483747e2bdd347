package io.lumen.peer;

import io.lumen.network.Scheduler;
import io.lumen.storage.RecordStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/**
 * Paces the group commit, and runs what was waiting for each commit to be durable.
 *
 * <p>An fsync costs as much CPU as hundreds of records, so the interval between commits grows with
 * the size of the last one: a lone write is committed at once, a stream every few milliseconds.
 * Actions that wait for the same commit run in the order in which they were added.
 */
public final class Committer {
  /** The interval is the last commit's record count times the first value, up to the second. */
  public record Pace(long nanosPerRecord, long maxIntervalNanos) {}

  /** A commit of this size costs little more than its records do, so waiting gains nothing. */
  private static final int UNPACED_BYTES = 512 << 10;

  private static final int STEADY_LOAD_INTERVALS = 10;
  private static final int WAITER_OVERHEAD_BYTES = 256;
  private static final long MAX_WAITING_BYTES = 64 << 20;

  private final Scheduler scheduler;
  private final RecordStore store;
  private final Pace pace;
  private final Histogram latencyMicros;
  private final TreeMap<Long, Waiters> waitersByCommit = new TreeMap<>();
  private final Runnable timerTask = this::onTimer;
  private long durableCommit;
  private long waitingBytes;
  private long startNanos;
  private long intervalNanos;
  private long fullPaceNanos;
  private boolean isEnabled;
  private boolean isTimerSet;

  private static final class Waiters {
    final List<Runnable> actions = new ArrayList<>();
    long byteCount;
  }

  public Committer(Scheduler scheduler, RecordStore store, Pace pace, Histogram latencyMicros) {
    this.scheduler = scheduler;
    this.store = store;
    this.pace = pace;
    this.latencyMicros = latencyMicros;
    durableCommit = store.getDurableCommit();
    startNanos = scheduler.getNanos();
    fullPaceNanos = startNanos - STEADY_LOAD_INTERVALS * pace.maxIntervalNanos();
  }

  /** While disabled, the commit number does not advance. */
  void setEnabled(boolean enabled) {
    isEnabled = enabled;
    requestCommit();
  }

  public long getDurableCommit() {
    return durableCommit;
  }

  public long getMaxIntervalNanos() {
    return pace.maxIntervalNanos();
  }

  /** Returns whether the recent commits were large enough to be paced at the longest interval. */
  public boolean isUnderSteadyLoad() {
    return scheduler.getNanos() - fullPaceNanos < STEADY_LOAD_INTERVALS * pace.maxIntervalNanos();
  }

  /** Returns whether so much is waiting for the disk that new requests must be refused. */
  public boolean isSaturated() {
    return waitingBytes > MAX_WAITING_BYTES;
  }

  /** Returns how long the commit in flight has been running, or 0. Callable from any thread. */
  public long getCommitAgeNanos() {
    return store.isCommitInFlight() ? scheduler.getNanos() - store.getCommitStartNanos() : 0;
  }

  /** Runs the action, perhaps at once, when everything written so far is durable. */
  public void runWhenFlushed(int heldBytes, Runnable action) {
    runWhenDurable(store.getPendingCommit(), heldBytes, action);
  }

  /**
   * Runs the action, which retains {@code heldBytes}, perhaps at once, when a commit is durable.
   */
  public void runWhenDurable(long commit, int heldBytes, Runnable action) {
    if (commit <= durableCommit) {
      action.run();
      return;
    }
    Waiters waiters = waitersByCommit.computeIfAbsent(commit, unused -> new Waiters());
    waiters.actions.add(action);
    waiters.byteCount += heldBytes + WAITER_OVERHEAD_BYTES;
    waitingBytes += heldBytes + WAITER_OVERHEAD_BYTES;
    requestCommit();
  }

  /** Makes sure that what is uncommitted gets committed. */
  public void requestCommit() {
    if (!isEnabled || store.isCommitInFlight() || !store.hasUncommittedData()) {
      return;
    }
    if (store.getUncommittedBytes() >= UNPACED_BYTES) {
      startCommit();
    } else if (!isTimerSet) {
      isTimerSet = true;
      long delayNanos = startNanos + intervalNanos - scheduler.getNanos();
      if (delayNanos > 0) {
        scheduler.schedule(delayNanos, timerTask);
      } else {
        scheduler.execute(timerTask);
      }
    }
  }

  private void onTimer() {
    isTimerSet = false;
    if (isEnabled && !store.isCommitInFlight() && store.hasUncommittedData()) {
      startCommit();
    }
  }

  private void startCommit() {
    startNanos = scheduler.getNanos();
    intervalNanos =
        Math.min(
            pace.maxIntervalNanos(), store.getUncommittedRecordCount() * pace.nanosPerRecord());
    fullPaceNanos = intervalNanos == pace.maxIntervalNanos() ? startNanos : fullPaceNanos;
    store.startCommit();
  }

  /** Called by the store when a commit has become durable. */
  public void onDurable(long commit) {
    durableCommit = commit;
    latencyMicros.recordValue(Math.max(0, scheduler.getNanos() - startNanos) / 1000);
    for (Map.Entry<Long, Waiters> entry = waitersByCommit.firstEntry();
        entry != null && entry.getKey() <= commit;
        entry = waitersByCommit.firstEntry()) {
      waitersByCommit.pollFirstEntry();
      waitingBytes -= entry.getValue().byteCount;
      entry.getValue().actions.forEach(Runnable::run);
    }
    requestCommit();
  }
}
