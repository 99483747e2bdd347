package io.lumen.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lumen.bench.LoadRun;
import io.lumen.client.LumenException;
import io.lumen.cluster.LocalNode;
import io.lumen.history.DataDirectories;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Joins, removals, evictions and lost disks, on real processes. */
class RingChangeIT extends ClusterTestBase {
  enum DiskLoss {
    ERASED,
    OLD_COPY,
    ROLLED_BACK,
    /** Killed right after its commit, which then has no witness if it coordinated every batch. */
    ROLLED_BACK_AT_ONCE
  }

  @ParameterizedTest
  @EnumSource
  void lostDiskCopiesBeforeItVotes(DiskLoss loss) throws IOException {
    startCluster(3);
    long oldDiskId = getDiskId("node-1");
    writeKeys(1);
    Path data = cluster.getNode("node-1").getDataPath();
    Path copy = directory.resolve("copy");
    cluster.killNodes("node-1");
    DataDirectories.copyFiles(data, copy);
    startAndWait("node-1");
    // Sequence 2 is on node-0 and node-1 only; node-1 then loses it.
    cluster.killNodes("node-2");
    writeKeys(2);
    if (loss == DiskLoss.ROLLED_BACK) {
      assertKeysHave(2);
      // A client is no witness. This read makes node-0 coordinate, and so see node-1's commit
      // number.
      LocalNode witness = cluster.getNode("node-0");
      URI uri =
          URI.create("http://%s:%d/v1/meters/key-0".formatted(witness.host(), witness.httpPort()));
      assertThat(uri.toURL().openStream()).hasContent("0@2");
    }
    cluster.killNodes("node-1");
    switch (loss) {
      case ERASED -> cluster.eraseNode("node-1");
      case OLD_COPY -> {
        cluster.eraseNode("node-1");
        DataDirectories.copyFiles(copy, data);
      }
      case ROLLED_BACK, ROLLED_BACK_AT_ONCE -> DataDirectories.rollBackFiles(copy, data);
    }

    startAndWait();

    waitForMembers("node-0", "node-1", "node-2");
    if (loss != DiskLoss.ROLLED_BACK_AT_ONCE) {
      assertThat(getDiskId("node-1")).isNotEqualTo(oldDiskId);
    }
    assertEveryHomeHas(2);
    cluster.killNodes("node-0");
    assertKeysHave(2);
  }

  @Test
  void twoLostDisksStayUnavailableUntilRecovered() {
    startCluster(3);
    writeKeys(1);
    runCommand("verify").assertSuccess();
    cluster.eraseNode("node-1");
    cluster.eraseNode("node-2");
    cluster.startNodes();
    waitForLog(cluster.getNode("node-0"), "recover --accept-data-loss");
    assertThatThrownBy(() -> client.get("key-1")).isInstanceOf(LumenException.class);
    runCommand("recover").assertFailure("--accept-data-loss");

    assertThat(runCommand("recover", "--accept-data-loss").assertSuccess().output())
        .contains("Gave up the lost disks of node-1, node-2.");

    cluster.waitUntilVoting();
    assertEveryHomeHas(1);
    writeKeys(2);
    assertKeysHave(2);
  }

  @Test
  void joinsAndRemovesConcurrentlyUnderLoad() {
    startCluster(6);
    writeKeysToEveryHome(1);
    BackgroundLoad load = startLoad();

    Stream.of(
            LoadRun.runInThread("join", cluster::addNode),
            LoadRun.runInThread("join", cluster::addNode),
            LoadRun.runInThread("remove", () -> runCommand("remove", "node-3").assertSuccess()),
            LoadRun.runInThread("remove", () -> runCommand("remove", "node-5").assertSuccess()))
        .forEachOrdered(CompletableFuture::join);

    waitForMembers("node-0", "node-1", "node-2", "node-4", "node-6", "node-7");
    load.waitForWrites();
    assertThat(load.stopAndVerify()).as("failed requests").isZero();
    assertEveryHomeHas(1);
  }

  @Test
  void evictsADeadNodeAndLetsItRejoin() {
    startCluster(4, "--eviction-delay=5s");
    writeKeysToEveryHome(1);
    BackgroundLoad load = startLoad();

    cluster.killNodes("node-3");
    waitForMembers("node-0", "node-1", "node-2");
    assertEveryHomeHas(1);
    writeKeysToEveryHome(2);
    startAndWait("node-3");

    waitForMembers("node-0", "node-1", "node-2", "node-3");
    assertEveryHomeHas(2);
    assertThat(load.stopAndVerify()).as("failed requests").isZero();
  }

  /** SAVED promises two copies, and a ring change does not repair a home that missed the third. */
  private void writeKeysToEveryHome(long sequence) {
    writeKeys(sequence);
    await().atMost(TIMEOUT).untilAsserted(() -> assertEveryHomeHas(sequence));
  }
}
