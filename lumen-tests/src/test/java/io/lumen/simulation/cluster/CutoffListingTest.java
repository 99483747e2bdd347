package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.DAYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.ring.Cutoff;
import io.lumen.ring.Member;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which days a schedule lists and drops, and which nodes propose that. */
class CutoffListingTest {
  private final CutoffScript script = new CutoffScript();
  private final SimulatedCluster cluster = script.cluster;
  private Map<String, String> expected;

  @BeforeEach
  void setSchedule() {
    script.time += 1800;
    assertThat(script.requestSchedule(3600, 1)).isEmpty();
    script.runUntil(() -> script.hasState(Cutoff.State.OPEN));
    expected = script.writeKeys(100, 1, "before");
  }

  private void closeCutoffByTime() {
    script.advanceWallClock(3600);
    script.runUntil(() -> script.hasState(Cutoff.State.CLOSED));
  }

  @Test
  void keepsADailyCutoffThatWasAlsoCreatedAsASingleOne() {
    script.createCutoff();
    closeCutoffByTime();

    script.time += DAYS.toSeconds(1);
    closeCutoffByTime();
    script.runFor(15_000);

    script.time -= DAYS.toSeconds(1);
    assertThat(script.scan("*")).isEqualTo(expected);
  }

  @Test
  void skipsYearsOfMissedDaysInFewEpochs() {
    int epoch = cluster.getRings().getLatest().getEpoch();
    script.time += DAYS.toSeconds(3650);

    script.advanceWallClock(-600);
    script.runUntil(() -> script.hasState(Cutoff.State.OPEN));

    assertThat(cluster.getRings().getLatest().getEpoch()).isLessThan(epoch + 20);
  }

  @Test
  void closesAlthoughTheFirstThreeMembersAreInARackWithoutTcp() {
    Stream.of(script.a, script.a, script.b, script.c, script.b, script.c)
        .forEach(
            it -> {
              cluster.addNode(it.getRack()).start();
              cluster.waitUntilStable();
            });
    for (SimulatedNode node : List.of(script.b, script.c)) {
      cluster.getOperator().remove(node);
      cluster.waitUntilStable();
    }
    List<Member> members = cluster.getRings().getLatest().getMembers();
    assertThat(members.subList(0, 3)).extracting(Member::rack).containsOnly(script.a.getRack());
    var addresses = members.stream().map(it -> cluster.getNode(it).getAddress()).toList();
    cluster.getNetwork().restrictPartitionsToTcp();
    cluster.getNetwork().partition(addresses.subList(0, 3), addresses.subList(3, 7));

    closeCutoffByTime();

    cluster.getNetwork().heal();
    assertThat(script.scan("*")).isEqualTo(expected);
  }
}
