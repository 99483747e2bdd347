package io.lumen.cluster;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.net.URISyntaxException;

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

  /** Returns whether the node is in the ring and votes on all its partitions. */
  static boolean isVoting(LocalNode node) {
    try {
      var uri = new URI("http", null, node.host(), node.httpPort(), "/health/ready", null, null);
      var connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
      connection.setConnectTimeout(TIMEOUT_MILLIS);
      connection.setReadTimeout(TIMEOUT_MILLIS);
      try {
        return connection.getResponseCode() == HttpURLConnection.HTTP_OK;
      } finally {
        connection.disconnect();
      }
    } catch (IOException notAnswering) {
      return false;
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException("--host is invalid: " + node.host(), e);
    }
  }
}
