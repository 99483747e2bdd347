package io.lumen.quorum;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import java.nio.ByteBuffer;

/**
 * What a home says about itself in reply to a PROBE.
 *
 * @param hasInputBacklog whether it lags behind the input of this connection
 * @param senderCount the senders that forward to it or relay through it, with the one that asks.
 *     Only senders of release 0.3.0 use it.
 */
public record ProbeReply(
    boolean refusesNewKeys,
    boolean hasInputBacklog,
    int senderCount,
    boolean mayRefuseLargerValues) {
  public ByteBuffer encode() {
    return new ByteSink()
        .putBoolean(refusesNewKeys)
        .putBoolean(hasInputBacklog)
        .putInt(senderCount)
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
    return new ProbeReply(
        source.getBoolean(),
        source.getBoolean(),
        Math.max(1, source.getInt()),
        source.hasRemaining() && source.getBoolean());
  }
}
