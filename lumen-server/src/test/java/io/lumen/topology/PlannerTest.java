package io.lumen.topology;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.allocation.RingChanges;
import io.lumen.membership.MembershipView;
import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeState;
import io.lumen.membership.TopologyReport;
import io.lumen.network.Address;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The brakes on eviction. Node {@code i} is in rack {@code i % 3} and has disk ID {@code i + 1}.
 */
class PlannerTest {
  private static final long DELAY_NANOS = MINUTES.toNanos(5);

  private final Map<Integer, NodeState> states = new HashMap<>();
  private long stateSinceNanos;

  @Test
  void evictsNodeOnlyAfterDelay() {
    Ring ring = createRing(9);
    states.put(4, NodeState.DOWN);

    assertThat(plan(ring, DELAY_NANOS - 1)).isEqualTo(Plan.NONE);
    assertThat(findEvicted(ring)).containsExactly("node-4");
  }

  @ParameterizedTest
  @CsvSource({"9,1,1", "9,2,0", "39,2,0", "40,2,2", "60,3,3", "60,4,0"})
  void evictsAtMostOneNodeOrFivePercent(int nodeCount, int downCount, int expectedCount) {
    IntStream.range(0, downCount).forEach(index -> states.put(3 * index, NodeState.DOWN));

    assertThat(findEvicted(createRing(nodeCount))).hasSize(expectedCount);
  }

  @Test
  void slowNodeCountsTowardTheLimit() {
    states.put(0, NodeState.SLOW);
    assertThat(findEvicted(createRing(9))).containsExactly("node-0");
    states.put(1, NodeState.DOWN);
    assertThat(findEvicted(createRing(9))).isEmpty();
  }

  @Test
  void delayContinuesWhenSlowNodeGoesDown() {
    Ring ring = createRing(9);
    var evictions = new EvictionPolicy(DELAY_NANOS, 0);
    states.put(0, NodeState.SLOW);
    assertThat(plan(ring, 0, evictions)).isEqualTo(Plan.NONE);
    states.put(0, NodeState.DOWN);
    stateSinceNanos = DELAY_NANOS - 1;
    assertThat(plan(ring, DELAY_NANOS, evictions).ring()).isNotNull();
  }

  @Test
  void downNodeThatReturnsIsEvictedOnlyAfterHalfOfTheDelayAsSlow() {
    Ring ring = createRing(9);
    var evictions = new EvictionPolicy(DELAY_NANOS, 0);
    states.put(0, NodeState.DOWN);
    assertThat(plan(ring, 0, evictions)).isEqualTo(Plan.NONE);
    states.put(0, NodeState.SLOW);
    stateSinceNanos = DELAY_NANOS - 1;
    long dueNanos = stateSinceNanos + DELAY_NANOS / 2;

    assertThat(plan(ring, DELAY_NANOS, evictions)).isEqualTo(Plan.NONE);
    assertThat(plan(ring, dueNanos - 1, evictions)).isEqualTo(Plan.NONE);
    assertThat(plan(ring, dueNanos, evictions).ring().getBackoffs()).hasSize(1);
  }

  @Test
  void timeOutsideTheRingDoesNotCount() {
    var evictions = new EvictionPolicy(DELAY_NANOS, 0);
    states.put(59, NodeState.SLOW);
    assertThat(plan(createRing(59), DELAY_NANOS, evictions)).isEqualTo(Plan.NONE);
    assertThat(plan(createRing(60), DELAY_NANOS, evictions)).isEqualTo(Plan.NONE);
    assertThat(plan(createRing(60), 2 * DELAY_NANOS, evictions).ring()).isNotNull();
  }

  @Test
  void keepsLastNodeOfRack() {
    states.put(1, NodeState.DOWN);

    assertThat(findEvicted(createRing(4))).isEmpty();
  }

  @Test
  void evictedNodeCountsUntilItIsRemoved() {
    states.put(0, NodeState.DOWN);
    Ring afterEviction = RingChanges.finish(plan(createRing(9), DELAY_NANOS).ring());
    states.put(1, NodeState.DOWN);

    assertThat(findEvicted(afterEviction)).isEmpty();
    assertThat(
            findEvicted(
                RingChanges.removeNonMembers(afterEviction, afterEviction.getFormerMembers())))
        .containsExactly("node-1");
  }

  @Test
  void movesNothingOntoBusyNode() {
    states.put(0, NodeState.DOWN);
    states.put(3, NodeState.BUSY);

    Plan plan = plan(createRing(6), DELAY_NANOS);

    assertThat(plan.ring()).isNull();
    assertThat(plan.waitReason()).contains("node-3");
  }

  @Test
  void blockedEvictionDoesNotDelayThatOfAnotherRack() {
    Ring ring = createRing(60);
    states.put(0, NodeState.DOWN);
    var firstReceivers = plan(ring, DELAY_NANOS).ring().findCopiedSets().keySet();
    Member second =
        ring.getMembers().stream()
            .filter(it -> it.rack().equals("rack-1") && !firstReceivers.contains(it))
            .filter(it -> !ring.findCoReplicas(1).contains(it))
            .findFirst()
            .orElseThrow();
    states.put((int) second.diskId() - 1, NodeState.DOWN);
    ring.getMembers().stream()
        .filter(it -> it.rack().equals(second.rack()) && !it.equals(second))
        .forEach(it -> states.put((int) it.diskId() - 1, NodeState.BUSY));

    assertThat(findEvicted(ring)).containsExactly("node-0");
  }

  @ParameterizedTest
  @EnumSource(names = {"BUSY", "SUSPECT"})
  void keepsNodeThatIsNotDown(NodeState state) {
    states.put(0, state);

    assertThat(findEvicted(createRing(9))).isEmpty();
  }

  private static Ring createRing(int nodeCount) {
    return RingChanges.create(
        IntStream.range(0, nodeCount)
            .mapToObj(index -> new Member("node-" + index, "rack-" + index % 3, index + 1))
            .toList());
  }

  private List<String> findEvicted(Ring ring) {
    Ring next = plan(ring, DELAY_NANOS).ring();
    return next == null
        ? List.of()
        : next.getMembers().stream()
            .filter(member -> member.transition() == Member.Transition.EVICTING)
            .map(Member::name)
            .toList();
  }

  /** Plans when every member has been in its state for {@code elapsedNanos}. */
  private Plan plan(Ring ring, long elapsedNanos) {
    return plan(ring, elapsedNanos, new EvictionPolicy(DELAY_NANOS, 0));
  }

  private Plan plan(Ring ring, long elapsedNanos, EvictionPolicy evictions) {
    var view = new MembershipView.Builder();
    ring.getMembers().forEach(member -> view.put(describe(member)));
    var snapshot =
        new ClusterSnapshot(ring, view.build(), elapsedNanos, new BackoffPolicy(), diskId -> true);
    evictions.recordSample(ring, view.build(), elapsedNanos, 0);
    List<Member> due = evictions.getDueMembers();
    return new Planner(ring, snapshot, Planner.CopyCheck.SKIP, 0).planStable(List.of(), due);
  }

  private NodeInfo describe(Member member) {
    NodeState state = states.getOrDefault((int) member.diskId() - 1, NodeState.ALIVE);
    return new NodeInfo(
        member.name(),
        member.rack(),
        member.diskId(),
        1,
        new Address(member.name(), 7400),
        state,
        true,
        0,
        TopologyReport.NONE,
        stateSinceNanos,
        0,
        "",
        false,
        List.of());
  }
}
