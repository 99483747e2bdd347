package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.network.Link;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.ring.Member;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import io.lumen.simulation.FrameRule;
import io.lumen.simulation.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery merges every live disk that holds records, whether or not it is a home. */
class RecoverySourceTest extends RawRecordFixture {
  @Test
  void mergesCopiedDirectoryWhosePartitionsMoveToAnotherJoiner() {
    startCluster(3);
    addMeters(60);
    runForSeconds(1);
    SimulatedNode survivor = getNode(1);
    SimulatedDisk.Snapshot snapshot = survivor.getDisk().takeSnapshot();
    cluster.getDurability().loseDisk(survivor, disk -> disk.restoreAsCopy(snapshot));
    List.of(getNode(0), getNode(2)).forEach(this::eraseAndRestart);
    survivor.start();
    cluster.addNode(survivor.getRack()).start();
    runForSeconds(20);

    cluster.getOperator().recover();
    cluster.waitUntilStable();

    assertAllMetersReadable();
  }

  /** The rack also loses a member, so the empty nodes are admitted, and take a share of both. */
  @Test
  void mergesCopiedDirectoryInRackThatIsReallocated() {
    startCluster(4);
    SimulatedNode survivor = getNode(0);
    addMetersOf(survivor);
    SimulatedDisk.Snapshot snapshot = survivor.getDisk().takeSnapshot();
    cluster.getDurability().loseDisk(survivor, disk -> disk.restoreAsCopy(snapshot));
    List.of(getNode(1), getNode(2), getNode(3)).forEach(this::eraseAndRestart);
    getNode(3).retire();
    survivor.start();
    cluster.addNode(survivor.getRack()).start();
    cluster.addNode(survivor.getRack()).start();
    runForSeconds(20);

    cluster.getOperator().recover();
    assertWithinSeconds(30, cluster.getOperator()::isIdle);

    assertAllMetersReadable();
    assertWithinSeconds(10, () -> survivor.getNode().getStore().getRecordCount() < meters.size());
  }

  /** The node is outside the ring, and its rack loses no member. */
  @Test
  void mergesEvictedNodeThatHoldsTheOnlyCopy() {
    startCluster(9);
    SimulatedNode evictedNode = getNode(8);
    addMetersOf(evictedNode);
    evictedNode.kill();
    assertWithinSeconds(400, () -> getRing().isEvicted(evictedNode.getName()));
    runForSeconds(1);
    List<SimulatedNode> homes =
        cluster.getHomes(meters.getFirst()).stream().map(cluster::getNode).toList();
    homes.forEach(this::eraseAndRestart);
    evictedNode.start();
    runForSeconds(20);

    cluster.getOperator().recover();
    cluster.waitUntilStable();

    assertAllMetersReadable();
  }

  @Test
  void mergesCopyOfRemovalThatWasAbortedForLackOfSources() {
    startCluster(9);
    addMeters(100);
    ReplicaSet set = getRing().getReplicaSets().getFirst();
    List<SimulatedNode> homes = set.homes().stream().map(cluster::getNode).toList();
    // These records have one position, and take several fetch replies.
    List<byte[]> equalHashKeys =
        IntStream.range(0, 100)
            .mapToObj(groupIndex -> EqualHashTest.createCollisions(groupIndex, 100))
            .filter(keys -> listHomes(keys.getFirst()).equals(homes))
            .findFirst()
            .orElseThrow();
    RecordList equalHashRecords = EqualHashTest.createEqualRecords(equalHashKeys, 200);
    saveRecords(equalHashRecords);
    // Each receiver completes the pull from its first source only.
    var holds = new FrameHolds(cluster);
    List<SimulatedNode> receivers =
        cluster.getNodes().stream()
            .filter(it -> it.getRack().equals(homes.getFirst().getRack()) && !homes.contains(it))
            .toList();
    List<FrameRule> rules = new ArrayList<>();
    for (SimulatedNode receiver : receivers) {
      for (SimulatedNode source : homes.subList(1, Ring.RACK_COUNT)) {
        rules.addAll(holds.hold(receiver, source, FrameType.GET_DIGESTS));
        rules.addAll(holds.hold(receiver, source, FrameType.FETCH_RECORDS));
      }
    }
    sendRequest(
        createClientLink(),
        receivers.getFirst(),
        FrameType.REMOVE,
        Frame.encodeText(homes.getFirst().getName()));
    waitUntilJoint();
    runForSeconds(2);
    assertThat(getRing().getKind()).isEqualTo(Ring.Kind.JOINT);
    homes.forEach(home -> cluster.getDurability().loseDisk(home, SimulatedDisk::erase));
    holds.release(rules);
    assertWithinSeconds(40, () -> getRing().isStable());
    assertThat(getRing().getMembers()).containsAll(set.homes());
    // The replacements take the partitions, so the receivers do not become their homes.
    homes.forEach(SimulatedNode::start);
    runForSeconds(5);

    cluster.getOperator().recover();
    cluster.waitUntilStable();

    assertAllMetersReadable();
    assertHomesHold(equalHashRecords);
  }

