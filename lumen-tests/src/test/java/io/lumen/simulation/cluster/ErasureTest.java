package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.allocation.RingChanges;
import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.feed.ErasureRequest;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Partitions;
import io.lumen.ring.Member;
import io.lumen.ring.Member.Transition;
import io.lumen.ring.Ring;
import io.lumen.simulation.FrameRule;
import io.lumen.simulation.SimulatedDisk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A deleted value leaves the disks of an idle cluster, also that of a home that missed the delete.
 */
class ErasureTest {
  private static final byte[] KEY = (Meters.UNTRACKED_KEY_PREFIX + "meter").getBytes(UTF_8);
  private static final byte[] VALUE = "a reading that must be erased".getBytes(UTF_8);

  private SimulatedCluster cluster = new SimulatedCluster(1, 3, ClusterSettings.DEFAULT);

  @ParameterizedTest(name = "isReset={0}, isKilled={1}")
  @CsvSource({"false,false", "false,true", "true,true"})
  void valueLeavesEveryDiskWithinTenMinutes(boolean isReset, boolean isKilled) {
    SimulatedNode absentNode = cluster.getNodes().getLast();
    sendRequest(target -> target.writeRecord(new RecordList().add(KEY, 9, VALUE)));
    cluster.getSimulation().runFor(SECONDS.toNanos(1));
    assertThat(findNodesWithValue()).hasSize(3);
    if (isKilled) {
      absentNode.kill();
    } else {
      new FrameHolds(cluster).drop(absentNode, FrameType.REPLICATE);
    }

    sendRequest(
        target ->
            isReset
                ? target.writeRecord(new RecordList().addReset(KEY, 32))
                : target.deleteCurrent(KEY));
    if (isReset) {
      sendRequest(target -> target.writeRecord(new RecordList().add(KEY, 32, 1, new byte[1])));
    }
    cluster.getSimulation().runFor(MINUTES.toNanos(10));
    if (isKilled) {
      assertThat(findNodesWithValue()).containsExactly(absentNode);
      absentNode.start();
      cluster.getSimulation().runFor(MINUTES.toNanos(10));
    }

    assertThat(findNodesWithValue()).isEmpty();
  }

  /** The last home never sees the marker. Without {@code hasMarker}, no home does. */
  @ParameterizedTest(name = "hasMarker={0}")
  @ValueSource(booleans = {false, true})
  void writeOfAHigherGenerationErasesTheOldValue(boolean hasMarker) {
    sendRequest(target -> target.writeRecord(new RecordList().add(KEY, 9, VALUE)));
    cluster.getSimulation().runFor(SECONDS.toNanos(1));
    if (hasMarker) {
      var holds = new FrameHolds(cluster);
      var rules = holds.drop(cluster.getNodes().getLast(), FrameType.REPLICATE);
      sendRequest(target -> target.writeRecord(new RecordList().addReset(KEY, 32)));
      cluster.getSimulation().runFor(SECONDS.toNanos(1));
      holds.release(rules);
    }

    sendRequest(target -> target.writeRecord(new RecordList().add(KEY, 32, 1, new byte[1])));
    cluster.getSimulation().runFor(MINUTES.toNanos(10));

    assertThat(findNodesWithValue()).isEmpty();
  }

  @ParameterizedTest(name = "isKilled={0}")
  @ValueSource(booleans = {false, true})
  void valueLeavesHomeThatNeverSeesTheTombstone(boolean isKilled) {
    SimulatedNode absentNode = cluster.getNodes().getLast();
    sendRequest(target -> target.writeRecord(new RecordList().add(KEY, 9, VALUE)));
    cluster.getSimulation().runFor(SECONDS.toNanos(1));
    if (isKilled) {
      absentNode.kill();
    } else {
      new FrameHolds(cluster).drop(absentNode, FrameType.REPLICATE);
    }

    deleteAndRewriteKey();
    if (isKilled) {
      cluster.getSimulation().runFor(MINUTES.toNanos(10));
      cluster.getRunningNodes().forEach(SimulatedNode::powerOff);
      cluster.getNodes().forEach(SimulatedNode::start);
    }
    cluster.getSimulation().runFor(MINUTES.toNanos(10));

    assertThat(findNodesWithValue()).isEmpty();
    cluster.getNodes().forEach(SimulatedNode::powerOff);
    cluster.getNodes().forEach(SimulatedNode::start);
    assertThat(cluster.pollUntil(this::isAnyNodeErasing, MINUTES.toNanos(2)))
        .as("a further erasure without a delete")
        .isFalse();
  }

  /** The last home misses both the overwrite and the request. */
  @Test
  void erasureRequestRemovesAnOverwrittenValueFromEveryDisk() {
    sendRequest(target -> target.writeRecord(new RecordList().add(KEY, 9, VALUE)));
    cluster.getSimulation().runFor(SECONDS.toNanos(1));
    cluster.getNodes().getLast().kill();
    sendRequest(target -> target.writeRecord(new RecordList().add(KEY, 10, new byte[1])));
    cluster.getSimulation().runFor(MINUTES.toNanos(10));
    assertThat(findNodesWithValue()).hasSize(3);

    assertThat(requestErasure()).isNull();
    cluster.getRunningNodes().forEach(SimulatedNode::powerOff);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.getSimulation().runFor(MINUTES.toNanos(10));

    assertThat(findNodesWithValue()).isEmpty();
  }

