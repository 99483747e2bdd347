package io.lumen.membership;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lumen.membership.KernelProbe.Result;
import io.lumen.membership.Message.Heartbeat;
import io.lumen.membership.NodeRecord.Status;
import io.lumen.membership.Peer.Assessment;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One observer's evidence about one subject: heartbeats, load reports, kernel probes and the
 * reports of helpers. It does no I/O. Times are on the {@link ObserverClock}.
 */
final class Observation {
  private record Report(String rack, Evidence evidence, long receivedNanos) {}

  private static final Assessment HEALTHY =
      new Assessment(NodeState.ALIVE, "heartbeats are on time", false);

  /** For how many heartbeat intervals a helper's report, or a report of lag, stays in force. */
  private static final int REPORT_INTERVAL_COUNT = 4;

  final Peer peer;

  /** False while this node observes only as a helper, until {@link #leaseExpiryNanos}. */
  boolean isAssigned;

  long leaseExpiryNanos;
  long nextProbeNanos;
  boolean isProbing;

  private final MembershipConfig config;
  private final PhiAccrual phiAccrual;
  private final Map<Long, Report> reportsByHelper = new LinkedHashMap<>();
  private boolean wasHeard;
  private long silenceStartNanos;
  private long lastHeartbeatNanos;
  private long lastAcceptedNanos;
  private @Nullable Result probeResult;
  private boolean isAddressReused;
  private @Nullable Assessment lagAssessment;
  private long lagExpiryNanos;
  private @Nullable Evidence assessedEvidence;
  private Assessment silenceAssessment = HEALTHY;

  Observation(MembershipConfig config, Peer peer, long nowNanos) {
    this.config = config;
    this.peer = peer;
    this.phiAccrual = new PhiAccrual(config.heartbeatIntervalNanos());
    this.lastHeartbeatNanos = nowNanos - config.noProgressNanos(); // The first is not a sample.
    restartSilence(nowNanos);
  }

  /** Discards the evidence of the current silence, because the subject has been alive since. */
  void restartSilence(long nowNanos) {
    silenceStartNanos = nowNanos;
    lastAcceptedNanos = nowNanos;
    nextProbeNanos = nowNanos;
    probeResult = null;
    isAddressReused = false;
    assessedEvidence = null;
    reportsByHelper.clear();
  }

  void recordDatagram(long nowNanos) {
    wasHeard = true;
    restartSilence(nowNanos);
  }

  void recordHeartbeat(Heartbeat heartbeat, long nowNanos) {
    if (heartbeat.isPeriodic()) {
      phiAccrual.addInterval(nowNanos - lastHeartbeatNanos);
      lastHeartbeatNanos = nowNanos;
    }
    if (heartbeat.load().getLagNanos() >= config.busyLagNanos()) {
      if (!isLagging(nowNanos)) {
        lagAssessment = new Assessment(NodeState.BUSY, heartbeat.load().describe(), false);
      }
      lagExpiryNanos = nowNanos + getReportLifetimeNanos();
    }
  }

  /** Records that another disk ID answered from the subject's address. */
  void recordAddressReuse() {
    isAddressReused = true;
  }

  void recordProbe(Result result, long startNanos, long nowNanos) {
    if (startNanos >= silenceStartNanos) {
      probeResult = result;
      if (result == Result.ACCEPTED) {
        lastAcceptedNanos = nowNanos;
      }
    }
  }

  void recordReport(NodeRecord helper, Evidence evidence, long nowNanos) {
    reportsByHelper.put(helper.diskId(), new Report(helper.rack(), evidence, nowNanos));
  }

  double computePhi(long nowNanos) {
    return phiAccrual.computePhi(nowNanos - silenceStartNanos);
  }

  boolean isSuspect(long nowNanos) {
    return computePhi(nowNanos) >= config.suspectPhi();
  }

