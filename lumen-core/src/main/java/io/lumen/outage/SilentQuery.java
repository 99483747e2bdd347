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
 */
public record SilentQuery(SilenceFilter filter, int prefixLength) {
  /** Throws {@link IllegalArgumentException} if {@code prefixLength} is out of range. */
  public SilentQuery {
    if (prefixLength < 0 || prefixLength > Limits.MAX_KEY_BYTES) {
      throw new IllegalArgumentException(
          "the prefix length must be 0 to %d bytes, but is %d"
              .formatted(Limits.MAX_KEY_BYTES, prefixLength));
    }
  }

  /** Throws {@link ProtocolException} if the query is malformed. */
  public static SilentQuery decode(ByteSource source) {
    SilenceFilter filter = SilenceFilter.decode(source);
    return new SilentQuery(filter, Math.min(source.getUnsignedShort(), Limits.MAX_KEY_BYTES));
  }

  public ByteSink encode(ByteSink sink) {
    return filter.encode(sink).putShort(prefixLength);
  }
}
