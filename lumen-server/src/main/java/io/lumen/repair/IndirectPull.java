package io.lumen.repair;

import io.lumen.network.Link;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;
import io.lumen.protocol.StopPreparation;
import io.lumen.protocol.StopPreparation.State;
import io.lumen.ring.ReplicaSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes the third home of a replica set pull from a source that this node cannot reach. The third
 * home runs that pull in {@link StopPulls}.
 *
 * <p>Invariant: once it is complete, the third home has every version that the source held at the
 * first request, or a higher one.
 */
final class IndirectPull {
  private final Link thirdHome;
  private final StopPreparation request;
  private State state = State.RUNNING;
  private boolean isRequestPending;

  /** {@code checkId} must differ from that of every earlier request to {@code thirdHome}. */
  IndirectPull(Link thirdHome, ReplicaSet set, long sourceDiskId, long checkId) {
    this.thirdHome = thirdHome;
    request = new StopPreparation(checkId, set.ranges().getFirst().first(), List.of(sourceDiskId));
  }

  /** Returns the state in the latest reply, and repeats the request while that is RUNNING. */
  State pollState() {
    if (state == State.RUNNING && !isRequestPending && thirdHome.isEstablished()) {
      isRequestPending = true;
      thirdHome.send(FrameType.PREPARE_STOP, request.encode(), (_, reply) -> handleReply(reply));
    }
    return state;
  }

  private void handleReply(@Nullable Frame reply) {
    isRequestPending = false;
    if (reply != null && reply.status() == Status.OK) {
      state = StopPreparation.Reply.decode(new ByteSource(reply.body())).state();
    }
  }
}
