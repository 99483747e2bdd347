package io.lumen.protocol;

/**
 * When one record was produced, for a writer that replays records. It is never sent with the first
 * attempt, and matters only for a key that has been reset: there, a record that is older than the
 * stored version is SUPERSEDED whatever its sequence.
 */
public final class WriteTimestamp {
  /** The highest receive time that a client's record can restore. */
  private static final long MAX_UNIX_SECONDS = 0xFFFF_FFFEL;

  private final long unixSeconds;
  private volatile boolean isBeforeReset;

  public WriteTimestamp(long unixMillis) {
    unixSeconds = Math.min(unixMillis / 1000, MAX_UNIX_SECONDS);
  }

  public long getUnixSeconds() {
    return unixSeconds;
  }

  /** Returns whether the record is SUPERSEDED only because of this timestamp. */
  public boolean isBeforeReset() {
    return isBeforeReset;
  }

  public void markBeforeReset() {
    isBeforeReset = true;
  }
}