  @Test
  void deadMemberOfAnotherReplicaSetDoesNotBlockRecovery() {
    startCluster(9);
    addMeters(60);
    runForSeconds(1);
    List<Member> homes = getRing().getReplicaSets().getFirst().homes();
    homes.stream().limit(2).map(cluster::getNode).forEach(this::eraseAndRestart);
    runForSeconds(10);
    SimulatedNode deadNode =
        cluster.getNode(getRing().getReplicaSets().getLast().homes().getLast());
    deadNode.powerOff();

    cluster.getOperator().recover();

    assertWithinSeconds(40, cluster.getOperator()::isIdle);
    assertAllMetersReadable();
  }

  @ParameterizedTest(name = "isAborted={0}")
  @ValueSource(booleans = {false, true})
  void recoveryNamesUnreachableMemberAndEndsOnceThatIsStopped(boolean isAborted) {
    startCluster(9);
    addMeters(60);
    runForSeconds(1);
    List<SimulatedNode> homes =
        getRing().getReplicaSets().getFirst().homes().stream().map(cluster::getNode).toList();
    homes.stream().limit(2).forEach(this::eraseAndRestart);
    runForSeconds(10);
    SimulatedNode survivor = homes.getLast();
    SimulatedNode member = cluster.getNode(getRing().getReplicaSets().getLast().homes().getLast());
    cluster.getNetwork().partition(List.of(member.getAddress()), List.of(survivor.getAddress()));
    SimulatedNode seed = cluster.getNode(getRing().getReplicaSets().get(1).homes().getFirst());

    String expectedPart = isAborted ? "was aborted" : "the recovery waits for";
    String reply = "";
    for (int second = 0; second < 90 && !reply.contains(expectedPart); second++) {
      runForSeconds(1);
      reply = runCommand(seed, FrameType.RECOVER, Frame.EMPTY_BODY).decodeText();
    }
    assertThat(reply).contains(expectedPart, "waits for " + member.getName() + ":", "stop it");

    member.kill();
    cluster.getOperator().recover();

    assertWithinSeconds(40, cluster.getOperator()::isIdle);
    assertAllMetersReadable();
  }

  /** The four remaining members of six are a bare majority, so the recovery epoch needs each. */
  @ParameterizedTest(name = "isDiskHung={0}")
  @ValueSource(booleans = {false, true})
  void recoveryNamesTheAcceptorThatDoesNotAnswer(boolean isDiskHung) {
    startCluster(6);
    addMeters(60);
    runForSeconds(1);
    List<SimulatedNode> homes =
        getRing().getReplicaSets().getFirst().homes().stream().map(cluster::getNode).toList();
    homes.stream().limit(2).forEach(this::eraseAndRestart);
    runForSeconds(10);
    SimulatedNode seed = homes.getLast();
    SimulatedNode member = cluster.getNode(getRing().getReplicaSets().getLast().homes().getLast());
    if (isDiskHung) {
      member.getDisk().setHung(true);
    } else {
      cluster.getNetwork().partition(List.of(member.getAddress()), List.of(seed.getAddress()));
    }

    Link link = createClientLink();
    List<String> replies = new ArrayList<>();
    for (int second = 0; second < 28; second++) {
      replies.add(sendRequest(link, seed, FrameType.RECOVER, Frame.EMPTY_BODY).decodeText());
      runForSeconds(1);
    }
    String clause = ", with no answer from " + member.getName() + ";";
    assertThat(replies.subList(5, 15))
        .allMatch(it -> it.startsWith("agreeing on epoch 2" + clause));
    // Without the link, the seed loses its lease, and tries to force the epoch.
    assertThat(Set.copyOf(replies.subList(22, 28))).singleElement().asString().contains(clause);

    member.kill();
    cluster.getOperator().recover();
    assertWithinSeconds(60, cluster.getOperator()::isIdle);
    assertAllMetersReadable();
  }

  /** Writes only keys of which {@code node} is a home. */
  private void addMetersOf(SimulatedNode node) {
    for (int index = 0; index < 120; index++) {
      Meter meter = cluster.getMeters().add("meter-" + index);
      if (cluster.getHomes(meter).stream().map(cluster::getNode).anyMatch(node::equals)) {
        meters.add(meter);
      }
    }
    assertAllMetersWritable();
    runForSeconds(1);
  }
}
