package io.lumen.peer;

import io.lumen.membership.MembershipView;
import io.lumen.membership.NodeInfo;
import io.lumen.network.Link;
import io.lumen.network.LinkPool;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Connects to each node that gossips a lower recovered commit than this node has witnessed. The
 * handshake then tells that node. So a witness that {@link StartupCheck} does not ask, such as a
 * former observer, exposes a rollback too, and an intact node's restart opens no connection.
 */
final class RollbackNotifier {
  private final Witnesses witnesses;
  private final LinkPool pool;
  private @Nullable MembershipView checkedView;
  private List<NodeInfo> rolledBackNodes = List.of();

  RollbackNotifier(Witnesses witnesses, LinkPool pool) {
    this.witnesses = witnesses;
    this.pool = pool;
  }

  void connectRolledBackNodes(MembershipView view) {
    if (!view.equals(checkedView)) {
      checkedView = view;
      rolledBackNodes =
          view.getNodes().stream()
              .filter(node -> Witnesses.canExchangeEvidence(node) && witnesses.isRolledBack(node))
              .toList();
    }
    for (NodeInfo node : rolledBackNodes) {
      Link link = pool.openLink(node.diskId());
      if (link.isEstablished() && !link.hasPendingRequests()) {
        // The connection may be one to the earlier run, which only a request shows to be dead.
        link.send(FrameType.GET_READINESS, Frame.EMPTY_BODY, (unused, reply) -> {});
      }
    }
  }
}
