package io.lumen.routing;

import static io.lumen.routing.PathPolicy.Path.DIRECT;
import static io.lumen.routing.PathPolicy.Path.FORWARDED;
import static io.lumen.routing.PathPolicy.Path.RELAYED;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.allocation.RingChanges;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PathPolicyTest {
  private static final int SET_COUNT = 100;
  private static final Ring RING =
      RingChanges.create(
          IntStream.range(0, 3 * SET_COUNT)
              .mapToObj(it -> new Member("n" + it, "r" + it % 3, it + 1))
              .toList());

  private final PathPolicy policy =
      new PathPolicy(RouterConfig.DEFAULT.withMinRelaySetCount(25), () -> 1);

  PathPolicyTest() {
    policy.adoptRing(RING, 0);
  }

  @Test
  void newSenderWithAllKeysStartsWithRelaysAndWidensWithItsRate() {
    assertThat(runPeriods(0, SET_COUNT, 0, false)).containsOnly(RELAYED);
    assertThat(runPeriods(10, SET_COUNT, 155, false)).containsOnly(RELAYED);
    assertThat(runPeriods(2, SET_COUNT, 1550, false)).containsOnly(FORWARDED);
    assertThat(runPeriods(10, SET_COUNT, 550, false)).containsOnly(FORWARDED);
    assertThat(runPeriods(15, SET_COUNT, 155, false))
        .as("between two bursts")
        .containsOnly(FORWARDED);
    assertThat(runPeriods(10, SET_COUNT, 155, false)).containsOnly(RELAYED);
    assertThat(runPeriods(10, SET_COUNT, 550, false)).containsOnly(RELAYED);
  }

  @Test
  void shardedSenderIsDirectUntilItsUplinkIsSaturatedAndAgainAtHalfTheRate() {
    assertThat(runPeriods(5, 5, 30_000, false)).containsOnly(DIRECT);
    assertThat(runPeriods(2, 5, 30_000, true)).containsOnly(FORWARDED);
    assertThat(runPeriods(4, 5, 30_000, false)).containsOnly(FORWARDED);
    assertThat(runPeriods(1, 5, 30_000, false)).containsOnly(DIRECT);

    assertThat(runPeriods(2, 5, 30_000, true)).containsOnly(FORWARDED);
    assertThat(runPeriods(15, 5, 30_000, false)).containsOnly(FORWARDED);
    assertThat(runPeriods(5, 5, 10_000, false)).containsOnly(DIRECT);
  }

  @Test
  void saturationsThatAreFarApartDoNotLengthenTheLimit() {
    for (int round = 0; round < 3; round++) {
      assertThat(runPeriods(5, 5, 30_000, false)).containsOnly(DIRECT);
      assertThat(runPeriods(2, 5, 30_000, true)).containsOnly(FORWARDED);
      assertThat(runPeriods(5, 5, 30_000, false)).containsOnly(DIRECT);
    }
  }

  @Test
  void firstRecordsOfANewSenderOpenNoDirectLinks() {
    assertThat(runPeriods(1, 5, 1, false)).containsOnly(RELAYED);
    assertThat(runPeriods(1, 5, 10, false)).containsOnly(DIRECT);
  }

  @Test
  void keepsItsPathsThroughARingChangeAndForgetsIdleSets() {
    runPeriods(5, SET_COUNT, 1550, false);
    policy.adoptRing(RING, 0);
    assertThat(policy.findPath(7)).isEqualTo(FORWARDED);

    assertThat(runPeriods(25, 1, 1, false)).containsOnly(DIRECT);
    assertThat(policy.findPath(7)).isNull();
  }

  @Test
  void clientsSpreadOverTheRelaysOfEachColumn() {
    int[] clientCounts = new int[SET_COUNT];
    for (long seed = 0; seed < 1000; seed++) {
      int[] relaySets = RelayGrid.computeRelaySets(RING, 0, seed);
      assertThat(IntStream.range(0, SET_COUNT))
          .allMatch(it -> relaySets[it] == relaySets[it % 10] && relaySets[it] % 10 == it % 10);
      Arrays.stream(relaySets).distinct().forEach(it -> clientCounts[it]++);
    }
    assertThat(Arrays.stream(clientCounts)).allMatch(count -> count > 60 && count < 140);
  }

  @Test
  void senderWithoutRelaysForwardsItsFirstRecordsAndThoseOfManySets() {
    var defaultPolicy = new PathPolicy(RouterConfig.DEFAULT, () -> 1);
    defaultPolicy.adoptRing(RING, 0);

    defaultPolicy.addSets(3, 4);
    assertThat(defaultPolicy.findPath(3)).isEqualTo(FORWARDED);
    defaultPolicy.addSets(IntStream.range(0, SET_COUNT).toArray());
    assertThat(defaultPolicy.findPath(3)).isEqualTo(FORWARDED);
  }

  private List<PathPolicy.Path> runPeriods(
      int periodCount, int setCount, int recordsPerSet, boolean isSaturated) {
    for (int period = 0; period < periodCount; period++) {
      policy.addSets(IntStream.range(0, setCount).toArray());
      IntStream.range(0, setCount * recordsPerSet).forEach(it -> policy.countRecord(it % setCount));
      policy.endPeriod(isSaturated);
    }
    policy.addSets(IntStream.range(0, setCount).toArray());
    return IntStream.range(0, setCount).mapToObj(policy::findPath).toList();
  }
}
