package io.lumen.quorum;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import java.nio.ByteBuffer;

/**
 * What a home says about itself in reply to a PROBE.
 *
 * @param hasInputBacklog whether it lags behind the input of this connection
 */
public record ProbeReply(
    boolean refusesNewKeys, boolean hasInputBacklog, boolean mayRefuseLargerValues) {

  public ByteBuffer encode() {
    return new ByteSink()
        .putBoolean(refusesNewKeys)
        .putBoolean(hasInputBacklog)
        .putInt(0) // Reserved.
        .putBoolean(mayRefuseLargerValues)
        .toBuffer();
  }

  PeerState.Capacity getCapacity() {
    if (!refusesNewKeys) {
      return PeerState.Capacity.ANY_RECORD;
    }
    return mayRefuseLargerValues ? PeerState.Capacity.NO_GROWTH : PeerState.Capacity.NO_NEW_KEYS;
  }

  static ProbeReply decode(ByteBuffer body) {
    var source = new ByteSource(body);
    boolean refusesNewKeys = source.getBoolean();
    boolean hasInputBacklog = source.getBoolean();
    source.getInt();
    return new ProbeReply(
        refusesNewKeys, hasInputBacklog, source.hasRemaining() && source.getBoolean());
  }
}
