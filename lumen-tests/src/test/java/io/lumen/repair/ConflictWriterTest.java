package io.lumen.repair;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.peer.NodeContext;
import io.lumen.protocol.ConflictMarkers;
import io.lumen.protocol.RecordBatch;
import io.lumen.simulation.cluster.ClusterSettings;
import io.lumen.simulation.cluster.SimulatedCluster;
import io.lumen.storage.WriteResult;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ConflictWriterTest {
  @Test
  void marksOnlyTheVersionThatHadTheConflict() {
    var cluster = new SimulatedCluster(1, 3, ClusterSettings.DEFAULT);
    cluster.getSimulation().runFor(SECONDS.toNanos(1));
    NodeContext context = cluster.getNodes().getFirst().getContext();

    List<Boolean> markerFlags =
        cluster.join(
            CompletableFuture.supplyAsync(
                () -> markConflicts(context), context.scheduler::execute));

    assertThat(markerFlags).containsExactly(true, false);
  }

  /** Both keys had a conflict of sequence 1, and the second key has sequence 2 by now. */
  private static List<Boolean> markConflicts(NodeContext context) {
    RecordList stored = createRecords(2, (byte) 0);
    var batch = new RecordBatch();
    batch.wrapPrefix(stored.getBuffer(), 0, stored.getByteCount(), 0);
    context.store.write(batch, true, new WriteResult[stored.size()]);

    assertThat(new ConflictWriter(context).storeMarkers(createRecords(1, (byte) 1))).isTrue();

    List<Boolean> markerFlags = new ArrayList<>();
    context.store.lookUp(
        batch, (_, buffer, offset, _) -> markerFlags.add(ConflictMarkers.isMarker(buffer, offset)));
    return markerFlags;
  }

  private static RecordList createRecords(long secondSequence, byte value) {
    return new RecordList()
        .add(new byte[] {'#', 1}, 1, new byte[] {value})
        .add(new byte[] {'#', 2}, secondSequence, new byte[] {value});
  }
}
