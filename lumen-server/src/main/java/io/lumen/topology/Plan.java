package io.lumen.topology;

import io.lumen.ring.Ring;
import org.jspecify.annotations.Nullable;

/**
 * The ring to propose next, or the reason why there is none yet.
 *
 * @param overCapacityRack the rack of the new home that lacks capacity, or an empty string
 */
record Plan(Kind kind, @Nullable Ring ring, String waitReason, String overCapacityRack) {
  enum Kind {
    /** No change is due. */
    NONE,
    PROPOSAL,
    /** A check or a copy is running. */
    PENDING,
    /** A precondition does not hold. */
    BLOCKED,
    /** Blocked, because a new home lacks memory or disk space. */
    OVER_CAPACITY
  }

  static final Plan NONE = new Plan(Kind.NONE, null, "");

  private Plan(Kind kind, @Nullable Ring ring, String waitReason) {
    this(kind, ring, waitReason, "");
  }

  static Plan propose(Ring ring) {
    return new Plan(Kind.PROPOSAL, ring, "");
  }

  static Plan waitFor(String reason) {
    return new Plan(Kind.PENDING, null, reason);
  }

  static Plan blockOn(String reason) {
    return new Plan(Kind.BLOCKED, null, reason);
  }

  /** Returns whether this plan is under way, so that no other one may be tried. */
  boolean isActive() {
    return kind == Kind.PROPOSAL || kind == Kind.PENDING;
  }

  boolean isBlocked() {
    return kind == Kind.BLOCKED || kind == Kind.OVER_CAPACITY;
  }
}
