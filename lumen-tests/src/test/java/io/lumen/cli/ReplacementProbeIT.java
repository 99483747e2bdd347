package io.lumen.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lumen.cluster.ClusterOptions;
import io.lumen.cluster.FreePorts;
import io.lumen.cluster.LocalCluster;
import io.lumen.credentials.CredentialsWriter;
import io.lumen.network.Address;
import io.lumen.node.NodeConfig;
import io.lumen.node.Profile;
import io.lumen.protocol.Role;
import io.lumen.security.CredentialFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplacementProbeIT {
  @TempDir Path directory;

  @Test
  void recognizesOnlyAMembersNameWithoutAClientToken() throws Exception {
    var credentials = new CredentialOptions();
    credentials.directory = directory.resolve("credentials");
    new CredentialsWriter(credentials.directory, List.of(), Duration.ofDays(1)).createCluster();
    var options = ClusterOptions.onFreePorts(3).withCredentials(credentials.directory, false);
    try (var cluster = LocalCluster.start(directory.resolve("cluster"), options)) {
      for (Role role : CredentialFiles.CLIENT_ROLES) {
        Files.delete(new CredentialFiles(credentials.directory).getSecretFile(role));
      }
      var closedSeed = new Address("127.0.0.1", FreePorts.reserve(1));
      List<Address> seeds = List.of(closedSeed, cluster.getNode("node-0").getAddress());

      // A seed that answers late counts as silent.
      await().atMost(Duration.ofMinutes(2)).until(() -> runProbe("node-1", seeds, credentials));
      assertThat(runProbe("node-3", seeds, credentials)).isFalse();
      assertThat(runProbe("node-1", List.of(closedSeed), credentials)).isFalse();
    }
  }

  private static boolean runProbe(String name, List<Address> seeds, CredentialOptions credentials) {
    var config =
        new NodeConfig(
            name,
            "rack",
            new Address("127.0.0.2", 7400),
            seeds,
            Profile.DEFAULT,
            false,
            false,
            NodeConfig.DEFAULT_EVICTION_DELAY,
            0);
    return ReplacementProbe.isReplacement(config, credentials);
  }
}
