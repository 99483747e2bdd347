package io.lumen.protocol;

/**
 * When one record was produced, for a writer that replays records. It is never sent with the first
 * attempt, and matters only for a key that has been reset: there, a record that is older than the
 * key's reset time is SUPERSEDED whatever its sequence.
 */
public final class WriteTimestamp {
  private final long unixMillis;
  private volatile boolean isBeforeReset;

  public WriteTimestamp(long unixMillis) {
    this.unixMillis = unixMillis;
  }

  public long getUnixMillis() {
    return unixMillis;
  }

  /** Returns whether the record is SUPERSEDED only because of this timestamp. */
  public boolean isBeforeReset() {
    return isBeforeReset;
  }

  public void markBeforeReset() {
    isBeforeReset = true;
  }
}