  @Test
  void erasureRequestFailsWithoutAQuorum() {
    cluster.getNodes().subList(1, 3).forEach(SimulatedNode::kill);

    assertThat(requestErasure()).hasCauseInstanceOf(LumenException.class);
  }

  /** Returns the failure of the request, or null. */
  private Throwable requestErasure() {
    Gateway gateway = cluster.getRunningNodes().getFirst().getGateway();
    return cluster.join(
        CompletableFuture.completedFuture(gateway.router())
            .thenComposeAsync(ErasureRequest::requestErasure, gateway.thread()::execute)
            .handle((_, failure) -> failure));
  }

  @Test
  void valueLeavesHomeWhoseCoReplicasWereReplacedInItsAbsence() {
    List<SimulatedNode> homes = List.copyOf(cluster.getNodes());
    sendRequest(target -> target.writeRecord(new RecordList().add(KEY, 9, VALUE)));
    cluster.getSimulation().runFor(SECONDS.toNanos(40));
    var holds = new FrameHolds(cluster);
    List<FrameRule> rules = new ArrayList<>(holds.drop(homes.getLast(), FrameType.REPLICATE));
    homes.forEach(home -> rules.addAll(holds.drop(home, FrameType.GET_LAST_DELETE)));

    deleteAndRewriteKey();
    for (SimulatedNode home : homes.subList(0, 2)) {
      cluster.getDurability().loseDisk(home, SimulatedDisk::erase);
      home.start();
      cluster.waitUntilStable();
    }
    holds.release(rules);
    cluster.getSimulation().runFor(MINUTES.toNanos(10));

    assertThat(findNodesWithValue()).isEmpty();
  }

  @ParameterizedTest(name = "isHomeAbsent={0}")
  @ValueSource(booleans = {false, true})
  void supersededDeleteErasesTheEarlierValue(boolean isHomeAbsent) {
    SimulatedNode lastNode = cluster.getNodes().getLast();
    sendRequest(target -> target.writeRecord(new RecordList().add(KEY, 9, VALUE)));
    sendRequest(target -> target.writeRecord(new RecordList().add(KEY, 10, new byte[1])));
    cluster.getSimulation().runFor(SECONDS.toNanos(1));
    if (isHomeAbsent) {
      new FrameHolds(cluster).drop(lastNode, FrameType.REPLICATE);
    }

    sendRequest(
        target -> target.writeRecord(new RecordList().addDeletion(KEY, 9)), Outcome.SUPERSEDED);
    cluster.getSimulation().runFor(MINUTES.toNanos(10));

    assertThat(findNodesWithValue()).isEmpty();
    assertThat(isAnyNodeErasing()).isFalse();
  }

  @ParameterizedTest(name = "runSeconds={0}")
  @ValueSource(ints = {1, 40})
  void valueLeavesHomeWhoseCoReplicasMovedInOneRingChange(int runSeconds) {
    cluster = new SimulatedCluster(1, 6, ClusterSettings.DEFAULT);
    Ring ring = cluster.getRings().getLatest();
    List<Member> homes = ring.getReplicaSet(Partitions.compute(KEY)).homes();
    SimulatedNode absentNode = cluster.getNode(homes.getLast());
    sendRequest(target -> target.writeRecord(new RecordList().add(KEY, 9, VALUE)));
    cluster.getSimulation().runFor(SECONDS.toNanos(runSeconds));
    absentNode.kill();
    deleteAndRewriteKey();

    Map<Long, Transition> removals =
        Map.of(
            homes.get(0).diskId(), Transition.REMOVING, homes.get(1).diskId(), Transition.REMOVING);
    cluster
        .getOperator()
        .announceFirstRing(RingChanges.begin(ring, 2, Ring.Kind.JOINT, List.of(), removals));
    cluster.waitUntil(
        "the removal is final",
        () -> cluster.getRings().getLatest().wasRemoved(homes.getFirst().diskId()));
    assertThat(cluster.getRings().getLatest().getEpoch()).isEqualTo(3);
    absentNode.start();
    cluster.getSimulation().runFor(MINUTES.toNanos(10));

    assertThat(absentNode.getDisk().containsBytes(VALUE)).isFalse();
    absentNode.powerOff();
    absentNode.start();
    assertThat(
            cluster.pollUntil(
                absentNode.getNode().getStore()::isErasurePending, MINUTES.toNanos(1)))
        .as("a further erasure without a ring change")
        .isFalse();
  }

