package io.lumen.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.client.LumenException;
import io.lumen.client.Reading;
import io.lumen.protocol.Outcome;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The promises about reads and writes, on three real processes. */
class QuorumIT extends ClusterTestBase {
  @BeforeEach
  void startThreeNodes() {
    startCluster(3);
  }

  @Test
  void servesWithOneHomeKilled() {
    BackgroundLoad load = startLoad();

    cluster.killNodes("node-1");

    load.waitForWrites();
    assertThat(load.stopAndVerify()).as("failed requests").isZero();
  }

  @Test
  void refusedWriteNeverAppears() {
    writeKeys(1);
    cluster.killNodes("node-1", "node-2");
    // Until the survivor notices the closed connections, a write may be sent, and so time out.
    waitUntil(() -> client.put("probe", 1, new byte[0]) == Outcome.UNAVAILABLE);

    assertThat(client.putAll(createReadings(2))).containsOnly(Outcome.UNAVAILABLE);
    assertThatThrownBy(() -> client.get("key-1"))
        .isInstanceOf(LumenException.class)
        .hasMessageStartingWith("UNAVAILABLE");

    startAndWait();
    assertEveryHomeHas(1);
    assertKeysHave(1);
  }

  @Test
  void acknowledgedWritesSurviveKillingEveryNode() {
    BackgroundLoad load = startLoad();
    writeKeys(1);

    cluster.killNodes();
    startAndWait();

    assertKeysHave(1);
    load.stopAndVerify();
  }

  @Test
  void acknowledgedWritesSurviveKillingEveryNodeAndLosingOne() {
    cluster.killNodes("node-2");
    writeKeys(1);

    cluster.killNodes();
    startAndWait("node-1", "node-2");

    assertKeysHave(1);
  }

  @Test
  void versionOnOneReplicaIsNeverUnread() {
    Reading reading = writeToFirstHomeOnly();

    // The read's quorum is node-0 and node-1, and the next one's is node-1 and node-2.
    cluster.killNodes("node-2");
    assertThat(client.get(reading.key())).contains(reading);
    cluster.killNodes("node-0");
    startAndWait("node-2");

    waitUntil(() -> client.put("probe", 1, new byte[0]) == Outcome.SAVED);
    assertThat(client.get(reading.key())).contains(reading);
  }

  /** The other homes die with the write unread in their sockets, and restart without node-0. */
  private Reading writeToFirstHomeOnly() {
    writeKeys(1);
    cluster.pauseNodes("node-1", "node-2");
    List<Reading> readings = createReadings(2);
    assertThat(client.putAll(readings)).noneMatch(Outcome::isAcknowledged);
    cluster.killNodes();
    startAndWait("node-1", "node-2");
    startAndWait("node-0");
    // Background repair may have spread the version already; it must then stay all the same.
    return readings.stream()
        .filter(reading -> inspectHomes(reading.key()).getFirst() == 2)
        .findFirst()
        .orElseThrow();
  }

  @Test
  void reportsStaleDuplicateAndConflictingWrites() {
    byte[] key = toBytes("meter");
    assertThat(client.put(key, 5, toBytes("five"))).isEqualTo(Outcome.SAVED);
    waitUntil(() -> inspectHomes(key).equals(List.of(5L, 5L, 5L)));

    assertThat(client.put(key, 5, toBytes("five"))).isEqualTo(Outcome.SAVED);
    assertThat(client.put(key, 4, toBytes("four"))).isEqualTo(Outcome.SUPERSEDED);
    assertThat(client.put(key, 5, toBytes("other"))).isEqualTo(Outcome.CONFLICT);
    assertThat(client.get(key)).contains(new Reading(key, 5, toBytes("five")));
    assertThat(client.put(key, 6, toBytes("six"))).isEqualTo(Outcome.SAVED);
    assertThat(client.put(key, 5, toBytes("other"))).isEqualTo(Outcome.SUPERSEDED);
  }

  @Test
  void writesBeyondEveryWindowAreRefusedUnsent() {
    writeKeys(1);
    cluster.pauseNodes();
    // 30 MB exceed any credit, but not the client's own limit.
    for (int request = 0; request < 2; request++) {
      List<Reading> backlog =
          IntStream.range(0, 1000)
              .mapToObj(index -> new Reading("backlog-" + index, 1, new byte[15_000]))
              .toList();
      var _ = client.putAllAsync(backlog);
    }

    assertThat(client.putAll(createReadings(2))).containsOnly(Outcome.UNAVAILABLE);

    cluster.resumeNodes();
    assertKeysHave(1);
    writeKeys(3);
  }

  @Test
  void rollingRestartCausesNoClientError() {
    BackgroundLoad load = startLoad();

    cluster.getNodes().forEach(node -> cluster.restartNode(node.name()));

    load.waitForWrites();
    assertThat(load.stopAndVerify()).as("failed requests").isZero();
  }
}
