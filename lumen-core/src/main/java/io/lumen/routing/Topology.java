package io.lumen.routing;

import io.lumen.network.Address;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.ProtocolException;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import io.lumen.ring.RingCodec;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A ring and where its members are: the reply to GET_TOPOLOGY.
 *
 * @param endpoints by disk ID; a member whose address is unknown has none
 */
public record Topology(Ring ring, Map<Long, Endpoint> endpoints) {
  /** A member's address, and whether the reporting node would avoid it as a coordinator. */
  public record Endpoint(Address address, boolean isSuspected) {}

  /** Encodes a directory's knowledge, leaving out the ring if the receiver has that epoch. */
  public static ByteBuffer encode(Ring ring, Directory directory, int receiverEpoch) {
    return encode(ring, directory, receiverEpoch, directory::isSuspected);
  }

  /** {@code isSuspected} gives each endpoint's flag, by disk ID. */
  public static ByteBuffer encode(
      Ring ring, Directory directory, int receiverEpoch, LongPredicate isSuspected) {
    boolean includesRing = ring.getEpoch() != receiverEpoch;
    var sink = new ByteSink().putBoolean(includesRing);
    if (includesRing) {
      sink.put(ByteBuffer.wrap(RingCodec.encode(ring)));
    }
    for (Member member : ring.getMembers()) {
      Address address = directory.findAddress(member.diskId());
      if (address != null) {
        sink.putLong(member.diskId()).putBoolean(isSuspected.test(member.diskId()));
        address.encode(sink);
      }
    }
    return sink.toBuffer();
  }

  /** Decodes a reply to a request that was sent with the epoch of {@code knownRing}. */
  public static Topology decode(ByteBuffer body, @Nullable Ring knownRing) {
    var source = new ByteSource(body);
    Ring ring = source.getBoolean() ? RingCodec.decode(source) : knownRing;
    if (ring == null) {
      throw new ProtocolException("The topology has no ring");
    }
    Map<Long, Endpoint> endpoints = new LinkedHashMap<>();
    while (source.hasRemaining()) {
      long diskId = source.getLong();
      boolean isSuspected = source.getBoolean();
      endpoints.put(diskId, new Endpoint(Address.decode(source), isSuspected));
    }
    return new Topology(ring, endpoints);
  }
}