  @Test
  void formerHomeErasesOnlyOnceAKeyIsDeleted() {
    sendRequest(target -> target.writeRecord(new RecordList().add(KEY, 9, VALUE)));
    SimulatedNode formerHome = cluster.getNodes().getFirst();
    for (int joinCount = 0;
        formerHome.getNode().getStore().getRecordCount() > 0 || joinCount == 0;
        joinCount++) {
      assertThat(joinCount).as("joins that left the key on its home").isLessThan(8);
      cluster.addNode("rack-0").start();
      assertThat(cluster.pollUntil(this::isAnyNodeErasing, MINUTES.toNanos(2))).isFalse();
    }
    assertThat(findNodesWithValue()).hasSize(4);
    formerHome.powerOff();
    formerHome.start();

    deleteAndRewriteKey();
    cluster.getSimulation().runFor(MINUTES.toNanos(10));

    assertThat(findNodesWithValue()).isEmpty();
  }

  /** It drops its former partitions only after rounds of repair under the final ring. */
  @Test
  void formerHomeThatDropsLateErasesADeleteThatItMissed() {
    List<byte[]> keys =
        IntStream.range(10, 30)
            .mapToObj(index -> (Meters.UNTRACKED_KEY_PREFIX + index).getBytes(UTF_8))
            .toList();
    for (byte[] key : keys) {
      sendRequest(it -> it.writeRecord(new RecordList().add(key, 9, createValue(key))));
    }
    cluster.getSimulation().runFor(MINUTES.toNanos(1));
    SimulatedNode formerHome = cluster.getNodes().getFirst();
    var holds = new FrameHolds(cluster);
    formerHome.kill();
    SimulatedNode joiner = cluster.addNode("rack-0");
    List<FrameRule> copyRules = holds.drop(joiner, FrameType.FETCH_RECORDS);
    joiner.start();
    cluster.waitUntil("the join has begun", () -> cluster.getRings().getLatest().getEpoch() == 2);
    Ring jointRing = cluster.getRings().getLatest();
    byte[] movedKey =
        keys.stream()
            .filter(key -> jointRing.getReplicaSet(Partitions.compute(key)).isMoving())
            .findFirst()
            .orElseThrow();
    sendRequest(it -> it.writeRecord(new RecordList().addDeletion(movedKey, 9)));
    cluster.getSimulation().runFor(SECONDS.toNanos(1));
    holds.release(copyRules);
    cluster.waitUntil("the join is final", () -> cluster.getRings().getLatest().getEpoch() == 3);
    List<FrameRule> pollRules = holds.drop(formerHome, FrameType.GET_READINESS);
    formerHome.start();
    cluster.getSimulation().runFor(MINUTES.toNanos(10));
    assertThat(formerHome.getDisk().containsBytes(createValue(movedKey))).isTrue();

    holds.release(pollRules);
    cluster.getSimulation().runFor(MINUTES.toNanos(10));

    assertThat(formerHome.getNode().getStore().getRecordCount()).isBetween(1L, keys.size() - 1L);
    assertThat(formerHome.getDisk().containsBytes(createValue(movedKey))).isFalse();
  }

  private static byte[] createValue(byte[] key) {
    return ByteBuffer.allocate(VALUE.length + key.length).put(VALUE).put(key).array();
  }

  @Test
  void oldHomesDoNotEraseForADeleteBeforeThePreviousRingChange() {
    sendRequest(target -> target.writeRecord(new RecordList().addDeletion(KEY, 9)));
    cluster.addNode("rack-1").start();
    cluster.getSimulation().runFor(MINUTES.toNanos(10));
    List<SimulatedNode> oldNodes = List.copyOf(cluster.getNodes());
    int epoch = cluster.getRings().getLatest().getEpoch();

    cluster.addNode("rack-0").start();

    assertThat(
            cluster.pollUntil(
                () -> oldNodes.stream().anyMatch(it -> it.getNode().getStore().isErasurePending()),
                MINUTES.toNanos(3)))
        .isFalse();
    assertThat(cluster.getRings().getLatest().getEpoch()).isEqualTo(epoch + 2);
  }

  private void deleteAndRewriteKey() {
    sendRequest(target -> target.deleteCurrent(KEY));
    sendRequest(target -> target.writeRecord(new RecordList().add(KEY, 10, new byte[1])));
  }

  private boolean isAnyNodeErasing() {
    return cluster.getNodes().stream().anyMatch(it -> it.getNode().getStore().isErasurePending());
  }

  private void sendRequest(Function<RouterTarget, CompletableFuture<Outcome>> request) {
    sendRequest(request, Outcome.SAVED);
  }

  private void sendRequest(
      Function<RouterTarget, CompletableFuture<Outcome>> request, Outcome expectedOutcome) {
    Gateway gateway = cluster.getRunningNodes().getFirst().getGateway();
    CompletableFuture<Outcome> outcome =
        CompletableFuture.completedFuture(new RouterTarget(gateway.router()))
            .thenComposeAsync(request, gateway.thread()::execute);
    assertThat(cluster.join(outcome)).isEqualTo(expectedOutcome);
  }

  private List<SimulatedNode> findNodesWithValue() {
    return cluster.getNodes().stream().filter(node -> node.getDisk().containsBytes(VALUE)).toList();
  }
}
