package io.lumen.peer;

import io.lumen.membership.MembershipView;
import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeState;
import io.lumen.network.Address;
import io.lumen.ring.Ring;
import io.lumen.routing.Directory;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node's {@link Directory}: its own ring, and the addresses and states that gossip supplies. */
public final class GossipDirectory implements Directory {
  private final CurrentRing currentRing;
  private final Supplier<MembershipView> viewSupplier;

  GossipDirectory(CurrentRing currentRing, Supplier<MembershipView> viewSupplier) {
    this.currentRing = currentRing;
    this.viewSupplier = viewSupplier;
  }

  @Override
  public @Nullable Ring getRing() {
    return currentRing.getRing();
  }

  public MembershipView getView() {
    return viewSupplier.get();
  }

  @Override
  public @Nullable Address findAddress(long diskId) {
    NodeInfo node = getView().find(diskId);
    return node != null && node.hasAddress() ? node.address() : null;
  }

  @Override
  public boolean isSuspected(long diskId) {
    NodeInfo node = getView().find(diskId);
    return node == null || node.state() != NodeState.ALIVE || !node.voting();
  }

  @Override
  public boolean isDown(long diskId) {
    NodeInfo node = getView().find(diskId);
    return node != null && node.state() == NodeState.DOWN;
  }

  /** Gossip keeps a node's knowledge current without being asked. */
  @Override
  public void requestRefresh(@Nullable Address source) {}
}
