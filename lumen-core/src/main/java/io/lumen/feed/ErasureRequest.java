package io.lumen.feed;

import io.lumen.client.LumenException;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Status;
import io.lumen.ring.Member;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import io.lumen.routing.Router;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Asks a cluster of feature level 4 to erase every overwritten value from its files.
 *
 * <p>Invariant: a successful request is durable on a quorum of each replica set, as a delete in
 * every partition. The other homes learn of it by repair, as of any delete.
 */
public final class ErasureRequest {
  private final Ring ring;
  private final Set<Long> acknowledgedDiskIds = new HashSet<>();
  private final CompletableFuture<Void> result = new CompletableFuture<>();

  private ErasureRequest(Ring ring) {
    this.ring = ring;
  }

  /** The future fails with {@link LumenException} if a replica set has no quorum. */
  public static CompletableFuture<Void> requestErasure(Router router) {
    Ring ring = router.getEnvironment().directory().getRing();
    if (ring == null) {
      return CompletableFuture.failedFuture(new LumenException(Outcome.UNAVAILABLE));
    }
    var request = new ErasureRequest(ring);
    ring.getMembers().forEach(member -> request.sendRequest(router, member));
    router
        .getEnvironment()
        .scheduler()
        .schedule(
            router.getTimeoutNanos(),
            () -> request.result.completeExceptionally(new LumenException(Outcome.TIMEOUT)));
    return request.result;
  }

  /** A node answers for its partitions in its own ring, so only a reply of this epoch counts. */
  private void sendRequest(Router router, Member member) {
    router
        .getEnvironment()
        .links()
        .call(
            member.diskId(),
            FrameType.REQUEST_ERASURE,
            Frame.EMPTY_BODY,
            (unused, reply) -> {
              if (reply != null
                  && reply.status() == Status.OK
                  && new ByteSource(reply.body()).getInt() == ring.getEpoch()) {
                acknowledgedDiskIds.add(member.diskId());
                if (ring.getReplicaSets().stream().allMatch(this::hasQuorum)) {
                  result.complete(null);
                }
              }
            });
  }

  private boolean hasQuorum(ReplicaSet set) {
    int mask = 0;
    for (int homeIndex = 0; homeIndex < set.homes().size(); homeIndex++) {
      mask |=
          acknowledgedDiskIds.contains(set.homes().get(homeIndex).diskId()) ? 1 << homeIndex : 0;
    }
    return set.isQuorum(mask);
  }
}
