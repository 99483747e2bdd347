package io.lumen.outage;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Limits;
import io.lumen.protocol.ProtocolException;
import io.lumen.protocol.SilenceFilter;

/**
 * Asks for the number of silent keys, for each prefix.
 *
 * @param prefixLength in bytes; a shorter key is its own prefix
 * @param maxAgeSeconds the caller also accepts the count or the failure of a pass that began this
 *     long ago, so that any number of pollers cause one pass in that time
 */
public record SilentQuery(SilenceFilter filter, int prefixLength, int maxAgeSeconds) {
  private static final int MAX_AGE_SECONDS = 3600;

  /** Creates a query for a pass that begins after the request. */
  public SilentQuery(SilenceFilter filter, int prefixLength) {
    this(filter, prefixLength, 0);
  }

  /** Throws {@link IllegalArgumentException} if a number is out of range. */
  public SilentQuery {
    if (prefixLength < 0 || prefixLength > Limits.MAX_KEY_BYTES) {
      throw new IllegalArgumentException(
          "the prefix length must be 0 to %d bytes, but is %d"
              .formatted(Limits.MAX_KEY_BYTES, prefixLength));
    } else if (maxAgeSeconds < 0 || maxAgeSeconds > MAX_AGE_SECONDS) {
      throw new IllegalArgumentException(
          "the maximum age must be 0 to %d seconds, but is %d"
              .formatted(MAX_AGE_SECONDS, maxAgeSeconds));
    }
  }

  /** Throws {@link ProtocolException} if the query is malformed. */
  public static SilentQuery decode(ByteSource source) {
    SilenceFilter filter = SilenceFilter.decode(source);
    return new SilentQuery(
        filter,
        Math.min(source.getUnsignedShort(), Limits.MAX_KEY_BYTES),
        Math.min(source.getUnsignedShort(), MAX_AGE_SECONDS));
  }

  public ByteSink encode(ByteSink sink) {
    return filter.encode(sink).putShort(prefixLength).putShort(maxAgeSeconds);
  }
}
