package io.lumen.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lumen.client.ClusterChangedException;
import io.lumen.cluster.ClusterOptions;
import io.lumen.cluster.LocalCluster;
import org.junit.jupiter.api.Test;

class RecreatedClusterIT extends ClusterTestBase {
  @Test
  void clientReportsNewClusterIdAndWritesNothingThere() {
    ClusterOptions options = ClusterOptions.onFreePorts(3);
    useCluster(closeAfterTest(LocalCluster.start(directory.resolve("first"), options)));
    writeKeys(1);
    cluster.killNodes("node-0", "node-1", "node-2");
    LocalCluster recreated =
        closeAfterTest(LocalCluster.start(directory.resolve("second"), options));

    waitUntil(() -> catchThrowable(() -> client.put("key-0", 2, toBytes("2"))) != null);

    assertThatThrownBy(() -> client.put("key-0", 2, toBytes("2")))
        .isInstanceOf(ClusterChangedException.class)
        .hasMessageContaining("expectedClusterId=");
    assertThatThrownBy(() -> client.get("key-0")).isInstanceOf(ClusterChangedException.class);
    useCluster(recreated);
    assertThat(client.get("key-0")).isEmpty();
  }
}
