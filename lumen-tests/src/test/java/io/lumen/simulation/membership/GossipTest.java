package io.lumen.simulation.membership;

import static io.lumen.simulation.membership.MembershipCluster.getAddresses;
import static io.lumen.simulation.membership.Scenarios.CLUSTER_SIZE;
import static io.lumen.simulation.membership.Scenarios.SEED;
import static io.lumen.simulation.membership.Scenarios.assertWithin;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.membership.LocalState;
import io.lumen.membership.Membership;
import io.lumen.membership.MembershipConfig;
import io.lumen.membership.MembershipView;
import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeState;
import io.lumen.network.Address;
import io.lumen.simulation.NetworkConditions;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GossipTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void meetsFromThreeSeedsAndSpreadsNews(boolean isSmallProfile) {
    String profile = isSmallProfile ? "small profile: " : "";
    MembershipCluster cluster =
        new MembershipCluster(
            SEED, isSmallProfile ? MembershipConfig.SMALL : MembershipConfig.DEFAULT);
    cluster.startNodes(cluster.addNodes(CLUSTER_SIZE));
    assertWithin(profile + "all have met", cluster.waitUntilAllAlive().plusSeconds(1), 60);
    cluster.runFor(Duration.ofSeconds(20));

    MembershipNode origin = cluster.drawNode();
    origin.setRing(cluster.createRing(cluster.getNodes()));
    assertWithin(profile + "new epoch", cluster.waitUntilEvery(node -> node.getEpoch() == 1), 2);
    assertWithin(
        profile + "all see all voting",
        cluster.waitUntilEvery(
            node -> node.getMembership().getView().getNodes().stream().allMatch(NodeInfo::voting)),
        20);
    cluster.runFor(Duration.ofSeconds(20));

    LocalState state = origin.getState();
    origin.setState(new LocalState(state.diskId(), state.runId(), state.ring(), true, 7));
    assertWithin(
        profile + "copiedEpoch",
        cluster.waitUntilEvery(node -> node.findInfo(origin).copiedEpoch() == 7),
        2);
    origin.getProcess().kill();
    assertWithin(
        profile + "killed after forming is DOWN",
        cluster.waitUntilState(origin, NodeState.DOWN),
        isSmallProfile ? 6 : 3);
    assertThat(cluster.countDownVerdicts()).isEqualTo(CLUSTER_SIZE - 1);
  }

  @Test
  void meetsOnALossyNetwork() {
    MembershipCluster cluster = new MembershipCluster(SEED, MembershipConfig.DEFAULT);
    cluster
        .getNetwork()
        .setConditions(NetworkConditions.HEALTHY.withLoss(0.1).withDuplication(0.1));
    cluster.startNodes(cluster.addNodes(CLUSTER_SIZE));

    assertWithin(
        "all have met at 10% loss",
        cluster.waitUntilEvery(node -> countKnownNodes(node) == CLUSTER_SIZE).plusSeconds(1), 60);
    assertThat(cluster.countDownVerdicts()).isZero();
  }

  @Test
  void healsPartitionBetweenDisjointReplicaSetsWithoutLiveSeed() {
    MembershipCluster cluster = new MembershipCluster(SEED, MembershipConfig.DEFAULT);
    List<MembershipNode> members = cluster.addNodes(6);
    List<MembershipNode> seeds = cluster.addNodes(1);
    cluster.getNodes().forEach(node -> node.start(getAddresses(seeds)));
    cluster.runFor(Duration.ofSeconds(5));
    var ring = cluster.createRing(members);
    members.forEach(node -> node.setRing(ring));
    seeds.getFirst().getProcess().kill();
    cluster.runFor(Duration.ofSeconds(5));
    var groups =
        members.stream()
            .collect(
                Collectors.partitioningBy(
                    node -> ring.getReplicaSet(0).findHome(node.getDiskId()) >= 0));
    cluster.getNetwork().partition(getAddresses(groups.get(true)), getAddresses(groups.get(false)));
    cluster.runFor(Duration.ofSeconds(60));
    assertThat(groups.get(false))
        .allMatch(node -> groups.get(true).getFirst().findInfo(node).state() == NodeState.DOWN);

    cluster.getNetwork().heal();
    cluster.runFor(Duration.ofSeconds(3));

    for (MembershipNode observer : members) {
      assertThat(members).allMatch(node -> observer.findInfo(node).state() == NodeState.ALIVE);
    }
  }

  @Test
  void givesEveryNodeTwoObserversInEachRack() {
    MembershipCluster cluster = Scenarios.createCluster();
    cluster.startNodes(cluster.addNodes(6));
    cluster.runFor(Duration.ofSeconds(10));

    for (MembershipNode subject : cluster.getNodes()) {
      assertThat(
              cluster.selectNodes(node -> node.observes(subject)).stream()
                  .collect(Collectors.groupingBy(MembershipNode::getRack, Collectors.counting()))
                  .values())
          .hasSize(3)
          .allMatch(observerCount -> observerCount >= 2);
    }
  }

  @Test
  void keepsTrafficPerNodeIndependentOfTheNodeCount() {
    long smallClusterRate = measureBytesPerNodeSecond(30);
    long largeClusterRate = measureBytesPerNodeSecond(Math.max(CLUSTER_SIZE, 120));

    assertThat(largeClusterRate).isPositive().isLessThanOrEqualTo(2 * smallClusterRate);
  }

  @Test
  void witnessesTheHighestCommitOfEachRun() {
    MembershipCluster cluster = MembershipCluster.createRunning(SEED, 3);
    MembershipNode subject = cluster.getNodes().getFirst();
    Membership witness = cluster.getNodes().getLast().getMembership();
    long firstRunId = subject.getState().runId();
    subject.setDurableCommit(900);
    cluster.runFor(Duration.ofSeconds(1));

    subject.getProcess().kill();
    subject.setDurableCommit(40);
    subject.start(cluster.getSeeds());
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(witness.getWitnessedCommit(subject.getDiskId(), firstRunId)).isEqualTo(900);
    assertThat(witness.getWitnessedCommit(subject.getDiskId(), subject.getState().runId()))
        .isEqualTo(40);
    assertThat(witness.getWitnessedCommit(subject.getDiskId(), 12_345)).isZero();

    subject.getProcess().kill();
    subject.start(cluster.getSeeds());
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(witness.getHighestCommitOfOtherRuns(subject.getDiskId(), subject.getState().runId()))
        .isEqualTo(900);
    assertThat(witness.getHighestCommitOfOtherRuns(subject.getDiskId(), firstRunId)).isEqualTo(40);
  }

  @Test
  void neverMergesTwoClustersEvenThroughNodesWithoutARing() {
    MembershipCluster cluster = new MembershipCluster(SEED, MembershipConfig.DEFAULT);
    List<List<MembershipNode>> groups = List.of(cluster.addNodes(3), cluster.addNodes(3));
    List<MembershipNode> members = List.copyOf(cluster.getNodes());
    List<MembershipNode> joiners = cluster.addNodes(8);
    for (List<MembershipNode> group : groups) {
      var ring = cluster.createRing(group);
      group.forEach(node -> node.setRing(ring));
    }
    // Every node is seeded with every node of both clusters.
    members.forEach(node -> node.start(getAddresses(members)));
    joiners.forEach(node -> node.start(getAddresses(cluster.getNodes())));
    cluster.runFor(Duration.ofMinutes(2));

    for (List<MembershipNode> group : groups) {
      assertThat(members)
          .allMatch(node -> (group.getFirst().findInfo(node) != null) == group.contains(node));
    }
    assertThat(joiners)
        .allMatch(
            joiner -> members.stream().filter(node -> joiner.findInfo(node) != null).count() == 3);
    assertThat(groups.stream().mapToInt(group -> countKnownNodes(group.getFirst())).sum())
        .isEqualTo(cluster.getNodes().size());
  }

  @Test
  void dropsMalformedDatagramsWithoutEffect() {
    MembershipCluster cluster = MembershipCluster.createRunning(SEED, 3);
    Membership membership = cluster.getNodes().getFirst().getMembership();
    MembershipView expectedView = membership.getView();
    long expectedSentByteCount = membership.getSentByteCount();
    RandomGenerator random = cluster.getSimulation().createRandom();

    for (int index = 0; index < 10_000; index++) {
      byte[] bytes = new byte[random.nextInt(1, 2_000)];
      random.nextBytes(bytes);
      // The header of protocol 1 or 4, so that decoding gets further.
      byte[] header = index % 2 == 0 ? new byte[] {1} : new byte[] {4, 3, 'L', 'M'};
      System.arraycopy(header, 0, bytes, 0, Math.min(header.length, bytes.length));
      membership.onDatagram(new Address("10.9.9.9", 1), ByteBuffer.wrap(bytes));
    }

    assertThat(membership.getSentByteCount()).isEqualTo(expectedSentByteCount);
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(membership.getView()).isSameAs(expectedView);
  }

  @Test
  void replaysASeedExactly() {
    assertThat(computeTraceHash()).isEqualTo(computeTraceHash());
  }

  private static long computeTraceHash() {
    MembershipCluster cluster = MembershipCluster.createRunning(SEED, 12);
    cluster.getNetwork().setConditions(NetworkConditions.HEALTHY.withLoss(0.2));
    cluster.drawNode().getProcess().powerOff();
    cluster.runFor(Duration.ofSeconds(20));
    return cluster.getSimulation().getTraceHash();
  }

  private static int countKnownNodes(MembershipNode node) {
    return node.getMembership().getView().getNodes().size();
  }

  private static long measureBytesPerNodeSecond(int nodeCount) {
    MembershipCluster cluster = MembershipCluster.createRunning(SEED, nodeCount);
    int seconds = 20;
    long startByteCount = cluster.sumSentBytes();
    cluster.runFor(Duration.ofSeconds(seconds));
    long rate = (cluster.sumSentBytes() - startByteCount) / nodeCount / seconds;
    Scenarios.report("bytes per node-second at " + nodeCount + " nodes", rate);
    return rate;
  }
}
