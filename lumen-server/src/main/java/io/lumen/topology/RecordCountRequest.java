package io.lumen.topology;

import io.lumen.peer.PeerLinks;
import io.lumen.peer.StoreUsage;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.ReplicaSet;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** Asks a home, with GET_USAGE, how many records of a replica set it holds. */
public final class RecordCountRequest {
  private RecordCountRequest() {}

  /** Calls back once, with an empty count if the home does not answer or is not caught up. */
  public static void sendRequest(
      PeerLinks links, long diskId, ReplicaSet set, Consumer<OptionalLong> callback) {
    links.call(
        diskId,
        FrameType.GET_USAGE,
        PartitionRange.encodeRanges(new ByteSink(), set.ranges()).toBuffer(),
        (_, reply) ->
            callback.accept(
                reply != null && reply.status() == Status.OK
                    ? OptionalLong.of(StoreUsage.decode(new ByteSource(reply.body())).recordCount())
                    : OptionalLong.empty()));
  }
}
