package io.lumen.simulation.health;

import static io.lumen.simulation.health.MonitoredCluster.findNode;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import io.lumen.simulation.cluster.SimulatedNode;
import io.lumen.simulation.load.LoadKeys;
import io.lumen.simulation.load.LoadStream;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What the status says of a node while it catches up, copies or leaves. */
class CopyProgressTest {
  private static final int KEY_COUNT = 100_000;
  private static final long LINK_BYTES_PER_SECOND = 500_000;

  private final MonitoredCluster monitored = new MonitoredCluster(4, 0);

  /** The two nodes of rack-0, which share its partitions. */
  private final SimulatedNode first = monitored.cluster.getNodes().getFirst();

  private final SimulatedNode second = monitored.cluster.getNodes().getLast();

  enum Cause {
    CATCH_UP,
    EVICTION,
    JOIN,
    REMOVAL
  }

  @ParameterizedTest
  @EnumSource
  void progressGrowsEvenlyAndTheEstimateIsNearTheRemainingTime(Cause cause) {
    SimulatedNode receiver = startCopy(cause);
    SimulatedNode source = monitored.cluster.getNodes().get(1);
    monitored.assertWithin(400, "the copy begins", () -> isCopying(receiver));

    List<JsonNode> reports = new ArrayList<>();
    monitored.assertWithin(
        400,
        "the copy ends",
        () -> {
          JsonNode report = findNode(monitored.fetchStatus(source), receiver);
          if (report.path("pending_partitions").asInt() > 0) {
            reports.add(report);
          }
          return !isCopying(receiver);
        });

    assertThat(reports).hasSizeGreaterThan(12);
    assertThat(reports.reversed()).map(it -> it.path("pending_partitions").asInt()).isSorted();
    for (int index = reports.size() / 3; index < 2 * reports.size() / 3; index++) {
      JsonNode report = reports.get(index);
      int remainingSeconds = reports.size() - index;
      assertThat(
              report.path("pending_partitions").asDouble()
                  / report.path("planned_partitions").asInt())
          .isCloseTo((double) remainingSeconds / reports.size(), within(0.2));
      assertThat(report.path("remaining_seconds").asInt())
          .isBetween(remainingSeconds / 2, 2 * remainingSeconds);
    }
  }

  /** Returns the node that is about to receive records, over a slow link. */
  private SimulatedNode startCopy(Cause cause) {
    if (cause == Cause.CATCH_UP) {
      first.kill();
    }
    LoadStream stream =
        monitored.scenario.addStream(
            "load", List.of(second.getGateway()), new LoadKeys(KEY_COUNT, _ -> true));
    stream.setWriteRate(KEY_COUNT / 5.0);
    monitored.runSeconds(8);
    stream.setWriteRate(0);
    monitored.runSeconds(3);
    SimulatedNode receiver =
        cause == Cause.JOIN ? monitored.cluster.addNode(first.getRack()) : first;
    receiver.setLinkBandwidth(LINK_BYTES_PER_SECOND);
    switch (cause) {
      case CATCH_UP, JOIN -> receiver.start();
      case EVICTION -> second.kill();
      case REMOVAL -> monitored.cluster.getOperator().remove(second);
    }
    return receiver;
  }

  private static boolean isCopying(SimulatedNode node) {
    return node.getNode().getCatchUpProgress().getPendingPartitionCount() > 0;
  }

  @Test
  void removedNodeDoesNotWaitForAdmission() {
    monitored.cluster.getOperator().remove(second);

    assertThat(collectActivities(second, () -> second.getNode().getActivity().equals("stopping")))
        .noneMatch(activity -> activity.contains("admit"));
  }

  @Test
  void resumedNodeNamesWhatItWaitsFor() {
    first.getProcess().pause();
    monitored.runSeconds(10);
    first.getProcess().resume();
    monitored.cluster.waitUntil("it repeats its startup check", () -> !first.isVoting());

    assertThat(collectActivities(first, first::isVoting))
        .contains("waiting for another home to confirm that this disk is current")
        .noneMatch(activity -> activity.contains(" 0 partitions"));
  }

  private Set<String> collectActivities(SimulatedNode node, BooleanSupplier isDone) {
    Set<String> activities = new LinkedHashSet<>();
    for (int millis = 0; millis < 30_000 && !isDone.getAsBoolean(); millis++) {
      activities.add(node.getNode().getActivity());
      monitored.cluster.getSimulation().runFor(MILLISECONDS.toNanos(1));
    }
    assertThat(isDone.getAsBoolean()).as("activities=%s", activities).isTrue();
    return activities;
  }
}
