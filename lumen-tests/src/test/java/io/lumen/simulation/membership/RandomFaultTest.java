package io.lumen.simulation.membership;

import static io.lumen.membership.NodeState.ALIVE;
import static io.lumen.membership.NodeState.DOWN;
import static io.lumen.membership.NodeState.SUSPECT;
import static io.lumen.simulation.membership.MembershipCluster.getAddresses;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.membership.LocalState;
import io.lumen.membership.NodeInfo;
import io.lumen.network.Address;
import io.lumen.simulation.NetworkConditions;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.constraints.IntRange;

/** Properties over many seeds and small cluster sizes. */
class RandomFaultTest {
  @Property(tries = 30, seed = "1", shrinking = ShrinkingMode.OFF)
  void detectsOneDeathInTime(
      @ForAll long seed,
      @ForAll @IntRange(min = 3, max = 12) int nodeCount,
      @ForAll boolean isSilent) {
    MembershipCluster cluster = MembershipCluster.createRunning(seed, nodeCount);
    MembershipNode target = cluster.drawNode();
    stopNode(target, isSilent);

    assertThat(cluster.waitUntilState(target, DOWN))
        .isLessThan(Duration.ofSeconds(isSilent ? 10 : 3));
    target.start(cluster.getSeeds());
    assertThat(cluster.waitUntilState(target, ALIVE)).isLessThan(Duration.ofSeconds(3));
    assertThat(cluster.countDownVerdicts()).isEqualTo(nodeCount - 1);
  }

  @Property(tries = 10, seed = "2", shrinking = ShrinkingMode.OFF)
  void showsTwoDeathsToTheLoneSurvivorOfThree(@ForAll long seed, @ForAll boolean isSilent) {
    MembershipCluster cluster = MembershipCluster.createRunning(seed, 3);
    MembershipNode survivor = cluster.drawNode();
    List<MembershipNode> targets = cluster.selectNodes(node -> node != survivor);
    targets.forEach(target -> stopNode(target, isSilent));
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(targets).extracting(survivor::findState).containsOnly(isSilent ? SUSPECT : DOWN);
  }

  @Property(tries = 25, seed = "3", shrinking = ShrinkingMode.OFF)
  void convergesAfterAnyFaults(
      @ForAll long seed, @ForAll @IntRange(min = 3, max = 15) int nodeCount) {
    MembershipCluster cluster = MembershipCluster.createRunning(seed, nodeCount);
    cluster.startNodes(cluster.addNodes(2));
    RandomGenerator random = cluster.getSimulation().createRandom();
    for (int step = 0; step < 25; step++) {
      injectFault(cluster, random, step);
      cluster.runFor(Duration.ofMillis(random.nextInt(random.nextInt(10) == 0 ? 70_000 : 4_000)));
    }

    cluster.getNetwork().heal();
    cluster.getNetwork().setConditions(NetworkConditions.HEALTHY);
    cluster.selectNodes(MembershipNode::isRunning).forEach(node -> node.getProcess().resume());
    cluster.startNodes(cluster.selectNodes(node -> !node.isRunning()));
    cluster.runFor(Duration.ofSeconds(10));
    long expectedVerdictCount = cluster.countDownVerdicts();
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(cluster.countDownVerdicts()).isEqualTo(expectedVerdictCount);
    for (MembershipNode subject : cluster.getNodes()) {
      for (MembershipNode observer : cluster.getNodes()) {
        assertThat(observer.findInfo(subject))
            .as("%s at %s", subject, observer)
            .extracting(NodeInfo::state, NodeInfo::address, NodeInfo::copiedEpoch)
            .containsExactly(ALIVE, subject.getAddress(), subject.getState().copiedEpoch());
      }
    }
  }

  private static void injectFault(MembershipCluster cluster, RandomGenerator random, int step) {
    MembershipNode node = cluster.drawNode();
    if (!node.isRunning()) {
      if (!cluster.getSeeds().contains(node.getAddress()) && random.nextBoolean()) {
        node.setAddress(new Address("10.1.0." + step, 7400));
      }
      node.start(cluster.getSeeds());
      return;
    }
    List<Address> group = getAddresses(cluster.selectNodes(_ -> random.nextBoolean()));
    List<Address> others =
        getAddresses(cluster.selectNodes(each -> !group.contains(each.getAddress())));
    LocalState state = node.getState();
    switch (random.nextInt(8)) {
      case 0 -> stopNode(node, random.nextBoolean());
      case 1 -> node.getProcess().pause();
      case 2 -> node.getProcess().resume();
      case 3 -> cluster.getNetwork().partition(group, others);
      case 4 -> cluster.getNetwork().partitionOneWay(group, others);
      case 5 -> cluster.getNetwork().heal();
      case 6 ->
          cluster
              .getNetwork()
              .setConditions(
                  NetworkConditions.HEALTHY
                      .withLoss(random.nextDouble(0.4))
                      .withDuplication(0.1)
                      .withDelay(0, random.nextLong(1, 400_000_000)));
      default ->
          node.setState(new LocalState(state.diskId(), state.runId(), state.ring(), true, step));
    }
  }

  private static void stopNode(MembershipNode node, boolean isSilent) {
    if (isSilent) {
      node.getProcess().powerOff();
    } else {
      node.getProcess().kill();
    }
  }
}
