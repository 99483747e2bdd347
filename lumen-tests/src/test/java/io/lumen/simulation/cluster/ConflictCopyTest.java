package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Versions;
import io.lumen.simulation.FrameRule;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ring changes while node 0 and node 1 hold the saved value, and node 2 an earlier one. */
class ConflictCopyTest extends RecoveryFixture {
  private static final long SEQUENCE = 7;

  private final List<byte[]> keys =
      IntStream.range(0, 20).mapToObj(index -> ("#tie-" + index).getBytes(UTF_8)).toList();
  private final RecordList saved = createRecords(keys, SEQUENCE, "saved");
  private final RecordList earlier = createRecords(keys, SEQUENCE, "earlier");

  /** Returns the rules that stop repair. */
  private List<FrameRule> storeConflict() {
    var holds = new FrameHolds(cluster);
    List<FrameRule> rules =
        cluster.getNodes().stream()
            .flatMap(it -> holds.drop(it, FrameType.GET_DIGESTS).stream())
            .toList();
    storeRecords(getNode(2), earlier);
    runForSeconds(2);
    storeRecords(getNode(0), saved);
    storeRecords(getNode(1), saved);
    return rules;
  }

  private void assertUndecided(SimulatedNode newHome) {
    assertThat(keys).allMatch(key -> isMarker(newHome, key));
    assertNodeHolds(getNode(1), saved);
    assertNodeHolds(getNode(2), earlier);
  }

  @Test
  void replacementOfALostDiskStoresAMarkerUntilTheNextVersion() {
    startCluster(3);
    List<FrameRule> rules = storeConflict();

    eraseAndRestart(getNode(0));
    assertWithinSeconds(30, () -> cluster.isVotingInLatestRing(getNode(0)));
    new FrameHolds(cluster).release(rules);
    runForSeconds(300);

    assertUndecided(getNode(0));
    RecordList next = createRecords(keys, SEQUENCE + 1, "next");
    saveRecords(next);
    runForSeconds(1);
    assertHomesHold(next);
  }

  @Test
  void replacementBelowLevel5WaitsForTheNextVersion() {
    startClusterAtLevel(3, Versions.GENERATION_LEVEL);
    storeConflict();

    eraseAndRestart(getNode(0));
    runForSeconds(20);

    assertThat(getRing().isStable()).isFalse();
    assertNodeHolds(getNode(1), saved);
    saveRecords(createRecords(keys, SEQUENCE + 1, "next"));
    assertWithinSeconds(30, () -> getRing().isStable() && cluster.isVotingInLatestRing(getNode(0)));
  }

  @Test
  void replacementOfTheLastMemberBelowLevel5StoresAMarker() {
    startClusterAtLevel(3, Versions.GENERATION_LEVEL);
    cluster.getNodes().forEach(it -> it.setSupportedFeatureLevel(Versions.LEVEL_5));
    for (SimulatedNode node : List.of(getNode(1), getNode(2))) {
      node.kill();
      node.start();
      cluster.waitUntilStable();
    }
    storeConflict();

    eraseAndRestart(getNode(0));

    assertWithinSeconds(40, () -> getRing().isStable() && cluster.isVotingInLatestRing(getNode(0)));
    assertUndecided(getNode(0));
  }

