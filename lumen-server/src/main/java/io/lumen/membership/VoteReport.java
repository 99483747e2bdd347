package io.lumen.membership;

/**
 * The highest vote count in a peer's heartbeats, and the time at which that count first arrived.
 */
public record VoteReport(Count count, long firstArrivalNanos) {
  /** The requests that one run has answered as a voting home. */
  public record Count(long runId, long value) {}
}
