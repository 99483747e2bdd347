package io.lumen.topology;

import io.lumen.peer.Call;
import io.lumen.peer.NodeContext;
import io.lumen.peer.PeerLinks;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.ring.Member;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Replies with success to an operator's request once a Paxos quorum has reported this node's epoch.
 * An isolated node may hold an outdated ring, so only replies after the request count.
 */
final class EpochConfirmation {
  /** The operator then learns what it waits for, unless a pending reply may be in transit. */
  private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(800);

  private final Call call;
  private final int epoch;
  private final List<Member> acceptors;
  private final Set<Long> confirmedDiskIds = new HashSet<>();
  private final Set<Long> pendingDiskIds = new HashSet<>();
  private boolean hasReplied;

  EpochConfirmation(Call call, int epoch, List<Member> acceptors) {
    this.call = call;
    this.epoch = epoch;
    this.acceptors = acceptors;
  }

  void sendRequests(NodeContext context, PeerLinks links) {
    context.scheduler.schedule(TIMEOUT_NANOS, () -> replyIfSilent(context, links));
    for (Member acceptor : acceptors) {
      pendingDiskIds.add(acceptor.diskId());
      links.call(
          acceptor.diskId(),
          FrameType.GET_READINESS,
          Frame.EMPTY_BODY,
          (link, reply) -> handleReply(acceptor, reply));
    }
  }

  private void replyIfSilent(NodeContext context, PeerLinks links) {
    long nowNanos = context.scheduler.getNanos();
    if (!hasReplied
        && pendingDiskIds.stream().anyMatch(it -> links.getLink(it).isReceiving(nowNanos))) {
      context.scheduler.schedule(TIMEOUT_NANOS, () -> replyIfSilent(context, links));
    } else {
      replyOnce(
          "waiting for a majority of the %d members to confirm that epoch %d is the latest; the seed may be cut off"
              .formatted(acceptors.size(), epoch));
    }
  }

  private void handleReply(Member acceptor, @Nullable Frame reply) {
    pendingDiskIds.remove(acceptor.diskId());
    if (reply == null || hasReplied) {
      return;
    }
    if (reply.epoch() == epoch) {
      confirmedDiskIds.add(acceptor.diskId());
    }
    if (PaxosQuorum.isQuorum(acceptors, it -> confirmedDiskIds.contains(it.diskId()))) {
      replyOnce("");
    }
  }

  private void replyOnce(String waitReason) {
    if (!hasReplied) {
      hasReplied = true;
      call.reply(Frame.encodeText(waitReason));
    }
  }
}
