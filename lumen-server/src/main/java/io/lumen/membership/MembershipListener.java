package io.lumen.membership;

import io.lumen.network.Address;
import java.util.function.Consumer;

/** Receives membership events on the heartbeat thread, which it must not block. */
public interface MembershipListener {
  /** {@link Membership#getView} returns a new view. */
  void onViewChanged();

  /**
   * The peer at {@code address} has a newer ring. Repeated, at a limited rate, until it is here.
   */
  void onNewerEpoch(Address address, int epoch);

  /** A node whose ring has {@code epoch} has answered {@link Membership#requestLease}. */
  default void onLeaseGranted(long diskId, int epoch, long requestId) {}

  /** A survey asks for this node's report. {@code receiver} may be called on any thread. */
  default void onReportRequested(Consumer<NodeReport> receiver) {}
}
