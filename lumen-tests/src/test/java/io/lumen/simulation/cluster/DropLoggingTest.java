package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.Versions;
import io.lumen.storage.RecordStore;
import org.junit.jupiter.api.Test;

/** Release 0.2.0 ignores a logged drop, so a log that it can open must not contain one. */
class DropLoggingTest extends RingChangeFixture {
  private static final String METADATA_KEY = "dropped-partitions";

  @Test
  void dropIsLoggedOnlyOnceTheFeatureLevelExcludesARollback() {
    cluster = SimulatedCluster.startAtFeatureLevel(1, 3, Versions.LIFE_CYCLE_LEVEL);
    client = cluster.addClient();
    addMeters(20);
    upgradeNode(getNode(0));
    RecordStore store = getNode(0).getNode().getStore();

    SimulatedNode joiner = cluster.addNode(getNode(0).getRack());
    joiner.setSupportedFeatureLevel(Versions.LOGGED_DROP_LEVEL);
    joiner.start();
    assertWithinSeconds(30, () -> store.getRecordCount() < meters.size());
    runForSeconds(2);
    assertThat(store.getMetadata(METADATA_KEY)).isNull();

    upgradeNode(getNode(1));
    upgradeNode(getNode(2));
    assertWithinSeconds(60, () -> getRing().getFeatureLevel() == Versions.LOGGED_DROP_LEVEL);
    runForSeconds(2);
    assertThat(store.getMetadata(METADATA_KEY)).isNotNull();
    assertAllMetersReadable();
  }

  private void upgradeNode(SimulatedNode node) {
    node.kill();
    node.setSupportedFeatureLevel(Versions.LOGGED_DROP_LEVEL);
    node.start();
    cluster.waitUntilStable();
  }
}
