package io.lumen.simulation.health;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import com.fasterxml.jackson.databind.JsonNode;
import io.lumen.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every node's history lists a pause once, whether or not that node observed it. */
class PauseHistoryTest {
  @Test
  void everyNodeListsAPauseThatNoStatusRequestSaw() {
    var monitored = new MonitoredCluster(30, 0);
    SimulatedNode paused = monitored.nodes.getFirst();
    long startMillis = paused.getContext().scheduler.getUnixMillis();
    pauseNodes(monitored, List.of(paused), 10);
    monitored.runSeconds(30);

    for (SimulatedNode source : monitored.nodes) {
      monitored.fetchStatus(source);
      JsonNode status = monitored.fetchStatus(source);

      List<JsonNode> events = listStateEvents(status, paused);
      assertThat(events).as("events at %s", source).hasSize(2);
      assertThat(events.getFirst().path("text").asText())
          .matches(paused + " is BUSY: its process was paused for 10\\.\\d s");
      assertThat(events.getLast().path("new_state").asText()).isEqualTo("ALIVE");
      assertThat(
              events.getLast().path("time_ms").asLong()
                  - events.getFirst().path("time_ms").asLong())
          .isBetween(10_000L, 10_500L);
      assertThat(status.path("events").findValues("time_ms")).map(JsonNode::asLong).isSorted();
    }
    JsonNode ownEvent = listStateEvents(monitored.fetchStatus(paused), paused).getFirst();
    assertThat(ownEvent.path("time_ms").asLong() - startMillis).isBetween(-300L, 0L);
  }

  @Test
  void pauseOfAllNodesIsListedAlthoughNoneObservedIt() {
    var monitored = new MonitoredCluster(3, 0);
    pauseNodes(monitored, monitored.nodes, 3);
    monitored.runSeconds(5);

    JsonNode status = monitored.fetchStatus(monitored.nodes.getFirst());

    for (SimulatedNode node : monitored.nodes) {
      assertThat(listStateEvents(status, node))
          .map(event -> event.path("new_state").asText())
          .containsExactly("BUSY", "ALIVE");
    }
  }

  @Test
  void pausesThatDoNotFitInAReportAreCounted() {
    var monitored = new MonitoredCluster(3, 0);
    // The node with the highest disk ID runs no periodic survey, which would collect each pause.
    SimulatedNode paused =
        monitored.nodes.stream()
            .max((left, right) -> Long.compare(left.getDiskId(), right.getDiskId()))
            .orElseThrow();
    for (int index = 0; index < 11; index++) {
      pauseNodes(monitored, List.of(paused), 1);
      monitored.runSeconds(3);
    }

    List<String> texts = monitored.fetchStatus(paused).path("events").findValuesAsText("text");

    assertThat(texts).filteredOn(text -> text.contains("resumed")).hasSize(8);
    assertThat(texts)
        .filteredOn(text -> text.contains("was paused"))
        .hasSize(8)
        .first(STRING)
        .endsWith("after 3 earlier pauses");
  }

  @Test
  void historyEndsWithTheStateOfANodeThatLagsAfterAPause() {
    var monitored = new MonitoredCluster(3, 100);
    SimulatedNode paused = monitored.nodes.getFirst();
    SimulatedNode source = monitored.nodes.getLast();
    paused.getProcess().pause();
    paused.getGateway().thread().pause();
    monitored.runSeconds(3);
    monitored.fetchStatus(source);
    paused.getProcess().resume();
    paused.getGateway().thread().pause();
    monitored.runSeconds(2);
    monitored.fetchStatus(source);
    paused.getGateway().thread().resume();

    for (int second = 0; second < 8; second++) {
      JsonNode status = monitored.fetchStatus(source);
      assertThat(listStateEvents(status, paused).getLast().path("new_state"))
          .as("second %d: %s", second, status.path("events"))
          .isEqualTo(MonitoredCluster.findNode(status, paused).path("state"));
      monitored.runSeconds(1);
    }
  }

  private static void pauseNodes(
      MonitoredCluster monitored, List<SimulatedNode> nodes, int seconds) {
    nodes.forEach(node -> node.getProcess().pause());
    monitored.runSeconds(seconds);
    nodes.forEach(node -> node.getProcess().resume());
  }

  private static List<JsonNode> listStateEvents(JsonNode status, SimulatedNode node) {
    List<JsonNode> events = new ArrayList<>();
    for (JsonNode event : status.path("events")) {
      if (event.hasNonNull("new_state") && event.path("node").asText().equals(node.getName())) {
        events.add(event);
      }
    }
    return events;
  }
}
