package io.lumen.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.cli.CommandResult;
import io.lumen.cluster.ClusterOptions;
import io.lumen.cluster.LocalCluster;
import io.lumen.cluster.LocalNode;
import io.lumen.ring.Member;
import java.util.List;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Protocol;

/** What the command line, RESP and HTTP report while real nodes stop. */
class StatusCommandsIT extends ClusterTestBase {
  @Test
  void checkStopGatesARollingRestartAndStatusReportsLostQuorums() throws Exception {
    startCluster(6);
    writeKeys(1);
    waitUntil(
        () ->
            runCommand("status", "--check")
                .assertSuccess()
                .output()
                .contains("Totals: 1000 records"));
    assertThat(fetchClusterInfo("node-0")).contains("cluster_state:ok", "cluster_slots_ok:16384");
    assertThat(runCommand("check-stop", "node-9").errors()).contains("no node named 'node-9'");
    List<String> homes = getRing().getReplicaSet(0).homes().stream().map(Member::name).toList();
    assertThat(runCommand("check-stop", homes.get(0), homes.get(1)).exitCode()).isOne();
    BackgroundLoad load = startLoad();

    cluster.killNodes(homes.get(0));
    assertThat(runCommand("status", "--check").exitCode()).isOne();
    for (LocalNode node : cluster.getNodes()) {
      if (!homes.contains(node.name())) {
        waitUntil(() -> runCommand("check-stop", node.name()).exitCode() == 0);
        cluster.stopNodes(node.name());
        cluster.startNodes(node.name());
      }
    }
    CommandResult refusal = runCommand("check-stop", homes.get(1));
    assertThat(refusal.exitCode()).isOne();
    assertThat(refusal.output()).contains("8192 partitions", homes.get(0) + " is DOWN");
    assertThat(load.stopAndVerify()).as("failed requests").isZero();

    cluster.killNodes(homes.get(1));
    assertThat(runCommand("status").assertSuccess().output())
        .contains("8192 unavailable (50.00% of the keys)");
    waitForLog(cluster.getNode(homes.get(2)), "8192 partitions of this node have no quorum");
    assertThat(fetchClusterInfo(homes.get(2)))
        .contains("cluster_state:partial", "cluster_slots_fail:8192");

    startAndWait();
    runCommand("status", "--check").assertSuccess();
  }

  @Test
  void commandsSkipASeedWithoutARing() {
    startCluster(3);
    LocalCluster uninitialized =
        closeAfterTest(
            LocalCluster.create(directory.resolve("uninitialized"), ClusterOptions.onFreePorts(3)));
    uninitialized.startNodes("node-0");
    String firstSeed = "--seed=" + uninitialized.getNode("node-0").getAddress();
    waitUntil(() -> CommandResult.runLumen("verify", firstSeed).errors().contains("no ring"));

    runCommand("verify", firstSeed).assertSuccess();
    runCommand("abort-change", firstSeed).assertSuccess();
    runCommand("maintenance", "node-1", "--for=1h", firstSeed).assertSuccess();
    waitUntil(() -> runCommand("check-stop", "node-1", firstSeed).exitCode() == 0);
  }

  @Test
  void ringCommandsSkipASeedThatReachesNoMajority() {
    startCluster(4);
    // To the commands, the only running node of another cluster is like a member that is cut off.
    LocalCluster minority =
        closeAfterTest(
            LocalCluster.start(directory.resolve("minority"), ClusterOptions.onFreePorts(3)));
    minority.killNodes("node-1", "node-2");
    String firstSeed = "--seed=" + minority.getNode("node-0").getAddress();
    waitUntil(() -> CommandResult.runLumen("status", firstSeed).output().contains("DOWN"));

    runCommand("abort-change", "--timeout=30s", firstSeed).assertSuccess();
    runCommand("maintenance", "node-1", "--for=1h", firstSeed).assertSuccess();
    runCommand("remove", "node-3", firstSeed).assertSuccess();
  }

  @Test
  void firstNodeAfterACrashOfAllNodesRefusesASlotMap() {
    startCluster(3);
    cluster.killNodes();
    cluster.startNodes("node-0");
    LocalNode node = cluster.getNode("node-0");
    waitUntil(() -> fetchClusterInfo(node.name()).contains("cluster_known_nodes:3"));

    try (var jedis = new Jedis(node.host(), node.respPort())) {
      assertThatThrownBy(() -> jedis.sendCommand(Protocol.Command.CLUSTER, "SLOTS"))
          .hasMessageContainingAll("UNAVAILABLE", "CLUSTERDOWN");
    }
  }

  @Test
  void initNamesUdpWhileNodesAreMissing() {
    cluster =
        closeAfterTest(
            LocalCluster.create(directory.resolve("cluster"), ClusterOptions.onFreePorts(3)));
    cluster.startNodes("node-0");

    runCommand("init", "--nodes", 3, "--timeout", "1s").assertFailure("but 1 have met", "UDP");
  }

  private String fetchClusterInfo(String name) {
    LocalNode node = cluster.getNode(name);
    try (var jedis = new Jedis(node.host(), node.respPort())) {
      return jedis.clusterInfo();
    }
  }
}
