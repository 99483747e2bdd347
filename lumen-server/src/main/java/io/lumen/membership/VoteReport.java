package io.lumen.membership;

/**
 * The highest vote count in a peer's heartbeats, and the time at which that count first arrived.
 *
 * @param relayExpiryNanos until when a helper's report shows that the count of a silent peer is
 *     current
 */
public record VoteReport(Count count, long firstArrivalNanos, long relayExpiryNanos) {
  /** The requests that one run has answered as a voting home. */
  public record Count(long runId, long value) {}
}
