package io.lumen.allocation;

import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Seeded rings and ring changes for tests. */
public final class RandomRings {
  private RandomRings() {}

  public static Ring createStable(RandomGenerator random) {
    return RingChanges.create(
        IntStream.range(0, random.nextInt(3, 13))
            .mapToObj(index -> new Member("node-" + index, "rack-" + index % 3, random.nextLong()))
            .toList(),
        random.nextInt(1, 5));
  }

  /** Begins one join, and perhaps replaces, evicts or removes a member of the same rack. */
  public static Ring beginChange(Ring stable, RandomGenerator random) {
    Member member = stable.getMembers().get(random.nextInt(stable.getMembers().size()));
    Member.Transition transition =
        List.of(
                Member.Transition.NONE,
                Member.Transition.LOST,
                Member.Transition.EVICTING,
                Member.Transition.REMOVING)
            .get(random.nextInt(4));
    String name =
        transition == Member.Transition.LOST ? member.name() : "joiner-" + stable.getEpoch();
    return RingChanges.begin(
        stable,
        stable.getEpoch() + 1,
        Ring.Kind.JOINT,
        List.of(new Member(name, member.rack(), random.nextLong())),
        transition == Member.Transition.NONE ? Map.of() : Map.of(member.diskId(), transition));
  }
}
