package io.lumen.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class MaintenanceIT extends ClusterTestBase {
  @Test
  void deadNodeIsEvictedOnlyAfterItsMaintenance() throws Exception {
    startCluster(4, "--eviction-delay=1s");
    writeKeys(1);
    runCommand("maintenance", "node-3").assertFailure("--for", "--end");
    runCommand("maintenance", "node-3", "--for=1h", "--end").assertFailure("mutually exclusive");
    runCommand("maintenance", "node-3", "--for=0").assertFailure("at least 1s");
    runCommand("maintenance", "node-3", "--for=800h").assertFailure("720 hours");
    runCommand("maintenance", "node-9", "--for=1h").assertFailure("no node named 'node-9'");

    runCommand("maintenance", "node-3", "--for=720h").assertSuccess();
    cluster.killNodes("node-3");
    waitUntil(() -> getNodeStatus().path("state").asText().equals("DOWN"));
    JsonNode result =
        runCommand("maintenance", "node-3", "--for=2h", "--json").assertSuccess().parseJson();
    Thread.sleep(Duration.ofSeconds(3));

    String end = result.path("maintenance_until").asText();
    assertThat(getNodeStatus().path("maintenance_until").asText()).isEqualTo(end);
    assertThat(runCommand("status").output()).contains(end);
    assertThat(getRing().getMembers()).hasSize(4);
    runCommand("maintenance", "node-3", "--end").assertSuccess();
    waitForMembers("node-0", "node-1", "node-2");
    assertEveryHomeHas(1);

    cluster.killNodes("node-1");
    runCommand("remove", "node-3", "--timeout=5s").assertFailure("no progress");
    assertRemovalReportsMissingHome("node-3", "node-1");
  }

  private JsonNode getNodeStatus() throws Exception {
    return runCommand("status", "--json").parseJson().path("nodes").get(3);
  }
}
