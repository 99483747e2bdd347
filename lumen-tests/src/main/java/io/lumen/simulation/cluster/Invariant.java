package io.lumen.simulation.cluster;

import org.jspecify.annotations.Nullable;

/**
 * What the simulator checks. P1 to P9 are the store's promises, and V1 to V4 the rules of versions.
 */
public enum Invariant {
  P1("an acknowledged write is durable on 2 homes"),
  P2("acknowledged writes survive crashes, a lost disk and ring changes"),
  P3("a read returns every write that was acknowledged before it began"),
  P4("no read returns an older version than an earlier read"),
  P5("a lower version never overwrites a higher one"),
  P6("a request ends by its deadline, and a refused write never appears"),
  P7("a wrong suspicion loses nothing, and no value is corrupted"),
  P8("replicas converge within 10 minutes"),
  P9("a node catches up before it votes"),
  V1("every version that appears is one that a caller stated"),
  V2("any order of writes, deletes, resets and imports stores the maximum"),
  V3("STALE_GENERATION needs a higher generation, and is certain once that is stored"),
  V4("a directory that missed a recovery writes its records back before it drops them"),
  C1("a cut-off has only versions whose time is at most its own"),
  C2("a cut-off covers each such write that was acknowledged before its closing began"),
  C3("a cut-off is read only once it is closed, and always with the same result"),
  C4("a cut-off fails only if it cannot be kept"),
  C5("every day of a schedule gets its cut-off"),
  C6("a restart of all nodes shortens no delay of an unrequested closing"),
  SAVED_VALUE("no other value of a version replaces the SAVED one, or is read"),
  REPLACEMENT("a home that keeps failing to store its copies is evicted on time"),
  THIRD_COPY("a healthy home gets every copy without repair"),

  OUTCOME("SAVED, SUPERSEDED and CONFLICT mean what the interface says"),
  PORT_READ(
      "RESP and HTTP return what was acknowledged or read before, and no later write of the connection"),
  SCAN("a scan returns each acknowledged key of its partitions once"),
  OUTAGE("a count or an event shows a state that its key had during the request"),
  FEED("the change feed keeps F1 to F4"),
  MIRROR("a healthy target keeps the highest emitted version, with its value and time"),
  SCRUB("scrubbing repairs the damage that recovery would meet, and reports no other"),
  LIFE_CYCLE("deletes, resets and silent listings obey the rules of the history checker"),
  EPOCH_FENCE("a parallel phase takes a request only under the homes of its sender's ring"),
  SINGLE_RING("every epoch has one ring"),
  AVAILABILITY("a key with a healthy quorum that has room does not fail"),
  VERDICT("a home is SLOW if and only if it cannot keep up, and its problem names the cause"),
  GOODPUT("a quorum that needs slow homes acknowledges what they can store"),
  LIVENESS("without faults, the cluster serves and its ring becomes stable");

  private final String description;

  Invariant(String description) {
    this.description = description;
  }

  /** Throws a {@link Violation} with the formatted message unless {@code condition} holds. */
  public void check(boolean condition, String format, @Nullable Object... arguments) {
    if (!condition) {
      throw new Violation(this, format.formatted(arguments));
    }
  }

  /** An execution broke an invariant. */
  public static final class Violation extends AssertionError {
    private static final long serialVersionUID = 1;

    private final Invariant invariant;

    private Violation(Invariant invariant, String detail) {
      super("%s violated (%s): %s".formatted(invariant, invariant.description, detail));
      this.invariant = invariant;
    }

    public Invariant getInvariant() {
      return invariant;
    }
  }
}
