package io.lumen.simulation.cluster;

import io.lumen.peer.NodeContext;
import io.lumen.peer.Watermarks;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Positions;
import io.lumen.protocol.Records;
import io.lumen.ring.PartitionRange;
import io.lumen.storage.ChangePage;
import io.lumen.storage.RecordStore;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Checks what a catch-up relies on for P9: a pull from a watermark would list every version of its
 * source that the node lacks.
 */
final class WatermarkChecker {
  private WatermarkChecker() {}

  /** {@code contents} has the present table of each running node. */
  static void checkWatermarks(Map<SimulatedNode, StoreContent> contents, List<Meter> meters) {
    contents.forEach(
        (source, sourceContent) -> {
          for (Meter meter : meters) {
            KeyVersion version = sourceContent.getVersion(meter);
            if (sourceContent.versions().containsKey(meter)) {
              contents.forEach(
                  (node, content) -> {
                    if (version.isAbove(content.getVersion(meter))) {
                      checkListed(node, source, meter);
                    }
                  });
            }
          }
        });
  }

  private static void checkListed(SimulatedNode node, SimulatedNode source, Meter meter) {
    NodeContext context = node.getContext();
    var ranges = List.of(new PartitionRange(meter.partition, meter.partition));
    for (Watermarks watermarks : List.of(context.watermarks, context.keyedWatermarks)) {
      long commit = watermarks.findWatermark(source.getDiskId(), ranges).sourceCommit();
      Invariant.P9.check(
          commit == 0 || isListed(source.getContext().store, meter, commit),
          "%s lacks the version of %s that %s holds below its watermark: commit=%d",
          node,
          meter,
          source,
          commit);
    }
  }

  private static boolean isListed(RecordStore store, Meter meter, long afterCommit) {
    var record = new ByteSink();
    long to = Positions.getStart(meter.partition + 1);
    for (long from = Positions.getStart(meter.partition); from < to; ) {
      ChangePage page =
          store.collectChanges(
              from, to, afterCommit, Long.MAX_VALUE, Integer.MAX_VALUE, Integer.MAX_VALUE);
      for (int index = 0; index < page.getCount(); index++) {
        page.appendVersion(index, record.clear());
        if (Arrays.equals(Records.copyKey(record.getBuffer(), 0), meter.key)) {
          return true;
        }
      }
      from = page.getEnd();
    }
    return false;
  }
}
