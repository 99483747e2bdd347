package io.lumen.cluster;

import io.lumen.client.AdminClient;
import io.lumen.client.LumenException;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;

/** Asks one node, rather than gossip, how far it has started. */
final class NodeProbes {
  private static final int TIMEOUT_MILLIS = 1000;

  private NodeProbes() {}

  static boolean isListening(LocalNode node) {
    try (var socket = new Socket(Proxy.NO_PROXY)) {
      socket.connect(new InetSocketAddress(node.host(), node.peerPort()), TIMEOUT_MILLIS);
      return true;
    } catch (IOException notListening) {
      return false;
    }
  }

  /** The future is empty text if the node votes on all its partitions, or else the reason. */
  static CompletableFuture<String> askReadiness(AdminClient admin, LocalNode node) {
    return admin
        .call(node.getAddress(), FrameType.GET_READINESS, Frame.EMPTY_BODY)
        .thenApply(Frame::decodeText)
        .exceptionally(failure -> String.valueOf(LumenException.unwrap(failure).getMessage()));
  }
}
