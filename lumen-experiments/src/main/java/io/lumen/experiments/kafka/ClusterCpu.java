package io.lumen.experiments.kafka;

import static java.util.Objects.requireNonNull;

import io.lumen.bench.NodeMetricsClient;
import io.lumen.client.AdminClient;
import io.lumen.client.ClientOptions;
import io.lumen.cluster.ClusterOptions;
import io.lumen.cluster.LocalNode;
import io.lumen.network.Address;
import io.lumen.ring.Ring;
import io.lumen.routing.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sums the CPU time of all ring members, from their metrics. */
final class ClusterCpu {
  private final NodeMetricsClient metrics;
  private final List<LocalNode> nodes;

  ClusterCpu(ClientOptions options, @Nullable Path credentials) throws IOException {
    metrics =
        new NodeMetricsClient(
            ClusterOptions.onFreePorts(Ring.RACK_COUNT).withCredentials(credentials, false));
    try (var admin = new AdminClient(options)) {
      Topology topology = admin.getTopology();
      nodes =
          topology.ring().getMembers().stream()
              .map(
                  it ->
                      describeNode(
                          it.name(),
                          requireNonNull(topology.endpoints().get(it.diskId())).address()))
              .toList();
    }
  }

  /** Returns NaN if a node does not answer. */
  double fetchCpuSeconds() {
    return nodes.parallelStream()
        .mapToDouble(
            it -> metrics.fetchMetrics(it).getOrDefault("process_cpu_seconds_total", Double.NaN))
        .sum();
  }

  private static LocalNode describeNode(String name, Address address) {
    int port = address.port();
    return new LocalNode(name, "", 0, "", address.host(), port, port + 1, port + 2, "");
  }
}
