package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.network.Address;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import io.lumen.simulation.FrameRule;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests with keys of all partitions that arrive at one node of a large cluster. */
class RelayTest {
  /** 27 replica sets: a grid that is 6 wide, with an incomplete last row. */
  private static final int CLUSTER_SIZE = 81;

  private static final int GRID_WIDTH = 6;
  private static final int METER_COUNT = 500;

  private final SimulatedCluster cluster =
      new SimulatedCluster(1, CLUSTER_SIZE, ClusterSettings.DEFAULT.withMinRelaySetCount(25));
  private final Ring ring = cluster.getRings().getLatest();
  private final SimulatedNode origin =
      cluster.getNode(ring.getReplicaSets().getLast().homes().getFirst());
  private final List<Meter> meters =
      IntStream.range(0, METER_COUNT)
          .mapToObj(index -> cluster.getMeters().add("meter-" + index))
          .toList();

  @Test
  void usesOnlyTheLinksOfItsRowAndColumn() {
    Set<Integer> receivingSets = new TreeSet<>();
    cluster
        .getListeners()
        .add(
            new NodeListener() {
              @Override
              public void onRequest(SimulatedNode node, long senderDiskId, Frame request) {
                if (senderDiskId == origin.getDiskId() && request.type().isForwarded()) {
                  receivingSets.add(ring.findReplicaSets(node.getDiskId()).getFirst().index());
                }
              }
            });

    assertThat(writeAll(origin.getGateway())).containsOnly(Outcome.SAVED);
    assertThat(readAll(origin.getGateway())).doesNotContain(CheckedRequests.FAILED, Records.ABSENT);

    assertThat(receivingSets).containsExactly(2, 8, 14, 20, 21, 22, 23, 24, 25);
  }

  @Test
  void lossOfARelaySetFailsOnlyItsOwnKeys() {
    checkOnlyLostKeysFail(24, Ring.RACK_COUNT);
  }

  @Test
  void lossOfAQuorumBehindARelayFailsOnlyItsOwnKeys() {
    checkOnlyLostKeysFail(0, ReplicaSet.QUORUM_SIZE);
  }

  /** A relay and the homes of its rack still answer each other, but those homes have no quorum. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void rackThatOnlyTheClientReachesFailsNoKey(int rackIndex) {
    Gateway client = cluster.addForwardingClient();
    writeAll(client);
    String rack = ring.getRacks().get(rackIndex);
    Map<Boolean, List<Address>> sides =
        cluster.getNodes().stream()
            .collect(
                partitioningBy(
                    node -> node.getRack().equals(rack),
                    mapping(SimulatedNode::getAddress, toList())));
    cluster.getNetwork().partition(sides.get(true), sides.get(false));

    assertThat(writeAll(client)).containsOnly(Outcome.SAVED);
    assertThat(readAll(client)).doesNotContain(CheckedRequests.FAILED, Records.ABSENT);
    assertThat(writeAll(client)).containsOnly(Outcome.SAVED);
  }

  /** A client that is short of CPU sees all its handshakes end late, one after another. */
  @Test
  void clientWhoseHandshakesAreAllSlowOpensNoFurtherLinks() {
    // Until gossip has spread every address, the client would avoid some homes.
    cluster.getSimulation().runFor(SECONDS.toNanos(5));
    Gateway client = cluster.addForwardingClient();
    List<FrameRule> rules = holdHandshakes(client);
    CompletableFuture<List<Outcome>> outcomes = startWriteAll(client);
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(1400));
    List<FrameRule> matchedRules = rules.stream().filter(FrameRule::hasMatched).toList();
    assertThat(matchedRules).hasSize(GRID_WIDTH);

