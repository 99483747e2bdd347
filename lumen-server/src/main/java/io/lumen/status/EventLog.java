package io.lumen.status;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeReport;
import io.lumen.membership.NodeState;
import io.lumen.membership.PauseReport;
import io.lumen.membership.Problem;
import io.lumen.membership.TimingReport;
import io.lumen.network.Scheduler;
import io.lumen.ring.Ring;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The latest changes of node states, problems and the ring, in words and with wall-clock times. */
final class EventLog {
  private static final int MAX_EVENT_COUNT = 200;

  /**
   * One change.
   *
   * @param kind "state", "problem" or "ring"
   * @param diskId that of the node, or 0 if {@code nodeName} is null
   */
  record Event(
      long unixMillis,
      String kind,
      @Nullable String nodeName,
      long diskId,
      @Nullable NodeState state,
      String text) {}

  private record Condition(NodeState state, List<Problem> problems) {}

  private record PauseCount(long runId, int value) {}

  private final Scheduler scheduler;
  private final List<Event> events = new ArrayList<>();
  private final Map<Long, PauseCount> pauseCountsByDiskId = new HashMap<>();
  private Map<Long, Condition> conditionsByDiskId = Map.of();
  private @Nullable Ring ring;

  EventLog(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Returns the events, oldest first. */
  List<Event> listEvents() {
    return List.copyOf(events);
  }

  /** Records the differences from the previous call. */
  void recordChanges(ClusterHealth health) {
    Ring newRing = health.getRing();
    if (newRing != null && (ring == null || ring.getEpoch() != newRing.getEpoch())) {
      addEvent(
          "ring", null, null, RingEvents.describeEpoch(ring, newRing, scheduler.getUnixMillis()));
      ring = newRing;
    }
    Map<Long, Condition> conditions = new HashMap<>();
    for (NodeInfo node : health.listNodes()) {
      // A starting node has heard of no member yet, which is not a change of theirs.
      if (node.hasAddress() || node.state() == NodeState.DOWN) {
        Condition previous = conditionsByDiskId.get(node.diskId());
        recordNodeChanges(health, node, previous != null ? previous : findInitialCondition(node));
        conditions.put(node.diskId(), new Condition(health.getState(node), node.problems()));
      }
    }
    conditionsByDiskId = conditions;
  }

  /** A node that returns after an eviction, or with a new disk, continues its name's history. */
  private Condition findInitialCondition(NodeInfo node) {
    for (Event event : events.reversed()) {
      NodeState state = event.state();
      if (state != null && node.name().equals(event.nodeName())) {
        return new Condition(state, List.of());
      }
    }
    return new Condition(NodeState.ALIVE, List.of());
  }

  private void recordNodeChanges(ClusterHealth health, NodeInfo node, Condition previous) {
    String name = node.name();
    NodeState state = health.getState(node);
    if (state != previous.state()) {
      addEvent(
          "state",
          node,
          state,
          "%s is %s: %s".formatted(name, state, health.describeEvidence(node)));
    }
    for (Problem problem : node.problems()) {
      if (!previous.problems().contains(problem)) {
        addEvent(
            "problem",
            node,
            null,
            "%s reports %s: %s".formatted(name, problem, problem.getCause()));
      }
    }
    for (Problem problem : previous.problems()) {
      if (!node.problems().contains(problem)) {
        addEvent("problem", node, null, "%s no longer reports %s".formatted(name, problem));
      }
    }
  }

  /**
   * Records the pauses that the nodes report for the first time.
   *
   * @param surveyStartNanos the time from which the reported ages count
   */
  void recordPauses(ClusterHealth health, long surveyStartNanos) {
    long surveyUnixMillis =
        scheduler.getUnixMillis() - NANOSECONDS.toMillis(scheduler.getNanos() - surveyStartNanos);
    for (NodeInfo node : health.listNodes()) {
      NodeReport report = health.findReport(node);
      TimingReport timing = report == null ? null : report.timing();
      if (timing != null && timing.pauses().totalCount() > 0) {
        PauseCount known =
            pauseCountsByDiskId.put(
                node.diskId(), new PauseCount(node.runId(), timing.pauses().totalCount()));
        int knownCount = known != null && known.runId() == node.runId() ? known.value() : 0;
        recordNewPauses(node, timing.pauses(), knownCount, surveyUnixMillis);
      }
    }
  }

  private void recordNewPauses(
      NodeInfo node, PauseReport report, int knownCount, long surveyUnixMillis) {
    List<PauseReport.Pause> pauses = report.latestPauses();
    int newCount = Math.max(0, report.totalCount() - knownCount);
    int unlistedCount = newCount - pauses.size();
    for (int index = Math.max(0, -unlistedCount); index < pauses.size(); index++) {
      PauseReport.Pause pause = pauses.get(index);
      String text =
          String.format(
              Locale.ROOT,
              "%s is BUSY: its process was paused for %.1f s%s",
              node.name(),
              pause.durationMillis() / 1e3,
              index == 0 && unlistedCount > 0
                  ? ", after %d earlier pauses".formatted(unlistedCount)
                  : "");
      long endUnixMillis = surveyUnixMillis - pause.ageMillis();
      insertPause(node, endUnixMillis - pause.durationMillis(), endUnixMillis, text);
    }
  }

  /** The exact beginning replaces the later time at which this node may have found the silence. */
  private void insertPause(NodeInfo node, long startUnixMillis, long endUnixMillis, String text) {
    List<Event> stateEvents =
        events.stream()
            .filter(it -> it.state() != null && it.diskId() == node.diskId())
            .filter(it -> it.unixMillis() <= endUnixMillis)
            .toList();
    events.removeAll(
        stateEvents.stream()
            .filter(it -> it.unixMillis() >= startUnixMillis)
            .filter(it -> it.state() == NodeState.BUSY || it.state() == NodeState.SUSPECT)
            .toList());
    insertEvent(
        new Event(startUnixMillis, "state", node.name(), node.diskId(), NodeState.BUSY, text));
    // If this node found the silence, recordChanges records its end too.
    if (stateEvents.isEmpty() || stateEvents.getLast().unixMillis() < startUnixMillis) {
      NodeState state = stateEvents.isEmpty() ? NodeState.ALIVE : stateEvents.getLast().state();
      String endText = "%s is %s: its process resumed".formatted(node.name(), state);
      insertEvent(new Event(endUnixMillis, "state", node.name(), node.diskId(), state, endText));
    }
  }

  /** Inserts a past event after the last one that is not later. */
  private void insertEvent(Event event) {
    int index = events.size();
    while (index > 0 && events.get(index - 1).unixMillis() > event.unixMillis()) {
      index--;
    }
    events.add(index, event);
    dropOldestEvent();
  }

  private void addEvent(
      String kind, @Nullable NodeInfo node, @Nullable NodeState state, String text) {
    events.add(
        new Event(
            scheduler.getUnixMillis(),
            kind,
            node == null ? null : node.name(),
            node == null ? 0 : node.diskId(),
            state,
            text));
    dropOldestEvent();
  }

  private void dropOldestEvent() {
    if (events.size() > MAX_EVENT_COUNT) {
      events.removeFirst();
    }
  }
}