  /** The joiner meets both values, and node 0, which could decide, stays a home. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void joinerTakesTheValueOfTheHomeThatItReplaces(int replacedIndex) {
    startCluster(3);
    List<FrameRule> rules = storeConflict();
    SimulatedNode joiner = cluster.addNode(getNode(replacedIndex).getRack());
    cluster.getNetwork().partition(List.of(joiner.getAddress()), List.of(getNode(0).getAddress()));

    joiner.start();
    assertWithinSeconds(60, () -> getRing().isStable() && getRing().getMembers().size() == 4);

    List<byte[]> movedKeys = keys.stream().filter(it -> listHomes(it).contains(joiner)).toList();
    assertThat(movedKeys).isNotEmpty();
    assertNodeHolds(
        joiner, createRecords(movedKeys, SEQUENCE, replacedIndex == 1 ? "saved" : "earlier"));
    cluster.getNetwork().heal();
    new FrameHolds(cluster).release(rules);
    runForSeconds(300);
    assertHomesHold(saved);
  }

  @Test
  void joinsInTwoRacksWaitForAThirdHomeThatIsDown() {
    startCluster(3);
    List<FrameRule> rules = storeConflict();
    getNode(0).kill();
    runForSeconds(15);

    List.of(1, 1, 2, 2).forEach(index -> cluster.addNode(getNode(index).getRack()).start());
    waitUntilJoint();
    runForSeconds(20);
    getNode(0).start();
    new FrameHolds(cluster).release(rules);
    cluster.waitUntilStable();
    runForSeconds(300);

    assertHomesHold(saved);
  }

  @Test
  void joinInTheRackOfAStoppedHomeWaitsForIt() {
    startCluster(3);
    List<FrameRule> rules = storeConflict();
    getNode(0).kill();
    runForSeconds(15);

    cluster.addNode(getNode(0).getRack()).start();
    waitUntilJoint();
    runForSeconds(20);
    getNode(0).start();
    new FrameHolds(cluster).release(rules);
    cluster.waitUntilStable();
    runForSeconds(300);

    assertHomesHold(saved);
  }

  /** Evicts and returns the home that has only {@code heldKeys}. Its successor marks every key. */
  private SimulatedNode evictHolder(List<byte[]> tiedKeys, List<byte[]> heldKeys) {
    List<SimulatedNode> homes = listHomes(tiedKeys.getFirst());
    var holds = new FrameHolds(cluster);
    List<FrameRule> rules =
        homes.stream().flatMap(it -> holds.drop(it, FrameType.GET_DIGESTS).stream()).toList();
    storeRecords(homes.get(2), createRecords(tiedKeys, SEQUENCE, "earlier"));
    storeRecords(homes.get(0), createRecords(heldKeys, SEQUENCE, "saved"));
    storeRecords(homes.get(1), createRecords(tiedKeys, SEQUENCE, "saved"));

    evictNode(homes.get(0));
    holds.release(rules);
    assertThat(tiedKeys).allMatch(key -> isMarker(listHomes(key).getFirst(), key));
    return homes.get(0);
  }

  private List<byte[]> listKeysOfOneReplicaSet() {
    return IntStream.range(0, 60)
        .mapToObj(index -> ("#tie-" + index).getBytes(UTF_8))
        .filter(it -> listHomes(it).equals(listHomes(keys.getFirst())))
        .toList();
  }

  @ParameterizedTest(name = "isSuccessorRestarted={0}")
  @ValueSource(booleans = {false, true})
  void evictedHomeReplacesItsSuccessorsMarkersWhenItReturns(boolean isSuccessorRestarted) {
    startCluster(6);
    List<byte[]> tiedKeys = listKeysOfOneReplicaSet();
    List<byte[]> heldKeys = List.of(tiedKeys.getFirst(), tiedKeys.getLast());
    assertThat(tiedKeys).hasSizeGreaterThan(heldKeys.size());
    SimulatedNode evicted = evictHolder(tiedKeys, heldKeys);
    if (isSuccessorRestarted) {
      SimulatedNode successor = listHomes(tiedKeys.getFirst()).getFirst();
      successor.powerOff();
      successor.start();
      assertWithinSeconds(60, () -> cluster.isVotingInLatestRing(successor));
    }

    evicted.start();
    runForSeconds(300);

    assertHomesHold(createRecords(heldKeys, SEQUENCE, "saved"));
  }

  /** Expected to fail: passes while this known issue exists. */
  @Test
  void markerStaysIfTheSuccessorLeavesBeforeTheEvictedHomeReturns() {
    startCluster(6);
    byte[] key = keys.getFirst();
    SimulatedNode evicted = evictHolder(List.of(key), List.of(key));
    SimulatedNode successor = listHomes(key).getFirst();
    cluster.addNode(successor.getRack()).start();
    assertWithinSeconds(120, () -> getRing().isStable() && getRing().getMembers().size() == 6);
    cluster.getOperator().remove(successor);
    assertWithinSeconds(120, () -> getRing().findMember(successor.getDiskId()) == null);

    evicted.start();
    runForSeconds(300);

    assertThat(listHomes(key)).anyMatch(home -> isMarker(home, key));
  }

  /** Rack 0 has most of the members, so that its loss needs a recovery. */
  @Test
  void recoveryThatLosesOneHomeSelectsNoValue() {
    startCluster(3);
    List<SimulatedNode> lostNodes =
        List.of(getNode(0), cluster.addNode("rack-0"), cluster.addNode("rack-0"));
    lostNodes.stream().skip(1).forEach(SimulatedNode::start);
    cluster.waitUntilStable();
    storeRecords(getNode(2), earlier);
    runForSeconds(2);
    storeRecords(getNode(1), saved);

    lostNodes.forEach(this::eraseAndRestart);
    cluster.getOperator().recover();
    cluster.waitUntilStable();

    keys.forEach(key -> assertThat(isMarker(listHomes(key).getFirst(), key)).isTrue());
    assertNodeHolds(getNode(1), saved);
    assertNodeHolds(getNode(2), earlier);
  }

  private boolean isMarker(SimulatedNode home, byte[] key) {
    return inspectRecord(home, key).isConflict(0);
  }
}
