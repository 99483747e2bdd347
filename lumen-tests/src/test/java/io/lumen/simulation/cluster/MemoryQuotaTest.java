package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.peer.Committer;
import io.lumen.protocol.ByteSink;
import io.lumen.storage.MemoryQuotas;
import io.lumen.storage.RecordStore;
import io.lumen.storage.StorageConfig;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One home has no spare memory, and a table that holds a third of the records. */
class MemoryQuotaTest extends RawRecordFixture {
  private static final int LIMIT_BYTES = 256 << 10;
  private static final int WAITING_BYTES = 4 << 20;

  private SimulatedNode smallNode;

  @BeforeEach
  void fillSmallNode() {
    startCluster(3);
    smallNode = getNode(0);
    smallNode.setStorageConfig(
        StorageConfig.TINY.withQuotas(
            new MemoryQuotas(
                0,
                MemoryQuotas.MAX.spaceHeapBytes(),
                MemoryQuotas.MAX.ringChangeHeapBytes(),
                WAITING_BYTES)));
    smallNode.restartWithMemoryLimit(LIMIT_BYTES);
    cluster.waitUntilStable();
    for (int index = 0; index < 100; index++) {
      meters.add(cluster.getMeters().add("meter-" + index));
      cluster.join(
          cluster.getRequests().write(client, List.of(meters.getLast().createNextVersion(8000))));
    }
  }

  @Test
  void catchUpOmitsTheRecordsThatBothOtherHomesHold() {
    smallNode.kill();
    smallNode.start();

    assertWithinSeconds(30, smallNode::isVoting);
    assertWithinRecoveryLimit();
    assertThat(cluster.join(cluster.getRequests().read(smallNode.getGateway(), meters)))
        .doesNotContain(CheckedRequests.FAILED);
  }

  @Test
  void writeBacksStopAtTheLimit() {
    getNode(2).kill();
    runForSeconds(5);

    // Reads of the keys that it lacks may fail, and the cluster checks that none is stale.
    meters.forEach(meter -> cluster.join(cluster.getRequests().read(client, List.of(meter))));

    assertWithinRecoveryLimit();
    assertThat(getStore().pollRefusedRecovery()).isTrue();
    assertThat(cluster.join(cluster.getRequests().read(client, meters.subList(0, 10))))
        .doesNotContain(CheckedRequests.FAILED);
  }

  /** A listing with a pattern leaves a few bytes in a buffer that was sized for all changes. */
  @Test
  void repliesThatWaitForAStalledDiskRetainAtMostTheirQuota() {
    smallNode.getDisk().setHung(true);
    getStore().putMetadata("unflushed", new byte[1]);
    Committer committer = smallNode.getContext().committer;
    List<ByteSink> replies = new ArrayList<>();

    while (!committer.isSaturated()) {
      replies.add(new ByteSink(1 << 16, true).putBytes(new byte[5000]));
      committer.runWhenFlushed(replies.getLast(), () -> {});
    }

    assertThat(replies).hasSizeGreaterThan(WAITING_BYTES / 10_000);
    assertThat(replies.stream().mapToLong(it -> it.getBuffer().capacity()).sum())
        .isLessThanOrEqualTo(WAITING_BYTES);
  }

  private void assertWithinRecoveryLimit() {
    assertThat(getStore().getMemoryBytes()).isLessThanOrEqualTo(LIMIT_BYTES / 64 * 65);
  }

  private RecordStore getStore() {
    return smallNode.getNode().getStore();
  }
}
