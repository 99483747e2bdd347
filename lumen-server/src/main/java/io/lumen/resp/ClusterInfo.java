package io.lumen.resp;

import io.lumen.protocol.Partitions;
import io.lumen.ring.Ring;
import io.lumen.status.ClusterSummary;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The text of CLUSTER INFO. */
final class ClusterInfo {
  private ClusterInfo() {}

  static String formatInfo(@Nullable Ring ring, ClusterSummary summary) {
    int memberCount = ring == null ? 0 : ring.getMembers().size();
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("state", formatState(summary.unavailablePartitionCount()));
    fields.put("slots_assigned", ring == null ? 0 : Partitions.COUNT);
    fields.put("slots_ok", Partitions.COUNT - summary.unavailablePartitionCount());
    fields.put("slots_fail", summary.unavailablePartitionCount());
    fields.put("slots_degraded", summary.degradedPartitionCount());
    fields.put("known_nodes", memberCount);
    fields.put("size", memberCount);
    fields.put("current_epoch", ring == null ? 0 : ring.getEpoch());
    fields.put("record_count", summary.recordCount());
    fields.put("writes_per_second", summary.writesPerSecond());
    fields.put("reads_per_second", summary.readsPerSecond());
    var text = new StringBuilder();
    fields.forEach((name, value) -> text.append("cluster_%s:%s\r\n".formatted(name, value)));
    return text.toString();
  }

  /** ioredis does not connect while the state is "fail", and would lose the available keys too. */
  private static String formatState(int unavailablePartitionCount) {
    return switch (unavailablePartitionCount) {
      case 0 -> "ok";
      case Partitions.COUNT -> "fail";
      default -> "partial";
    };
  }
}
