package io.lumen.membership;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lumen.network.Scheduler;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The gaps between this node's heartbeats that were long enough for an observer to suspect it.
 * Surveys carry them to the nodes that did not observe it, so a pause causes no gossip.
 * Thread-safe.
 */
final class PauseLog {
  private record Gap(long endNanos, long durationNanos) {}

  private final Scheduler scheduler;
  private final PhiAccrual nominalPhi;
  private final double suspectPhi;
  private final Deque<Gap> gaps = new ArrayDeque<>();
  private long lastHeartbeatNanos;
  private int totalCount;

  PauseLog(MembershipConfig config, Scheduler scheduler) {
    this.scheduler = scheduler;
    nominalPhi = new PhiAccrual(config.heartbeatIntervalNanos());
    suspectPhi = config.suspectPhi();
  }

  synchronized void start() {
    lastHeartbeatNanos = scheduler.getNanos();
  }

  synchronized void recordHeartbeat() {
    long gapNanos = scheduler.getNanos() - lastHeartbeatNanos;
    lastHeartbeatNanos += gapNanos;
    if (nominalPhi.computePhi(gapNanos) >= suspectPhi) {
      totalCount++;
      gaps.addLast(new Gap(lastHeartbeatNanos, gapNanos));
      if (gaps.size() > PauseReport.MAX_LISTED_COUNT) {
        gaps.removeFirst();
      }
    }
  }

  synchronized PauseReport createReport() {
    long nowNanos = scheduler.getNanos();
    return new PauseReport(
        totalCount,
        gaps.stream()
            .map(
                gap ->
                    new PauseReport.Pause(
                        NANOSECONDS.toMillis(nowNanos - gap.endNanos()),
                        Math.clamp(
                            NANOSECONDS.toMillis(gap.durationNanos()), 0, Integer.MAX_VALUE)))
            .toList());
  }
}
