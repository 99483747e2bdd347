package io.lumen.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.cluster.ClusterOptions;
import io.lumen.cluster.FreePorts;
import io.lumen.cluster.LocalCluster;
import io.lumen.cluster.LocalNode;
import io.lumen.protocol.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node is its cluster ID and its disk ID, never its name or its address. */
class IdentityIT extends ClusterTestBase {
  private static final String NAME = "node-1";

  /** Prepares another process named node-1, which has the cluster's nodes as its seeds. */
  private LocalCluster createNodeWithSameName(int port) {
    var share = new ClusterOptions.Share(1, 3, cluster.getClientOptions().seeds(), null);
    var options =
        new ClusterOptions(
            1,
            ClusterOptions.DEFAULT_HOST,
            port,
            false,
            ClusterOptions.DEFAULT_PROFILE,
            share,
            List.of());
    return closeAfterTest(LocalCluster.create(directory.resolve("same-name"), options));
  }

  private static Path getDataPath(LocalCluster owner) {
    return owner.getNode(NAME).getDataPath();
  }

  @Test
  void refusesASecondProcessOnOneDirectory() throws IOException {
    startCluster(3);
    writeKeys(1);
    LocalCluster second = createNodeWithSameName(FreePorts.reserve(3));
    Files.createSymbolicLink(getDataPath(second), getDataPath(cluster));

    assertThatThrownBy(second::startNodes)
        .hasMessageContainingAll(
            "Another process uses the data directory", getDataPath(cluster).toString());

    cluster.killNodes("node-0");
    assertKeysHave(1);
  }

  @Test
  void keepsItsDiskIdAtANewAddress() throws IOException {
    startCluster(3);
    long diskId = getDiskId(NAME);
    cluster.killNodes(NAME);
    writeKeys(1);
    LocalCluster moved = createNodeWithSameName(FreePorts.reserve(3));
    Files.move(getDataPath(cluster), getDataPath(moved));

    moved.startNodes();
    moved.waitUntilVoting();

    assertThat(getDiskId(NAME)).isEqualTo(diskId);
    assertEveryHomeHas(1);
    cluster.killNodes("node-0");
    writeKeys(2);
    assertKeysHave(2);
  }

  @Test
  void refusesASecondProcessWithALiveNodesName() {
    startCluster(3);
    BackgroundLoad load = startLoad();
    LocalCluster second = createNodeWithSameName(FreePorts.reserve(3));

    second.startNodes();

    waitUntil(() -> !second.getNode(NAME).isRunning());
    waitForLog(second.getNode(NAME), "The name node-1 belongs to a live node");
    assertThat(getRing().getEpoch()).isEqualTo(1);
    assertThat(load.stopAndVerify()).as("failed requests").isZero();
  }

  @Test
  void ignoresAnotherClustersNodeAtAMembersAddress() throws IOException {
    startCluster(3);
    writeKeys(1);
    LocalCluster other =
        LocalCluster.start(directory.resolve("other"), ClusterOptions.onFreePorts(3));
    other.close();
    cluster.killNodes(NAME);
    LocalCluster foreign = createNodeWithSameName(cluster.getNode(NAME).peerPort());
    Files.move(getDataPath(other), getDataPath(foreign));

    foreign.startNodes();

    waitForLog(foreign.getNode(NAME), "belongs to another cluster");
    assertKeysHave(1);
    assertThat(getRing().getEpoch()).isEqualTo(1);
    cluster.killNodes("node-0");
    assertThat(client.putAll(createReadings(2))).noneMatch(Outcome::isAcknowledged);
  }

  @Test
  void removedNodeStopsWhenItWakesUp() {
    startCluster(4);
    writeKeys(1);
    LocalNode removed = cluster.getNode("node-3");
    cluster.pauseNodes(removed.name());
    runCommand("remove", removed.name()).assertSuccess();
    writeKeys(2);

    cluster.resumeNodes(removed.name());

    assertKeysHave(2);
    waitUntil(() -> !removed.isRunning());
    waitForLog(removed, "node-3 was removed from the cluster");
    waitForMembers("node-0", "node-1", "node-2");
  }
}
