package io.lumen.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lumen.cluster.ClusterOptions;
import io.lumen.cluster.FreePorts;
import io.lumen.cluster.LocalCluster;
import io.lumen.cluster.LocalNode;
import io.lumen.credentials.CredentialsWriter;
import io.lumen.protocol.Role;
import io.lumen.security.CredentialFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class WarmUpIT extends ClusterTestBase {
  @Test
  void onlyANewNodeWarmsUpAndKeepsNothingOfIt() throws Exception {
    Path credentials = directory.resolve("credentials");
    new CredentialsWriter(credentials, List.of(), Duration.ofDays(1)).createCluster();
    ClusterOptions options =
        ClusterOptions.onFreePorts(3)
            .withNodeArguments("--warm-up=6s")
            .withCredentials(credentials, false);
    // What a kill during the warm-up leaves behind.
    Path remnant = directory.resolve("cluster/node-0/warm-up.tmp/scratch-0");
    Files.writeString(Files.createDirectories(remnant).resolve("identity"), "truncated");

    useCluster(closeAfterTest(LocalCluster.start(directory.resolve("cluster"), options)));
    assertThat(client.get("lumen-bench:00000000")).isEmpty();
    writeKeys(1);
    cluster.killNodes("node-0");
    Files.createDirectories(remnant);
    startAndWait("node-0");

    assertKeysHave(1);
    LocalNode node = cluster.getNode("node-0");
    assertThat(node.getDataPath().resolve("warm-up.tmp")).doesNotExist();
    assertThat(Files.readString(node.getLogPath()))
        .containsOnlyOnce("Warming up")
        .contains("recordCount=0")
        .doesNotContain("scratch-", "without a warm-up");
  }

  @Test
  void warmsUpWithoutAnySharedToken() throws Exception {
    Path credentials = directory.resolve("credentials");
    new CredentialsWriter(credentials, List.of(), Duration.ofDays(1)).createCluster();
    for (Role role : CredentialFiles.CLIENT_ROLES) {
      Files.delete(new CredentialFiles(credentials).getSecretFile(role));
    }
    Path log = directory.resolve("node.log");
    Process process =
        createLumenProcess(
                "node",
                "--name=node-0",
                "--rack=a",
                "--data-directory=" + directory.resolve("data"),
                "--port=" + FreePorts.reserve(3),
                "--credentials=" + credentials,
                "--warm-up=5s")
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    closeAfterTest(() -> process.destroyForcibly().waitFor());

    await().atMost(TIMEOUT).until(() -> Files.readString(log).contains("is listening"));

    assertThat(Files.readString(log)).contains("Warming up").doesNotContain("without a warm-up");
    assertThat(new CredentialFiles(credentials).getNodeKey()).exists();
  }

  @Test
  void erasedDiskIsReplacedWithTheDefaultWarmUpSetting() throws Exception {
    startCluster(3);
    long oldDiskId = getDiskId("node-1");
    writeKeys(1);
    cluster.killNodes("node-1");
    cluster.eraseNode("node-1");
    LocalNode node = cluster.getNode("node-1");
    LocalNode seed = cluster.getNode("node-0");
    ProcessBuilder builder =
        createLumenProcess(
            "node",
            "--name=node-1",
            "--rack=" + node.rack(),
            "--data-directory=" + node.dataDirectory(),
            "--port=" + node.peerPort(),
            "--seeds=" + seed.host() + ":" + seed.peerPort());
    // The build turns the warm-up off for every other test.
    builder.environment().remove("LUMEN_WARM_UP");
    Process process =
        builder.redirectErrorStream(true).redirectOutput(node.getLogPath().toFile()).start();
    closeAfterTest(() -> process.destroyForcibly().waitFor());

    // It warms up only if its seed answers late.
    waitUntil(
        () ->
            Files.readString(node.getLogPath()).matches("(?s).*(Skipping the warm-|Warming )up.*"));
    writeKeys(2);
    waitForLog(node, "phase=SERVING");

    waitForMembers("node-0", "node-1", "node-2");
    assertThat(getDiskId("node-1")).isNotEqualTo(oldDiskId);
    assertEveryHomeHas(2);
    cluster.killNodes("node-0");
    assertKeysHave(2);
    assertThat(client.scan()).hasSize(KEY_COUNT);
  }
}
