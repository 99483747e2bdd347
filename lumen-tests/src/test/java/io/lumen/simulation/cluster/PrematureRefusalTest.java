package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.ring.Member;
import io.lumen.simulation.FrameRule;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sender's partial or outdated view of the homes must not fail what a quorum can serve. */
class PrematureRefusalTest extends RingChangeFixture {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void newKeyIsSavedWhenFullCoordinatorCannotReachOneHome(int fullIndex) {
    startClusterWithFullHome(fullIndex);
    client = cluster.addForwardingClient();
    addMeters(1);
    SimulatedNode fullHome = getNode(fullIndex);
    SimulatedNode otherHome = getNode((fullIndex + 1) % 3);
    new FrameHolds(cluster).hold(fullHome, otherHome, FrameType.HELLO);
    fullHome.getProcess().resetConnections(otherHome.getAddress());
    runForSeconds(2);

    assertNewKeyIsSaved();
  }

  /** The wait for a third home's capacity ends when that home refuses the connection. */
  @Test
  void deathOfAHomeBesideAFullOneDelaysNoOverwrite() {
    startCluster(3);
    client = cluster.addDirectClient();
    Meter meter = cluster.getMeters().add("overwritten");
    assertThat(writeMeter(meter)).isEqualTo(Outcome.SAVED);
    runForSeconds(1);
    getNode(0).restartWithMemoryLimit(1);
    cluster.waitUntilStable();
    assertThat(writeMeter(meter)).isEqualTo(Outcome.SAVED);
    runForSeconds(1);
    long maxLatencyNanos = 0;

    for (int index = 0; index < 300; index++) {
      if (index == 100) {
        getNode(1).kill();
      }
      long startNanos = cluster.getSimulation().getNanos();
      assertThat(writeMeter(meter)).isEqualTo(Outcome.SAVED);
      maxLatencyNanos =
          index < 100
              ? 0
              : Math.max(maxLatencyNanos, cluster.getSimulation().getNanos() - startNanos);
    }

    assertThat(maxLatencyNanos).isLessThan(MILLISECONDS.toNanos(100));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void newKeyIsOverloadedWhenOneHomeIsFullAndOneIsDead(int fullIndex) {
    startClusterWithFullHome(fullIndex);
    client = cluster.addForwardingClient();
    addMeters(1);
    getNode((fullIndex + 1) % 3).kill();
    runForSeconds(2);

    assertThat(writeMeter(cluster.getMeters().add("new"))).isEqualTo(Outcome.OVERLOADED);
  }

  @Test
  void newKeyIsSavedWhenHomeHasCaughtUpSinceLastRequest() {
    startClusterWithFullHome(0);
    client = getNode(2).getGateway();
    SimulatedNode restartedHome = getNode(1);
    restartedHome.kill();
    var holds = new FrameHolds(cluster);
    List<FrameRule> rules =
        holds.hold(
            List.of(restartedHome.getAddress()), cluster.getAddresses(), FrameType.GET_DIGESTS);
    restartedHome.start();
    runForSeconds(1);
    assertThat(writeMeter(cluster.getMeters().add("refused"))).isNotEqualTo(Outcome.SAVED);
    runForSeconds(2);
    holds.release(rules);
    cluster.waitUntilStable();
    runForSeconds(4);

    assertNewKeyIsSaved();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void requestWaitsForReconnectionWhenOnlyConnectedHomeIsStopping(int stoppingIndex) {
    startCluster(3);
    client = cluster.addForwardingClient();
    SimulatedNode stoppingHome = getNode(stoppingIndex);
    stoppingHome.getRun().eventLoop.execute(stoppingHome.getNode()::drain);
    addMeters(1);
    runForSeconds(2);
    addMeters(1);
    cluster.getNodes().stream()
        .filter(node -> !node.equals(stoppingHome))
        .forEach(node -> client.thread().getProcess().resetConnections(node.getAddress()));
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(25));

    assertNewKeyIsSaved();
  }

  /** The end of a secret's rotation closes all connections, so their handshakes are slow. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void requestWaitsForSlowHandshakesAfterWorkingConnectionsWereClosed(long seed) {
    startCluster(seed, 3, ClusterSettings.DEFAULT);
    client = getNode(0).getGateway();
    addMeters(1);
    var holds = new FrameHolds(cluster);
    List<FrameRule> rules =
        holds.hold(cluster.getAddresses(), cluster.getAddresses(), FrameType.HELLO);
    getNode(0).getProcess().resetConnections();
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(100));
    cluster.getSimulation().schedule(MILLISECONDS.toNanos(2000), () -> holds.release(rules));

    assertNewKeyIsSaved();
  }

  /** An unanswered write holds the later writes of its key, which may need no capacity. */
  @Test
  void writeThatTwoHomesRefuseDoesNotWaitForAnUnresponsiveThird() {
    startClusterWithFullHome(0);
    getNode(1).restartWithMemoryLimit(1);
    cluster.waitUntilStable();
    client = getNode(0).getGateway();
    // This write shows the coordinator that two homes are full.
    assertThat(writeMeter(cluster.getMeters().add("first"))).isNotEqualTo(Outcome.SAVED);
    runForSeconds(1);
    getNode(2).powerOff();
    long startNanos = cluster.getSimulation().getNanos();

    // Only the first of these writes is sent to the third home.
    assertThat(writeMeter(cluster.getMeters().add("second"))).isEqualTo(Outcome.TIMEOUT);
    assertThat(writeMeter(cluster.getMeters().add("third"))).isEqualTo(Outcome.OVERLOADED);

    assertThat(cluster.getSimulation().getNanos() - startNanos)
        .isLessThan(MILLISECONDS.toNanos(3000));
  }

  /** All sets share the only node of the third rack, which some of the clients prefer. */
  @Test
  void firstWriteOfASetIsSavedWhenItsPreferredHomeIsAlreadyUnresponsive() {
    startCluster(5);
    Meter firstMeter = cluster.getMeters().add("first");
    Meter otherMeter =
        IntStream.range(0, 100)
            .mapToObj(index -> cluster.getMeters().add("other-" + index))
            .filter(meter -> countSharedHomes(firstMeter, meter) == 1)
            .findFirst()
            .orElseThrow();

    for (int index = 0; index < 8; index++) {
      client = cluster.addForwardingClient();
      assertThat(writeMeter(firstMeter)).isEqualTo(Outcome.SAVED);
      cluster
          .getNetwork()
          .partition(List.of(client.getAddress()), List.of(getNode(2).getAddress()));
      assertThat(writeMeter(firstMeter)).isEqualTo(Outcome.SAVED);
      runForSeconds(3);

      assertThat(writeMeter(otherMeter)).isEqualTo(Outcome.SAVED);
    }
  }

  /** The first seed has restarted while it is cut off from its peers, so it knows no address. */
  @Test
  void newClientLeavesASeedThatLacksTheAddressesOfTheHomes() {
    startCluster(3);
    SimulatedNode seed = getNode(0);
    seed.kill();
    cluster
        .getNetwork()
        .partition(
            List.of(seed.getAddress()), List.of(getNode(1).getAddress(), getNode(2).getAddress()));
    seed.start();
    runForSeconds(1);

    client = cluster.addDirectClient();

    assertNewKeyIsSaved();
  }

  /** The handshake of the client's link to the joiner has no cluster ID. */
  @Test
  void linkThatPrecedesAJoinersFirstRingShowsNoOtherCluster() {
    startCluster(3);
    client = cluster.addJavaClient();
    SimulatedNode joiner = getNode(2);
    var holds = new FrameHolds(cluster);
    List<FrameRule> rules = holds.drop(joiner, FrameType.ANNOUNCE_RING, FrameType.GET_TOPOLOGY);
    eraseAndRestart(joiner);
    waitUntilJoint();
    runForSeconds(2);
    for (int index = 0; index < 20; index++) {
      writeMeter(cluster.getMeters().add("early-" + index));
    }
    assertThat(joiner.getRing()).isNull();
    holds.release(rules);
    cluster.waitUntilStable();
    cluster
        .getNetwork()
        .partition(
            List.of(client.getAddress()),
            List.of(getNode(0).getAddress(), getNode(1).getAddress()));
    runForSeconds(15);
    joiner.kill();

    assertThat(cluster.getMeters().getAll()).noneMatch(it -> writeMeter(it).isAcknowledged());
  }

  private long countSharedHomes(Meter left, Meter right) {
    List<Member> leftHomes = getRing().getReplicaSet(left.partition).homes();
    return getRing().getReplicaSet(right.partition).homes().stream()
        .filter(leftHomes::contains)
        .count();
  }

  private void startClusterWithFullHome(int fullIndex) {
    startCluster(3);
    getNode(fullIndex).restartWithMemoryLimit(1);
    cluster.waitUntilStable();
  }

  private void assertNewKeyIsSaved() {
    assertThat(writeMeter(cluster.getMeters().add("new"))).isEqualTo(Outcome.SAVED);
  }
}
