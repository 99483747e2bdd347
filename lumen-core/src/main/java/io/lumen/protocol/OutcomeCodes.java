package io.lumen.protocol;

/** The byte that stands for a record's {@link Outcome} in a vote, and in a forwarded reply. */
public final class OutcomeCodes {
  /**
   * The record has no outcome yet, and a read decides it. A home of release 0.4.0 reports that for
   * a sealed key. It never reaches a caller.
   */
  public static final int UNDECIDED = 6;

  /**
   * In a vote at {@link Versions#LEVEL_5}: SUPERSEDED, followed by the {@link
   * Records#computeFingerprint fingerprint} of the stored record.
   */
  public static final int SUPERSEDED_BY = 8;

  private static final int STALE_GENERATION = 7;
  private static final Outcome[] OUTCOMES = Outcome.values();

  private OutcomeCodes() {}

  public static int encodeOutcome(Outcome outcome) {
    return outcome == Outcome.STALE_GENERATION ? STALE_GENERATION : outcome.ordinal();
  }

  /** Throws {@link ProtocolException} for {@link #UNDECIDED}, and for an unknown code. */
  public static Outcome decodeOutcome(int code) {
    if (code == STALE_GENERATION) {
      return Outcome.STALE_GENERATION;
    } else if (code >= UNDECIDED) {
      throw new ProtocolException("Invalid outcome: code=" + code);
    }
    return OUTCOMES[code];
  }
}
