package io.lumen.protocol;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Selects the keys that match a pattern and have had no new reading for a duration. */
public final class SilenceFilter {
  /** The range of a receive time. */
  public static final long MAX_SECONDS = 0xFFFF_FFFFL;

  private static final byte[] ANY_KEY = {'*'};

  private final long seconds;
  private final byte[] pattern;
  private final GlobPattern glob;

  /**
   * Creates a filter; a null {@code pattern} matches every key.
   *
   * @throws IllegalArgumentException if an argument is out of range
   */
  public SilenceFilter(long seconds, byte @Nullable [] pattern) {
    if (seconds < 0 || seconds > MAX_SECONDS) {
      throw new IllegalArgumentException(
          "the duration must be 0 to %d seconds, but is %d".formatted(MAX_SECONDS, seconds));
    }
    this.seconds = seconds;
    this.pattern = pattern == null ? ANY_KEY : pattern.clone();
    glob = new GlobPattern(this.pattern);
  }

  /** Throws {@link ProtocolException} if the filter is malformed. */
  public static SilenceFilter decode(ByteSource source) {
    try {
      return new SilenceFilter(source.getLong(), source.getBytes());
    } catch (IllegalArgumentException e) {
      throw new ProtocolException("Invalid silence filter: " + e.getMessage());
    }
  }

  public ByteSink encode(ByteSink sink) {
    return sink.putLong(seconds).putBytes(pattern);
  }

  /** Returns the latest receive time, in Unix seconds, that is silent at {@code unixMillis}. */
  public long computeCutoff(long unixMillis) {
    return unixMillis / 1000 - seconds;
  }

  public int getPatternLength() {
    return pattern.length;
  }

  public boolean matchesKey(ByteBuffer buffer, int offset) {
    return glob.matchesRecord(buffer, offset);
  }
}
