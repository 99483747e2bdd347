package io.lumen.client;

import io.lumen.ring.Cutoff;
import java.time.Instant;
import java.util.Locale;

/**
 * One cut-off of a cluster.
 *
 * @param time which names it
 * @param closeTime when its closing begins without a request
 * @param isDaily whether the schedule has created it, and will drop it
 * @param recordCount its readings if it is closed, and otherwise 0
 * @param failure the cause if it has failed, and otherwise empty
 */
public record CutoffInfo(
    Instant time,
    Instant closeTime,
    boolean isDaily,
    State state,
    long recordCount,
    String failure) {
  /** The states, in the order of a cut-off's life. Only a closed one can be read. */
  public enum State {
    SCHEDULED,
    OPEN,
    CLOSING,
    CLOSED,
    FAILED;

    /** Returns the name that commands and JSON show. */
    public String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  static CutoffInfo fromEntry(Cutoff cutoff, long nowUnixMillis) {
    return new CutoffInfo(
        Instant.ofEpochSecond(cutoff.time()),
        Instant.ofEpochSecond(cutoff.closeTime()),
        cutoff.isDaily(),
        State.valueOf(cutoff.getState(nowUnixMillis).name()),
        cutoff.recordCount(),
        cutoff.failure());
  }

  static long toUnixSeconds(Instant time) {
    if (time.getNano() != 0) {
      throw new IllegalArgumentException(
          "the time of a cut-off must be in whole seconds, but is " + time);
    }
    return time.getEpochSecond();
  }
}
