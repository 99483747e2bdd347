package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.Versions;
import io.lumen.storage.RecordStore;
import io.lumen.storage.StorageConfig;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Release 0.2.0 ignores a logged drop, so a log that it can open must not contain one. */
class DropLoggingTest extends RawRecordFixture {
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

  /** The recovery loses the resets that the survivor had dropped. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void restartAfterARecoveryDoesNotUndoAnUnloggedDrop(long seed) {
    List<byte[]> keys =
        IntStream.range(0, 20)
            .mapToObj(index -> (Meters.UNTRACKED_KEY_PREFIX + index).getBytes(UTF_8))
            .toList();
    cluster = SimulatedCluster.startAtFeatureLevel(seed, 3, Versions.LIFE_CYCLE_LEVEL);
    client = cluster.addClient();
    SimulatedNode survivor = getNode(0);
    survivor.kill();
    // With larger segments, the few writes do not cause cleaning.
    survivor.setStorageConfig(
        new StorageConfig(64 << 20, 4096, false, 64 << 10, 2 << 20, 2 << 20, false));
    survivor.start();
    cluster.waitUntilStable();
    keys.forEach(key -> cluster.getNodes().forEach(home -> replicateResetMarker(home, key)));
    cluster.addNode(survivor.getRack()).start();
    assertWithinSeconds(30, () -> survivor.getNode().getStore().getRecordCount() < keys.size());
    cluster.getNodes().subList(1, 4).forEach(this::eraseAndRestart);
    getNode(3).retire();
    runForSeconds(20);
    cluster.getOperator().recover();
    assertWithinSeconds(60, cluster.getOperator()::isIdle);
    runForSeconds(3);
    client = getNode(1).getGateway();
    RecordList expected = createRecords(keys, 500, "later");
    saveRecords(expected);

    survivor.kill();
    survivor.start();
    runForSeconds(60);

    assertHomesHold(expected);
    assertThat(listValues(readRecords(keys))).isEqualTo(listValues(expected));
  }

  private void upgradeNode(SimulatedNode node) {
    node.kill();
    node.setSupportedFeatureLevel(Versions.LOGGED_DROP_LEVEL);
    node.start();
    cluster.waitUntilStable();
  }
}
