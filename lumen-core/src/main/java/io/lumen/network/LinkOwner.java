package io.lumen.network;

import io.lumen.protocol.Frame;
import io.lumen.protocol.Hello;
import io.lumen.protocol.ProtocolException;
import io.lumen.protocol.TrafficClass;
import io.lumen.protocol.Versions;

/** The local end of {@link Link}s: what it puts in their frames, and the events it observes. */
public interface LinkOwner {
  /** The owner of a client that knows no ring. */
  LinkOwner ANONYMOUS = new LinkOwner() {};

  default Hello getHello() {
    return Hello.forClient(0);
  }

  default int getEpoch() {
    return 0;
  }

  default long getDurableCommit() {
    return 0;
  }

  default Hello.WitnessedCommit getWitnessedCommit(long diskId) {
    return Hello.WitnessedCommit.NONE;
  }

  /** Returns the credit of a new or idle connection to {@code diskId}. */
  default int getInitialCreditBytes(long diskId, TrafficClass trafficClass) {
    return trafficClass.getInitialCreditBytes();
  }

  /** Returns what answers the requests of the other end. Only a node has any to answer. */
  default ConnectionHandler createRequestHandler() {
    throw new ProtocolException("A client received a request");
  }

  /** The expected node has answered the handshake. */
  default void onEstablished(Link link, Hello remote) {}

  /** A handshake has failed, because the node has these incompatible versions. */
  default void onVersionMismatch(Versions remote) {}

  /** Called for every reply, the handshake's included, before its handler. */
  default void onReplyReceived(Link link, Frame reply) {}
}
