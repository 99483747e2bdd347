package io.lumen.node;

import io.lumen.membership.CopyReport;
import io.lumen.membership.LocalHealth;
import io.lumen.network.Scheduler;
import io.lumen.storage.RecordStore;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;

/**
 * Shows the heartbeat thread how far behind the event loop and the disk are, and the copy counts.
 */
final class HealthMonitor implements LocalHealth {
  private final Scheduler eventLoop;
  private final RecordStore store;
  private final long tickNanos;
  private final LongFunction<CopyReport> copyReports;
  private final LongSupplier voteCount;
  private volatile long lastTickNanos;
  private volatile long queuedBytes;

  HealthMonitor(
      Scheduler eventLoop,
      RecordStore store,
      long tickNanos,
      LongFunction<CopyReport> copyReports,
      LongSupplier voteCount) {
    this.eventLoop = eventLoop;
    this.store = store;
    this.tickNanos = tickNanos;
    this.copyReports = copyReports;
    this.voteCount = voteCount;
    lastTickNanos = eventLoop.getNanos();
  }

  /** Called by the event loop's tick; returns how late that tick is. */
  long recordTick() {
    long lagNanos = getEventLoopLagNanos();
    lastTickNanos = eventLoop.getNanos();
    queuedBytes = store.getUncommittedBytes();
    return lagNanos;
  }

  @Override
  public long getEventLoopLagNanos() {
    return Math.max(0, eventLoop.getNanos() - lastTickNanos - tickNanos);
  }

  @Override
  public long getPendingCommitAgeNanos() {
    return store.isCommitInFlight() ? eventLoop.getNanos() - store.getCommitStartNanos() : 0;
  }

  @Override
  public long getQueuedBytes() {
    return queuedBytes;
  }

  @Override
  public CopyReport getCopyReport(long peerDiskId) {
    return copyReports.apply(peerDiskId);
  }

  @Override
  public long getVoteCount() {
    return voteCount.getAsLong();
  }

  @Override
  public long getDurableCommit() {
    return store.getPublishedCommit();
  }
}
