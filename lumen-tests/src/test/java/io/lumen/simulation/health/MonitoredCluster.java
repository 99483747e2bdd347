package io.lumen.simulation.health;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lumen.simulation.cluster.Gateway;
import io.lumen.simulation.cluster.SimulatedCluster;
import io.lumen.simulation.cluster.SimulatedNode;
import io.lumen.simulation.load.LoadKeys;
import io.lumen.simulation.load.LoadScenario;
import io.lumen.simulation.load.LoadStream;
import io.lumen.status.ClusterHealth;
import io.lumen.status.ClusterMonitor;
import io.lumen.status.StatusJson;
import io.lumen.status.StopCheck;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A simulated cluster under open-loop load, with the requests that an operator makes. */
final class MonitoredCluster {
  static final int KEY_COUNT = 600;

  private static final int BATCH_SIZE = 20;

  final LoadScenario scenario;
  final SimulatedCluster cluster;
  final LoadStream stream;

  /** In the order of their replica sets, so the first three share their keys. */
  final List<SimulatedNode> nodes;

  private int second;

  enum Senders {
    DIRECT_CLIENTS,
    FORWARDING_CLIENTS,
    /** The nodes' own gateways, as for RESP and HTTP clients. */
    NODES
  }

  MonitoredCluster(int nodeCount, double writesPerSecond) {
    this(nodeCount, writesPerSecond, Senders.DIRECT_CLIENTS);
  }

  MonitoredCluster(int nodeCount, double writesPerSecond, Senders senders) {
    scenario = new LoadScenario(1, nodeCount, BATCH_SIZE);
    cluster = scenario.getCluster();
    nodes = scenario.getNodes();
    List<Gateway> gateways =
        switch (senders) {
          case DIRECT_CLIENTS -> scenario.addClients(2);
          case FORWARDING_CLIENTS ->
              Stream.generate(cluster::addForwardingClient).limit(6).toList();
          case NODES -> nodes.stream().map(SimulatedNode::getGateway).toList();
        };
    stream = scenario.addStream("all", gateways, new LoadKeys(KEY_COUNT, _ -> true));
    stream.setWriteRate(writesPerSecond);
    runSeconds(6);
  }

  void runSeconds(int seconds) {
    second += seconds;
    scenario.runUntilSecond(second);
  }

  /** Runs until {@code condition} holds, and fails if that takes over {@code maxSeconds}. */
  void assertWithin(int maxSeconds, String description, BooleanSupplier condition) {
    for (int elapsed = 0; elapsed < maxSeconds && !condition.getAsBoolean(); elapsed++) {
      runSeconds(1);
    }
    assertThat(condition.getAsBoolean())
        .as("%s within %d s; problems=%s", description, maxSeconds, listProblems())
        .isTrue();
  }

  void assertNoProblemsFor(int seconds) {
    for (int elapsed = 0; elapsed < seconds; elapsed++) {
      runSeconds(1);
      assertThat(listProblems()).as("problems in second %d", second).isEmpty();
    }
  }

  /** Returns "NAME PROBLEM" for each problem that a running node has. */
  List<String> listProblems() {
    return cluster.getRunningNodes().stream()
        .flatMap(
            node ->
                node.getNode().getMembership().getLocalProblems().getProblems().stream()
                    .map(problem -> node + " " + problem))
        .toList();
  }

  long countFailures() {
    scenario.drainStreams();
    return stream.getStatistics(0, second).getFailureCount();
  }

  JsonNode fetchStatus(SimulatedNode source) {
    byte[] json =
        runSurvey(
            source,
            (health, callback) ->
                callback.accept(StatusJson.encodeStatus(source.getNode(), health)));
    try {
      return new ObjectMapper().readTree(json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  boolean checkStop(SimulatedNode source, SimulatedNode... stopped) {
    Set<String> names = Stream.of(stopped).map(SimulatedNode::getName).collect(Collectors.toSet());
    StopCheck check =
        runSurvey(
            source,
            (health, callback) ->
                StopCheck.evaluateStop(source.getNode(), health, names, null, callback));
    return check.isSafe();
  }

  private <T> T runSurvey(SimulatedNode source, BiConsumer<ClusterHealth, Consumer<T>> reader) {
    var survey = new CompletableFuture<ClusterHealth>();
    var result = new CompletableFuture<T>();
    ClusterMonitor monitor = source.getNode().getClusterMonitor();
    source.getContext().scheduler.execute(() -> monitor.surveyHealth(survey::complete));
    return cluster.join(
        survey
            .thenAccept(health -> reader.accept(health, result::complete))
            .thenCompose(_ -> result));
  }

  static JsonNode findNode(JsonNode status, SimulatedNode node) {
    for (JsonNode entry : status.path("nodes")) {
      if (entry.path("name").asText().equals(node.getName())) {
        return entry;
      }
    }
    throw new AssertionError("The status has no entry for " + node);
  }
}
