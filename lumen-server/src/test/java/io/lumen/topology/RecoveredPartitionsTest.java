package io.lumen.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.allocation.RingChanges;
import io.lumen.protocol.Partitions;
import io.lumen.ring.Member;
import io.lumen.ring.Member.Transition;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecoveredPartitionsTest {
  private static final int TOKENS_PER_NODE = 4;
  private static final Member ORIGIN = createMember(0);
  private static final List<Member> LOST_MEMBERS =
      IntStream.of(1, 2, 4, 5).mapToObj(RecoveredPartitionsTest::createMember).toList();

  private final Ring initial =
      RingChanges.create(
          IntStream.range(0, 9).mapToObj(RecoveredPartitionsTest::createMember).toList(),
          TOKENS_PER_NODE);

  @Test
  void onlyLostQuorumsAreSupersededIfAtMostOneEpochPrecedesTheRecovery() {
    Map<Long, Transition> leaving = Map.of(createMember(3).diskId(), Transition.REMOVING);
    Ring removal = RingChanges.begin(initial, 2, Ring.Kind.JOINT, List.of(), leaving);
    Ring aborted = RingChanges.abort(removal);
    Ring recovery = beginRecovery(aborted, LOST_MEMBERS);
    // A forced epoch counts as a change of every partition.
    Ring next = beginRecovery(RingChanges.finish(recovery), List.of(createMember(6)));

    for (Ring previous : List.of(removal, aborted)) {
      BitSet expected = findLostQuorums(recovery);
      expected.andNot(selectPartitions(it -> isHome(previous, it) && isOldHome(next, it)));
      assertThat(RecoveredPartitions.findSuperseded(previous, next, ORIGIN)).isEqualTo(expected);
      assertThat(expected.cardinality()).isPositive();
    }
  }

  @Test
  void homesAndJoinersOfTheRecoveryEpochKeepTheirRecords() {
    Ring recovery = beginRecovery(initial, LOST_MEMBERS);
    Ring next = RingChanges.finish(recovery);
    BitSet expected = findLostQuorums(recovery);
    expected.andNot(selectPartitions(it -> isHome(recovery, it)));
    Member joiner = createMember(9).withTransition(Transition.JOINING);

    assertThat(RecoveredPartitions.findSuperseded(recovery, next, ORIGIN)).isEqualTo(expected);
    assertThat(RecoveredPartitions.findSuperseded(recovery, next, joiner).cardinality()).isZero();
    assertThat(expected.cardinality()).isBetween(1, findLostQuorums(recovery).cardinality() - 1);
  }

  /**
   * The stored ring does not name the lost joiner, so each of its replica sets seems to have a
   * quorum.
   */
  @Test
  void everyMovedPartitionIsSupersededAfterAMissedJoin() {
    Member joiner = createMember(10);
    Ring join = RingChanges.begin(initial, 2, Ring.Kind.JOINT, List.of(joiner), Map.of());
    Ring recovery = beginRecovery(RingChanges.finish(join), List.of(joiner, createMember(2)));

    BitSet superseded =
        RecoveredPartitions.findSuperseded(initial, RingChanges.finish(recovery), null);

    assertThat(superseded).isEqualTo(selectPartitions(it -> recovery.getReplicaSet(it).isMoving()));
    // The result is conservative: it includes partitions that have lost only one home.
    assertThat(superseded.cardinality())
        .isBetween(findLostQuorums(recovery).cardinality() + 1, Partitions.COUNT - 1);
  }

  private static Member createMember(int index) {
    return new Member("node-" + index, "rack-" + index % Ring.RACK_COUNT, index + 1);
  }

  private static Ring beginRecovery(Ring stable, List<Member> lost) {
    Map<Long, Transition> transitions =
        lost.stream().collect(Collectors.toMap(Member::diskId, _ -> Transition.LOST));
    int epoch = stable.getEpoch() + RecoveryHandler.MIN_FORCED_EPOCH_STEP;
    return RingChanges.markForced(
        RingChanges.begin(stable, epoch, Ring.Kind.RECOVERY, List.of(), transitions),
        stable.getEpoch());
  }

  private static BitSet findLostQuorums(Ring recovery) {
    return selectPartitions(
        partition ->
            recovery.getReplicaSet(partition).homes().stream()
                    .filter(home -> home.transition() == Transition.LOST)
                    .count()
                > 1);
  }

  private static boolean isHome(Ring ring, int partition) {
    return ring.getReplicaSet(partition).findHome(ORIGIN.diskId()) >= 0;
  }

  private static boolean isOldHome(Ring ring, int partition) {
    return ReplicaSet.isOldHome(ring.getReplicaSet(partition).findHome(ORIGIN.diskId()));
  }

  private static BitSet selectPartitions(IntPredicate filter) {
    var partitions = new BitSet();
    IntStream.range(0, Partitions.COUNT).filter(filter).forEach(partitions::set);
    return partitions;
  }
}
