package io.lumen.quorum;

import io.lumen.protocol.Outcome;
import java.util.Map;

/** Counts what the data path does. A node keeps the counts, and a client reports them to a node. */
public interface RequestMetrics {
  /** Ordinals are wire codes: append only. */
  enum Event {
    SAVED,
    SUPERSEDED,
    CONFLICT,
    UNAVAILABLE,
    OVERLOADED,
    TIMEOUT,
    READ,
    FAILED_READ,
    WRITE_BACK,
    /** A batch of keys was sent to a further home, because a reply was late. */
    HEDGED_READ,
    /** A record or key was sent again, as a hedge or a retry. */
    RESENT,
    /** A home was not sent its copy of a record, or did not store it. */
    DROPPED_COPY,
    /** A byte of records was sent to a home over the network. */
    REPLICATED_BYTE,

    STALE_GENERATION;

    private static final Event[] EVENTS = values();

    public static Event forWrite(Outcome outcome) {
      return outcome == Outcome.STALE_GENERATION ? STALE_GENERATION : EVENTS[outcome.ordinal()];
    }
  }

  /** {@code latencyMicros} is what the caller waited for an answer, and 0 for the other events. */
  void recordEvents(Event event, long count, int latencyMicros);

  /** Counts the cause of one failed record. Only a client keeps these counts. */
  default void recordFailure(Failure failure) {}

  /** Returns those counts. Any thread may call it. */
  default Map<Failure, Long> getFailureCounts() {
    return Map.of();
  }

  /** Passes on the counts that are held back, if there are any. */
  default void flush() {}
}
