package io.lumen.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lumen.cluster.LocalNode;
import io.lumen.network.Address;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.util.Map;
import java.util.stream.Collectors;

/** Reads a local node's {@code /metrics}. */
public final class NodeMetricsClient {
  private static final int TIMEOUT_MILLIS = 5000;

  private NodeMetricsClient() {}

  /** Returns each sample by its name and labels; the map is empty if the node does not answer. */
  public static Map<String, Double> fetchMetrics(LocalNode node) {
    URI uri = URI.create("http://" + new Address(node.host(), node.httpPort()) + "/metrics");
    try {
      URLConnection connection = uri.toURL().openConnection(Proxy.NO_PROXY);
      connection.setConnectTimeout(TIMEOUT_MILLIS);
      connection.setReadTimeout(TIMEOUT_MILLIS);
      try (InputStream input = connection.getInputStream()) {
        return new String(input.readAllBytes(), UTF_8)
            .lines()
            .filter(line -> line.matches("[^#].* [-0-9.E]+"))
            .collect(
                Collectors.toMap(
                    line -> line.substring(0, line.lastIndexOf(' ')),
                    line -> Double.valueOf(line.substring(line.lastIndexOf(' ') + 1))));
      }
    } catch (IOException notAnswering) {
      return Map.of();
    }
  }
}
