package io.lumen.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Intervals and thresholds of failure detection and gossip. Every node of a cluster must use the
 * same heartbeat interval. journal/decisions/failure-detection-phi.md derives the thresholds.
 *
 * @param heartbeatIntervalNanos between heartbeats, and between evaluations of the evidence
 * @param suspectPhi the low threshold, which starts the probes
 * @param downPhi the high threshold, applied to the silence in excess of {@code pauseMarginNanos}
 * @param pauseMarginNanos how long a whole machine may freeze without being DOWN
 * @param localPauseNanos a longer gap on the heartbeat thread is a pause of the observer itself
 * @param verdictRackCount how many racks must agree on a DOWN verdict
 * @param busyLagNanos the event-loop lag or pending fsync age at which a node is BUSY
 * @param noProgressNanos how long a process that exists may make no progress without being DOWN
 * @param startupGraceNanos how long a ring member may stay unheard of without being DOWN
 * @param gossipIntervalNanos between gossip rounds, while there are updates to spread
 * @param forgetAfterNanos how long a DOWN node outside the ring is remembered
 */
public record MembershipConfig(
    long heartbeatIntervalNanos,
    double suspectPhi,
    double downPhi,
    long pauseMarginNanos,
    long localPauseNanos,
    int verdictRackCount,
    long busyLagNanos,
    long noProgressNanos,
    long startupGraceNanos,
    long gossipIntervalNanos,
    long forgetAfterNanos) {

  public static final MembershipConfig DEFAULT = createProfile(250, 250, 15, 100);

  /** For up to 1,000 processes on one machine: a quarter of the wake-ups. */
  public static final MembershipConfig SMALL = createProfile(1_000, 2_000, 60, 200);

  private static MembershipConfig createProfile(
      long heartbeatMillis, long busyLagMillis, long startupGraceSeconds, long gossipMillis) {
    return new MembershipConfig(
        MILLISECONDS.toNanos(heartbeatMillis),
        /* suspectPhi= */ 3,
        /* downPhi= */ 8,
        /* pauseMarginNanos= */ SECONDS.toNanos(5),
        /* localPauseNanos= */ MILLISECONDS.toNanos(heartbeatMillis * 3 / 2),
        /* verdictRackCount= */ 2,
        MILLISECONDS.toNanos(busyLagMillis),
        /* noProgressNanos= */ SECONDS.toNanos(30),
        SECONDS.toNanos(startupGraceSeconds),
        MILLISECONDS.toNanos(gossipMillis),
        /* forgetAfterNanos= */ SECONDS.toNanos(60));
  }
}