    matchedRules.subList(0, GRID_WIDTH - 2).forEach(cluster.getNetwork()::removeRule);
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(1400));
    assertThat(rules.stream().filter(FrameRule::hasMatched)).hasSize(GRID_WIDTH);

    rules.forEach(cluster.getNetwork()::removeRule);
    assertThat(cluster.join(outcomes)).containsOnly(Outcome.SAVED);
  }

  @Test
  void clientPostponesItsSpareLinksAfterSlowHandshakes() {
    cluster.getSimulation().runFor(SECONDS.toNanos(5));
    Gateway client = cluster.addForwardingClient();
    List<FrameRule> rules = holdHandshakes(client);
    CompletableFuture<List<Outcome>> outcomes = startWriteAll(client);
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(600));
    rules.forEach(cluster.getNetwork()::removeRule);
    assertThat(cluster.join(outcomes)).containsOnly(Outcome.SAVED);

    // One further connection polls the ring.
    assertThat(countConnectionsAfterWrite(client, 8)).isEqualTo(GRID_WIDTH + 1);
    assertThat(countConnectionsAfterWrite(client, 3)).isGreaterThan(GRID_WIDTH + 1);
  }

  private int countConnectionsAfterWrite(Gateway client, int delaySeconds) {
    cluster.getSimulation().runFor(SECONDS.toNanos(delaySeconds));
    assertThat(writeAll(client)).containsOnly(Outcome.SAVED);
    return client.thread().getProcess().getConnectionCount();
  }

  /** One of the racks is the client's preferred one, in which none of its handshakes ends. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void newClientFailsNoKeyWhileARackIsPaused(int rackIndex) {
    cluster.getSimulation().runFor(SECONDS.toNanos(5));
    Gateway client = cluster.addForwardingClient();
    cluster.getNodes().stream()
        .filter(node -> node.getRack().equals(ring.getRacks().get(rackIndex)))
        .forEach(node -> node.getProcess().pause());

    assertThat(writeAll(client)).containsOnly(Outcome.SAVED);
    assertThat(readAll(client)).doesNotContain(CheckedRequests.FAILED, Records.ABSENT);
  }

  @Test
  void busyClientKeepsItsRelaysUntilItHasLinksToTheHomes() {
    Gateway client = cluster.addForwardingClient();
    writeAll(client);
    List<FrameRule> rules = holdHandshakes(client);

    List<CompletableFuture<List<Outcome>>> replies = new ArrayList<>();
    for (int callIndex = 0; callIndex < 115; callIndex++) {
      replies.add(startWriteAll(client));
      cluster.getSimulation().runFor(MILLISECONDS.toNanos(10));
    }
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(200));

    assertThat(rules.stream().filter(FrameRule::hasMatched)).hasSizeGreaterThan(2 * GRID_WIDTH);
    assertThat(replies)
        .allMatch(
            reply -> reply.isDone() && reply.join().stream().allMatch(Outcome::isAcknowledged));
  }

  private List<FrameRule> holdHandshakes(Gateway client) {
    return new FrameHolds(cluster)
        .hold(List.of(client.getAddress()), cluster.getAddresses(), FrameType.HELLO);
  }

  private void checkOnlyLostKeysFail(int setIndex, int killedCount) {
    writeAll(origin.getGateway());
    ring.getReplicaSets().get(setIndex).homes().stream()
        .limit(killedCount)
        .map(cluster::getNode)
        .forEach(SimulatedNode::kill);
    cluster.getSimulation().runFor(SECONDS.toNanos(1));

    List<Outcome> outcomes = writeAll(origin.getGateway());
    List<Long> sequences = readAll(origin.getGateway());

    assertThat(outcomes).contains(Outcome.UNAVAILABLE);
    for (int index = 0; index < METER_COUNT; index++) {
      Meter meter = meters.get(index);
      boolean isLost = ring.getReplicaSetIndex(meter.partition) == setIndex;
      assertThat(outcomes.get(index)).isEqualTo(isLost ? Outcome.UNAVAILABLE : Outcome.SAVED);
      assertThat(sequences.get(index))
          .isEqualTo(isLost ? CheckedRequests.FAILED : meter.lastSequence);
    }
  }

  private List<Outcome> writeAll(Gateway sender) {
    return cluster.join(startWriteAll(sender));
  }

  private CompletableFuture<List<Outcome>> startWriteAll(Gateway sender) {
    List<Version> versions = meters.stream().map(meter -> meter.createNextVersion(32)).toList();
    return cluster.getRequests().write(sender, versions);
  }

  private List<Long> readAll(Gateway sender) {
    return cluster.join(cluster.getRequests().read(sender, meters));
  }
}
