package io.lumen.topology;

import io.lumen.peer.PeerLinks;
import io.lumen.peer.StoreUsage;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.ReplicaSet;
import io.lumen.status.HomeUsage;
import java.util.Optional;
import java.util.function.Consumer;

/** Asks a home, with GET_USAGE, how many records it holds in each partition of a set. */
public final class RecordCountRequest {
  private RecordCountRequest() {}

  /** Calls back once, with an empty result if the home does not answer or is not caught up. */
  public static void sendRequest(
      PeerLinks links, long diskId, ReplicaSet set, Consumer<Optional<HomeUsage>> callback) {
    links.call(
        diskId,
        FrameType.GET_USAGE,
        PartitionRange.encodeRanges(new ByteSink(), set.ranges()).putBoolean(true).toBuffer(),
        (_, reply) ->
            callback.accept(
                reply != null && reply.status() == Status.OK
                    ? Optional.of(decodeReply(new ByteSource(reply.body())))
                    : Optional.empty()));
  }

  private static HomeUsage decodeReply(ByteSource source) {
    return new HomeUsage(StoreUsage.decode(source).recordCount(), source);
  }
}
