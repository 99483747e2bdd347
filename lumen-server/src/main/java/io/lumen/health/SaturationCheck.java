package io.lumen.health;

import io.lumen.peer.NodeContext;

/**
 * Measures whether this home is saturated, which excuses the copies that a co-replica misses.
 *
 * <p>Invariant: it is saturated while its disk or event loop is at a limit. It also is while
 * senders wait for its credit, unless the disk, the event loop and the link have all shown spare
 * capacity during that wait: a sender with a slow link of its own waits too. The event loop owns
 * it.
 */
final class SaturationCheck {
  /**
   * Senders must wait for a whole period, so that its {@link InboundProbe} is not between bursts.
   */
  private static final long PERIOD_NANOS = 3 * SlownessDetector.WINDOW_NANOS;

  /** A slow sender uses each home in turn, so that some periods end early. */
  private static final long RESULT_LIFETIME_NANOS = 3 * PERIOD_NANOS;

  private static final double MAX_UTILIZATION = 0.5;

  private final NodeContext context;
  private final InboundProbe probe;
  private long lastTickNanos;
  private long periodStartNanos;
  private long periodStartCopyCount;
  private long periodStartCopyBytes;
  private long periodStartPassedCount;
  private boolean hasProbedInPeriod;
  private long spareCapacityEndNanos;

  SaturationCheck(NodeContext context, InboundProbe probe) {
    this.context = context;
    this.probe = probe;
    periodStartNanos = context.scheduler.getNanos();
    lastTickNanos = periodStartNanos;
    spareCapacityEndNanos = periodStartNanos;
  }

  void recordTick(DelayEvidence.Sample sample) {
    long nowNanos = context.scheduler.getNanos();
    long elapsedNanos = nowNanos - periodStartNanos;
    boolean isSaturated =
        sample.isLagging() || sample.isSaturated() || sample.isDiskDelayingWrites();
    if (isSaturated) {
      // A pause is one late tick, and must not excuse the rest of its window.
      context.copyCounts.addSaturatedNanos(
          Math.max(1, nowNanos - lastTickNanos - sample.lagNanos()));
    }
    lastTickNanos = nowNanos;
    if (isSaturated || sample.utilization() > MAX_UTILIZATION) {
      spareCapacityEndNanos = nowNanos;
      startPeriod(nowNanos);
    } else if (!context.copyCounts.isCreditAwaited(nowNanos)) {
      startPeriod(nowNanos);
    } else if (elapsedNanos >= PERIOD_NANOS) {
      boolean hasPassed = probe.getPassedCount() > periodStartPassedCount;
      spareCapacityEndNanos = nowNanos + (hasPassed ? RESULT_LIFETIME_NANOS : 0);
      startPeriod(nowNanos);
    } else if (elapsedNanos >= SlownessDetector.WINDOW_NANOS && !hasProbedInPeriod) {
      hasProbedInPeriod = true;
      long copyCount = context.statistics.replicaWriteCount - periodStartCopyCount;
      long copyBytes = context.statistics.replicaWriteBytes - periodStartCopyBytes;
      probe.startTest((double) copyCount / (double) elapsedNanos, copyCount, copyBytes);
    }
    context.copyCounts.setHasSpareCapacity(nowNanos - spareCapacityEndNanos < 0);
  }

  private void startPeriod(long nowNanos) {
    periodStartNanos = nowNanos;
    periodStartCopyCount = context.statistics.replicaWriteCount;
    periodStartCopyBytes = context.statistics.replicaWriteBytes;
    periodStartPassedCount = probe.getPassedCount();
    hasProbedInPeriod = false;
  }
}
