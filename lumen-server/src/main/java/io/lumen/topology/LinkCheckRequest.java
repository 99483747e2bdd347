package io.lumen.topology;

import io.lumen.network.Scheduler;
import io.lumen.peer.PeerLinks;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;
import io.lumen.ring.ReplicaSet;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Asks a node of release 0.2.0 whether a peer answers it over TCP. That release has no such
 * request, so this sends a CHECK_COPY of no partitions, with the peer as both sources.
 */
public final class LinkCheckRequest {
  /** Shorter than the timeout of the operator's request, which waits for this one. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private LinkCheckRequest() {}

  /** Calls back once, with whether {@code diskId} got an answer from {@code peerDiskId}. */
  public static void sendRequest(
      Scheduler scheduler,
      PeerLinks links,
      long diskId,
      long peerDiskId,
      Consumer<Boolean> callback) {
    var isDone = new AtomicBoolean();
    Consumer<Boolean> completion =
        isConfirmed -> {
          if (!isDone.getAndSet(true)) {
            callback.accept(isConfirmed);
          }
        };
    scheduler.schedule(TIMEOUT_NANOS, () -> completion.accept(false));
    var part =
        new CopyRequest.Part(Collections.nCopies(ReplicaSet.QUORUM_SIZE, peerDiskId), List.of());
    links.call(
        diskId,
        FrameType.CHECK_COPY,
        new CopyRequest(List.of(part)).encode(),
        // OVERLOADED reports a lack of capacity, which is checked after the sources have answered.
        (_, reply) ->
            completion.accept(
                reply != null
                    && (reply.status() == Status.OK || reply.status() == Status.OVERLOADED)));
  }
}
