package io.lumen.simulation.cluster;

import io.lumen.protocol.Frame;

/** Observes the nodes of a simulated cluster from within their tasks. It must not change them. */
interface NodeListener {
  /** Called after every task of the node's event loop. */
  default void onTask(SimulatedNode node) {}

  /** Called before the node handles a request. {@code senderDiskId} is 0 for a client. */
  default void onRequest(SimulatedNode node, long senderDiskId, Frame request) {}

  /** Called after the node has ended its own process, which an operator may answer. */
  default void onExit(SimulatedNode node, String reason) {}
}
