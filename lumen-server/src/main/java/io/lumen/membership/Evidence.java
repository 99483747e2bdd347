package io.lumen.membership;

/** What one observer can say about one subject. Ordinals are sent: append only. */
enum Evidence {
  /** Phi is under the low threshold. */
  HEARD,
  /** Nothing conclusive: the observation has just begun, or the probes are still running. */
  INCONCLUSIVE,
  /** Phi is over the low threshold, and its kernel accepts connections. */
  PAUSED,
  /** Phi is over the high threshold, and its kernel accepts connections. */
  FROZEN,
  /** Phi is over the high threshold, counted from the last answer of its process or its kernel. */
  UNREACHABLE,
  /** Phi is over the low threshold, and its port is closed or belongs to another disk ID. */
  REFUSED;

  /** Returns whether there is no sign of the process. */
  boolean isAbsent() {
    return this == UNREACHABLE || this == REFUSED;
  }

  /** Returns whether this evidence of a helper supports a verdict based on {@code own}. */
  boolean supports(Evidence own) {
    return isAbsent() || (this == FROZEN && own == FROZEN);
  }

  /** Returns whether this evidence of a helper rules out a verdict based on {@code own}. */
  boolean contradicts(Evidence own) {
    return this != INCONCLUSIVE && !supports(own);
  }
}
