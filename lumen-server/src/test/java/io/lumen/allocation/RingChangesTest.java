package io.lumen.allocation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.protocol.Fence;
import io.lumen.protocol.Partitions;
import io.lumen.ring.Member;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import io.lumen.ring.RingCodec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RingChangesTest {
  /** Grows a tree of rings, in which each has at most one successor that is not forced. */
  @Property(seed = "1", tries = 10)
  void ringDescendsFromExactlyItsAncestors(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    List<Ring> rings = new ArrayList<>(List.of(RandomRings.createStable(random)));
    Map<Ring, Ring> parents = new HashMap<>();
    Set<Ring> continued = new HashSet<>();
    while (rings.size() < 20) {
      Ring parent = rings.get(random.nextInt(rings.size()));
      Ring child;
      if (random.nextInt(3) > 0 && continued.add(parent)) {
        child = RingChanges.abort(parent);
      } else {
        int epoch = parent.getEpoch() + random.nextInt(1000, 30_000_000);
        child =
            RingChanges.markForced(
                RingChanges.begin(parent, epoch, Ring.Kind.RECOVERY, List.of(), Map.of()),
                parent.getEpoch());
      }
      parents.put(child, parent);
      rings.add(child);
    }

    for (Ring ring : rings) {
      assertThat(rings)
          .filteredOn(ring::descendsFrom)
          .containsExactlyInAnyOrderElementsOf(
              Stream.iterate(ring, Objects::nonNull, parents::get).toList());
    }
  }

  @Property(seed = "1", tries = 15)
  void epochsKeepHomesAndFenceEveryMovedPartition(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Ring stable = RandomRings.createStable(random);
    for (int step = 0; step < 3; step++) {
      Ring joint = RandomRings.beginChange(stable, random);
      Ring finished = RingChanges.finish(joint);
      Ring aborted = RingChanges.abort(joint);
      for (int partition = 0; partition < Partitions.COUNT; partition += random.nextInt(1, 200)) {
        ReplicaSet set = joint.getReplicaSet(partition);
        List<Long> oldHomes = getDiskIds(stable.getReplicaSet(partition), ReplicaSet.OLD_HOME_MASK);
        var range = new PartitionRange(partition, partition);
        assertThat(getDiskIds(set, ReplicaSet.OLD_HOME_MASK)).isEqualTo(oldHomes);
        assertThat(getDiskIds(aborted.getReplicaSet(partition), -1)).isEqualTo(oldHomes);
        assertThat(getDiskIds(finished.getReplicaSet(partition), -1))
            .hasSameElementsAs(getDiskIds(set, set.newHomeMask()));
        assertThat(finished.getReplicaSet(partition).homes())
            .map(Member::rack)
            .isEqualTo(stable.getRacks());
        assertThat(joint.hasChanged(range, stable.getEpoch())).isEqualTo(set.isMoving());
        assertThat(finished.hasChanged(range, joint.getEpoch())).isEqualTo(set.isMoving());
        assertThat(aborted.hasChanged(range, joint.getEpoch())).isEqualTo(set.isMoving());
      }
      assertThat(joint.getAcceptors())
          .map(Member::diskId)
          .isEqualTo(stable.getMembers().stream().map(Member::diskId).toList());
      assertThat(aborted.getMembers()).isEqualTo(stable.getMembers());
      for (Member member : joint.getMembers()) {
        assertThat(finished.findMember(member.diskId()) == null).isEqualTo(member.isLeaving());
        assertThat(finished.wasRemoved(member.diskId()))
            .isEqualTo(member.transition() == Member.Transition.REMOVING);
        assertThat(finished.isEvicted(member.name()))
            .isEqualTo(member.transition() == Member.Transition.EVICTING);
      }
      stable = random.nextBoolean() ? finished : aborted;
    }
  }

  @Test
  void jointQuorumNeedsTwoOldAndTwoNewHomes() {
    var firstHomeMoves = new ReplicaSet(0, List.of(), 0b1110, new Fence(2, 2), List.of());

    assertThat(IntStream.range(0, 16).filter(firstHomeMoves::isQuorum))
        .containsExactly(0b0110, 0b0111, 0b1011, 0b1101, 0b1110, 0b1111);
  }

  @Property(seed = "2", tries = 10)
  void firstRingDoesNotDependOnNodeOrder(@ForAll long seed) {
    Ring ring = RandomRings.createStable(new SplittableRandom(seed));

    assertThat(RingCodec.encode(RingChanges.create(ring.getMembers().reversed())))
        .isEqualTo(RingCodec.encode(RingChanges.create(ring.getMembers())));
  }

  @Test
  void firstRingNeedsThreeRacksAndDistinctNames() {
    var first = new Member("a", "rack-0", 1);
    var second = new Member("b", "rack-1", 2);

    assertThatThrownBy(() -> RingChanges.create(List.of(first, second)))
        .hasMessageContaining("exactly 3 racks");
    assertThatThrownBy(
            () -> RingChanges.create(List.of(first, second, new Member("a", "rack-2", 3))))
        .hasMessageContaining("two nodes are named a");
  }

  private static List<Long> getDiskIds(ReplicaSet set, int mask) {
    return IntStream.range(0, set.homes().size())
        .filter(index -> (mask & 1 << index) != 0)
        .mapToObj(index -> set.homes().get(index).diskId())
        .toList();
  }
}
