package io.lumen.status;

import static java.util.Objects.requireNonNull;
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
   * @param isSilence whether the node did not answer in {@code state}
   */
  record Event(
      long unixMillis,
      String kind,
      @Nullable String nodeName,
      long diskId,
      @Nullable NodeState state,
      boolean isSilence,
      String text) {}

  private record Condition(NodeState state, boolean isPaused, List<Problem> problems) {}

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
      long nowUnixMillis = scheduler.getUnixMillis();
      String text = RingEvents.describeEpoch(ring, newRing, nowUnixMillis);
      appendEvent(new Event(nowUnixMillis, "ring", null, 0, null, false, text));
      ring = newRing;
    }
    Map<Long, Condition> conditions = new HashMap<>();
    for (NodeInfo node : health.listNodes()) {
      // A starting node has heard of no member yet, which is not a change of theirs.
      if (node.hasAddress() || node.state() == NodeState.DOWN) {
        Condition previous = conditionsByDiskId.get(node.diskId());
        recordNodeChanges(health, node, previous != null ? previous : findInitialCondition(node));
        conditions.put(
            node.diskId(),
            new Condition(health.getState(node), isPaused(health, node), node.problems()));
      }
    }
    conditionsByDiskId = conditions;
  }

  /** A node that returns after an eviction, or with a new disk, continues its name's history. */
  private Condition findInitialCondition(NodeInfo node) {
    for (Event event : events.reversed()) {
      NodeState state = event.state();
      if (state != null && node.name().equals(event.nodeName())) {
        return new Condition(state, false, List.of());
      }
    }
    return new Condition(NodeState.ALIVE, false, List.of());
  }

  private static boolean isPaused(ClusterHealth health, NodeInfo node) {
    return health.getState(node) == NodeState.BUSY
        && (node.state() != NodeState.BUSY || node.isSilent());
  }

  private void recordNodeChanges(ClusterHealth health, NodeInfo node, Condition previous) {
    String name = node.name();
    NodeState state = health.getState(node);
    // The report of a pause replaces its event, so a lag that follows needs its own.
    if (state != previous.state() || (previous.isPaused() && !isPaused(health, node))) {
      String text = "%s is %s: %s".formatted(name, state, health.describeEvidence(node));
      appendEvent(
          createStateEvent(
              scheduler.getUnixMillis(), node, state, !health.isResponsive(node), text));
    }
    for (Problem problem : node.problems()) {
      if (!previous.problems().contains(problem)) {
        appendProblemEvent(node, "%s reports %s: %s".formatted(name, problem, problem.getCause()));
      }
    }
    for (Problem problem : previous.problems()) {
      if (!node.problems().contains(problem)) {
        appendProblemEvent(node, "%s no longer reports %s".formatted(name, problem));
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

  /** The exact times replace the later ones at which this node may have found the silence. */
  private void insertPause(NodeInfo node, long startUnixMillis, long endUnixMillis, String text) {
    List<Event> stateEvents =
        events.stream().filter(it -> it.state() != null && it.diskId() == node.diskId()).toList();
    List<Event> earlier =
        stateEvents.stream().filter(it -> it.unixMillis() < startUnixMillis).toList();
    if (!earlier.isEmpty() && earlier.getLast().isSilence()) {
      return; // A longer silence, such as a network partition, is already recorded.
    }
    NodeState endState = NodeState.ALIVE;
    for (Event event : stateEvents) {
      if (event.unixMillis() > endUnixMillis) {
        if (event.state() == endState) {
          events.remove(event);
        }
        break;
      } else if (!event.isSilence()) {
        endState = requireNonNull(event.state());
      } else if (event.unixMillis() >= startUnixMillis && event.state() != NodeState.DOWN) {
        events.remove(event);
      }
    }
    String endText = "%s is %s: its process resumed".formatted(node.name(), endState);
    insertEvent(createStateEvent(startUnixMillis, node, NodeState.BUSY, true, text));
    insertEvent(createStateEvent(endUnixMillis, node, endState, false, endText));
  }

  private static Event createStateEvent(
      long unixMillis, NodeInfo node, NodeState state, boolean isSilence, String text) {
    return new Event(unixMillis, "state", node.name(), node.diskId(), state, isSilence, text);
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

  private void appendEvent(Event event) {
    events.add(event);
    dropOldestEvent();
  }

  private void appendProblemEvent(NodeInfo node, String text) {
    appendEvent(
        new Event(
            scheduler.getUnixMillis(), "problem", node.name(), node.diskId(), null, false, text));
  }

  private void dropOldestEvent() {
    if (events.size() > MAX_EVENT_COUNT) {
      events.removeFirst();
    }
  }
}
