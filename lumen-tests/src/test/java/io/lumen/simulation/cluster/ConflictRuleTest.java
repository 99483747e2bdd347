package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Which of two values of one sequence stays when a node returns, and during an upgrade. */
class ConflictRuleTest extends RawRecordFixture {
  private static final long SEQUENCE = 5;

  private List<byte[]> keys =
      IntStream.range(0, 100).mapToObj(index -> ("#" + index).getBytes(UTF_8)).toList();

  @Test
  void rejoinKeepsTheValueOfAllHomes() {
    SimulatedNode evicted = evictNodeWithRejectedValues(4);

    evicted.start();
    waitUntilJoint();
    cluster.waitUntilStable();
    evicted.kill();
    evicted.start();
    runForSeconds(60);

    assertHomesHold(createRecords(keys, SEQUENCE, "saved"));
  }

  @Test
  void readBeforeTheCopyReturnsTheValueOfTheOldHomes() {
    beginRejoinWithoutCopy();

    RecordList expected = createRecords(keys, SEQUENCE, "saved");
    assertThat(listValues(readRecords(keys))).isEqualTo(listValues(expected));
    assertThat(getRing().isStable()).isFalse();
    assertNodeHolds(getNode(2), expected);
  }

  @Test
  void recoveryKeepsTheValueOfTwoSurvivingHomes() {
    SimulatedNode evicted = evictNodeWithRejectedValues(9);
    List<SimulatedNode> homes = listHomes(keys.getFirst());
    keys = keys.stream().filter(key -> listHomes(key).equals(homes)).toList();
    SimulatedNode lostHome = homes.getLast();
    SimulatedNode lostCoReplica =
        getRing().findCoReplicas(lostHome.getDiskId()).stream()
            .map(cluster::getNode)
            .filter(node -> !homes.contains(node))
            .findFirst()
            .orElseThrow();
    List.of(lostHome, lostCoReplica).forEach(this::eraseAndRestart);
    // No ordinary join may precede the recovery.
    new FrameHolds(cluster).drop(evicted, FrameType.CHECK_COPY);
    evicted.start();
    runForSeconds(20);
    assertThat(getRing().isEvicted(evicted.getName())).isTrue();

    cluster.getOperator().recover();
    cluster.waitUntilStable();
    runForSeconds(60);

    assertHomesHold(createRecords(keys, SEQUENCE, "saved"));
  }

  private void beginRejoinWithoutCopy() {
    SimulatedNode evicted = evictNodeWithRejectedValues(4);
    new FrameHolds(cluster).drop(evicted, FrameType.FETCH_RECORDS);
    evicted.start();
    waitUntilJoint();
    runForSeconds(1);

    // Every quorum now includes the new home.
    getNode(1).kill();
  }

  /** The node has the only copy of a timed-out write, with the earliest receive time. */
  private SimulatedNode evictNodeWithRejectedValues(int nodeCount) {
    startCluster(1, nodeCount, new ClusterSettings(Duration.ofSeconds(30), false));
    SimulatedNode evicted = getNode(nodeCount - 1);
    keys = keys.stream().filter(key -> listHomes(key).contains(evicted)).toList();
    storeRecords(evicted, createRecords(keys, SEQUENCE, "rejected"));
    evicted.kill();
    assertWithinSeconds(90, () -> getRing().isEvicted(evicted.getName()));
    runForSeconds(1);
    saveRecords(createRecords(keys, SEQUENCE, "saved"));
    assertHomesHold(createRecords(keys, SEQUENCE, "saved"));
    assertThat(writeRecords(createRecords(keys, SEQUENCE, "rejected")))
        .containsOnly(Outcome.CONFLICT);
    return evicted;
  }
}