  Evidence getEvidence(long nowNanos) {
    if (peer.record.isPlaceholder()) {
      boolean isOverdue = nowNanos - silenceStartNanos >= config.startupGraceNanos();
      return isOverdue ? Evidence.UNREACHABLE : Evidence.INCONCLUSIVE;
    }
    if (wasHeard && !isSuspect(nowNanos)) {
      return Evidence.HEARD;
    }
    if (isAddressReused || probeResult == Result.REFUSED) {
      return Evidence.REFUSED;
    }
    if (probeResult == Result.ACCEPTED) {
      return exceedsDownPhi(nowNanos - silenceStartNanos) ? Evidence.FROZEN : Evidence.PAUSED;
    }
    return probeResult == Result.SILENT && exceedsDownPhi(nowNanos - lastAcceptedNanos)
        ? Evidence.UNREACHABLE
        : Evidence.INCONCLUSIVE;
  }

  /** Returns whether a verdict is in prospect, so that the opinions of helpers matter. */
  boolean needsHelpers(long nowNanos) {
    Evidence evidence = getEvidence(nowNanos);
    return evidence == Evidence.INCONCLUSIVE
        ? probeResult == Result.SILENT || peer.record.isPlaceholder()
        : evidence != Evidence.HEARD && evidence != Evidence.PAUSED;
  }

  /** Returns the local state. Its text is fixed when the evidence changes, to keep views stable. */
  Assessment assess(long nowNanos) {
    if (!isSuspect(nowNanos)) {
      return lagAssessment != null && isLagging(nowNanos) ? lagAssessment : HEALTHY;
    }
    Evidence evidence = getEvidence(nowNanos);
    if (evidence != assessedEvidence) {
      assessedEvidence = evidence;
      boolean isBusy = evidence == Evidence.PAUSED || evidence == Evidence.FROZEN;
      silenceAssessment =
          new Assessment(
              isBusy ? NodeState.BUSY : NodeState.SUSPECT,
              "heartbeats are late: silenceMillis=%d, phi=%d, kernelProbe=%s"
                  .formatted(
                      NANOSECONDS.toMillis(nowNanos - silenceStartNanos),
                      (long) computePhi(nowNanos),
                      probeResult == null ? "PENDING" : probeResult),
              true);
    }
    return silenceAssessment;
  }

  /**
   * Returns the DOWN status that the evidence justifies, or null.
   *
   * @param needsCorroboration false if this observer's own evidence is enough
   */
  @Nullable Status findVerdict(String ownRack, boolean needsCorroboration, long nowNanos) {
    Evidence own = getEvidence(nowNanos);
    Status status =
        switch (own) {
          case REFUSED -> Status.REFUSED;
          case UNREACHABLE -> Status.UNREACHABLE;
          case FROZEN ->
              nowNanos - silenceStartNanos >= config.noProgressNanos() ? Status.NO_PROGRESS : null;
          case HEARD, INCONCLUSIVE, PAUSED -> null;
        };
    reportsByHelper
        .values()
        .removeIf(report -> nowNanos - report.receivedNanos() > getReportLifetimeNanos());
    Set<String> agreeingRacks = new HashSet<>(Set.of(ownRack));
    for (Report report : reportsByHelper.values()) {
      if (report.evidence().contradicts(own)) {
        return null;
      }
      if (report.evidence().supports(own)) {
        agreeingRacks.add(report.rack());
      }
    }
    return !needsCorroboration || agreeingRacks.size() >= config.verdictRackCount() ? status : null;
  }

  private boolean isLagging(long nowNanos) {
    return nowNanos < lagExpiryNanos;
  }

  private boolean exceedsDownPhi(long silenceNanos) {
    return phiAccrual.computePhi(silenceNanos - config.pauseMarginNanos()) >= config.downPhi();
  }

  private long getReportLifetimeNanos() {
    return REPORT_INTERVAL_COUNT * config.heartbeatIntervalNanos();
  }
}
