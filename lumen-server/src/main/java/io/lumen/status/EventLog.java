package io.lumen.status;

import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeState;
import io.lumen.membership.Problem;
import io.lumen.network.Scheduler;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The latest changes of node states, problems and the ring, in words and with wall-clock times. */
final class EventLog {
  private static final int MAX_EVENT_COUNT = 200;
  private static final int MAX_LISTED_MEMBERS = 5;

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

  private final Scheduler scheduler;
  private final Deque<Event> events = new ArrayDeque<>();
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
          "ring", null, null, "Epoch %d: %s".formatted(newRing.getEpoch(), describeRing(newRing)));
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

  private String describeRing(Ring newRing) {
    List<String> changes = new ArrayList<>();
    for (Member member : newRing.getMembers()) {
      if (member.transition() != Member.Transition.NONE) {
        changes.add(member.name() + " is being " + describeTransition(member));
      }
    }
    if (ring != null && newRing.isStable()) {
      addCompletedChanges(ring, newRing, changes);
    }
    if (changes.isEmpty()) {
      return "the ring has %d members".formatted(newRing.getMembers().size());
    }
    int listedCount = Math.min(changes.size(), MAX_LISTED_MEMBERS);
    return String.join(", ", changes.subList(0, listedCount))
        + (listedCount < changes.size()
            ? " and %d more".formatted(changes.size() - listedCount)
            : "");
  }

  /** {@code oldRing} is the joint epoch, or an earlier one if that was too brief to be seen. */
  private static void addCompletedChanges(Ring oldRing, Ring newRing, List<String> changes) {
    for (Member former : newRing.getFormerMembers()) {
      Member old = oldRing.findMember(former.diskId());
      if (old != null && !old.isJoining()) {
        changes.add(former.name() + " was " + describeTransition(former));
      }
    }
    for (Member member : newRing.getMembers()) {
      Member old = oldRing.findMember(member.diskId());
      if (old == null || old.isJoining()) {
        changes.add(member.name() + " was added");
      }
    }
    if (changes.isEmpty() && !oldRing.isStable()) {
      changes.add("the ring change was aborted");
    }
  }

  private static String describeTransition(Member member) {
    return switch (member.transition()) {
      case NONE, JOINING -> "added";
      case REMOVING -> "removed";
      case EVICTING -> "evicted";
      case LOST, REPLACED -> "replaced after the loss of its disk";
    };
  }

  private void addEvent(
      String kind, @Nullable NodeInfo node, @Nullable NodeState state, String text) {
    events.addLast(
        new Event(
            scheduler.getUnixMillis(),
            kind,
            node == null ? null : node.name(),
            node == null ? 0 : node.diskId(),
            state,
            text));
    if (events.size() > MAX_EVENT_COUNT) {
      events.removeFirst();
    }
  }
}
