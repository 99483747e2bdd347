package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.access.AccessControl;
import io.lumen.gateway.Backend;
import io.lumen.gateway.GatewayLimits;
import io.lumen.gateway.RecordGateway;
import io.lumen.http.HttpService;
import io.lumen.node.Node;
import io.lumen.outage.SharedWatches;
import io.lumen.resp.Authenticator;
import io.lumen.resp.RespService;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Sends pipelines of writes, deletes, resets and reads of a few meters of a {@link Workload} to the
 * RESP and HTTP ports of the nodes.
 */
final class PortTraffic implements NodeListener {
  private static final long MEAN_GAP_NANOS = MILLISECONDS.toNanos(150);
  private static final int MAX_RESP_COMMANDS = 12;
  private static final int MAX_HTTP_REQUESTS = 3;
  private static final int MAX_METERS = 3;
  private static final int QUOTA_BYTES = 32 << 20;
  private static final GatewayLimits LIMITS =
      new GatewayLimits(QUOTA_BYTES, QUOTA_BYTES, QUOTA_BYTES, QUOTA_BYTES, QUOTA_BYTES / 4);

  private final SimulatedCluster cluster;
  private final Workload workload;
  private final GenerationTraffic generations;
  private final RandomGenerator random;
  private final Map<SimulatedNode.Run, Ports> portsByRun = new HashMap<>();

  /** The services of one run of a node, and their open connections. */
  private record Ports(RespService resp, HttpService http, List<PortConnection> connections) {}

  PortTraffic(SimulatedCluster cluster, Workload workload, GenerationTraffic generations) {
    this.cluster = cluster;
    this.workload = workload;
    this.generations = generations;
    random = cluster.getSimulation().createRandom();
  }

  /** Sends requests whenever the workload runs. */
  void start() {
    cluster.getListeners().add(this);
    workload.addTraffic(MEAN_GAP_NANOS, this::sendPipeline);
  }

  /** Runs until every request to a running node has its reply. */
  void waitForReplies() {
    cluster.waitUntil(
        "RESP and HTTP have answered every request",
        () ->
            cluster.getRunningNodes().stream()
                .map(node -> portsByRun.get(node.getRun()))
                .allMatch(
                    it ->
                        it == null || it.connections().stream().allMatch(PortConnection::isIdle)));
  }

  @Override
  public void onTask(SimulatedNode node) {
    Ports ports = portsByRun.get(node.getRun());
    if (ports != null) {
      ports.connections().forEach(connection -> connection.getChannel().scheduleTasks());
    }
  }

  private void sendPipeline() {
    Gateway gateway = workload.chooseGateway();
    for (SimulatedNode node : cluster.getRunningNodes()) {
      if (node.getGateway().equals(gateway)) {
        gateway.thread().execute(() -> sendPipeline(node));
      }
    }
  }

  private void sendPipeline(SimulatedNode node) {
    if (!workload.isRunning()) {
      return;
    }
    boolean isResp = random.nextInt(3) != 0;
    Ports ports = portsByRun.computeIfAbsent(node.getRun(), this::openPorts);
    PortConnection connection = isResp ? getRespClient(node, ports) : connectHttp(node, ports);
    List<Meter> meters = workload.chooseLiveMeters().stream().limit(MAX_METERS).toList();
    int requestCount = 1 + random.nextInt(isResp ? MAX_RESP_COMMANDS : MAX_HTTP_REQUESTS);
    for (int index = 0; index < requestCount; index++) {
      Meter meter = meters.get(random.nextInt(meters.size()));
      if (random.nextBoolean()) {
        connection.sendRead(meter);
      } else {
        connection.sendWrite(chooseVersion(meter));
      }
    }
  }

  /** The ports cannot restore a receive time, or repeat a reset below generation 32. */
  private Version chooseVersion(Meter meter) {

    int percentile = random.nextInt(100);
    if (percentile < 80) {
      Version version = workload.chooseVersion(meter);
      return version.keyVersion.hasReading()
              && (version.foreignReceiveTime == 0 || version.hasWriterTime)
          ? version
          : meter.createNextVersion(16);
    } else if (percentile < 90) {
      return generations.createDeletion(meter);
    }
    return percentile < 96 ? generations.createSwap(meter) : generations.createReset(meter);
  }

  /** Wires the services as {@code NodeProcess} does. */
  private Ports openPorts(SimulatedNode.Run run) {
    Node node = run.node;
    var backend =
        new Backend.Routed(
            node.getRouter(),
            node.getDirectory(),
            node.getKeyCounter()::countKeys,
            new SharedWatches(node.getRouter(), Long.MAX_VALUE, () -> Long.MAX_VALUE));
    var gateway = new RecordGateway(backend, run.eventLoop, LIMITS);
    return new Ports(
        new RespService(
            gateway,
            node.getName(),
            node.getDirectory(),
            node.getClusterMonitor()::getSummary,
            Authenticator.OPEN),
        new HttpService(gateway, node, run.eventLoop, Runnable::run, AccessControl.OPEN),
        new ArrayList<>());
  }

  /** Each run has one RESP connection, so that pipelines overlap. */
  private PortConnection getRespClient(SimulatedNode node, Ports ports) {
    for (PortConnection connection : ports.connections()) {
      if (connection instanceof RespClient) {
        return connection;
      }
    }
    var client = new RespClient(cluster, node.getGateway(), random);
    ports.resp().initializeChannel(client.getChannel());
    ports.connections().add(client);
    return client;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The close is immediate.
  private PortConnection connectHttp(SimulatedNode node, Ports ports) {
    for (PortConnection connection : List.copyOf(ports.connections())) {
      if (connection instanceof HttpClient && connection.isIdle()) {
        connection.getChannel().close();
        ports.connections().remove(connection);
      }
    }
    var client = new HttpClient(cluster, node.getGateway(), random);
    ports.http().initializeChannel(client.getChannel());
    ports.connections().add(client);
    return client;
  }
}
