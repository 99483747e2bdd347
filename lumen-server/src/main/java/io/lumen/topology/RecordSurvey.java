package io.lumen.topology;

import io.lumen.peer.PeerLinks;
import io.lumen.peer.StoreUsage;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Status;
import io.lumen.ring.Member;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.Ring;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Asks nodes whether they have records. Only the answer of a node with the same ring counts. */
final class RecordSurvey {
  private static final List<PartitionRange> ALL_PARTITIONS =
      List.of(new PartitionRange(0, Partitions.COUNT - 1));

  private final PeerLinks links;
  private final Map<Long, Boolean> hasRecordsByDiskId = new HashMap<>();
  private final Set<Long> pendingDiskIds = new HashSet<>();
  private int surveyedEpoch;

  RecordSurvey(PeerLinks links) {
    this.links = links;
  }

  /** Asks {@code nodes}, and returns those that have not answered in the epoch of {@code ring}. */
  List<Member> pollNodes(Ring ring, List<Member> nodes) {
    if (surveyedEpoch != ring.getEpoch()) {
      surveyedEpoch = ring.getEpoch();
      hasRecordsByDiskId.clear();
    }
    List<Member> unanswered =
        nodes.stream().filter(it -> !hasRecordsByDiskId.containsKey(it.diskId())).toList();
    for (Member node : unanswered) {
      if (pendingDiskIds.add(node.diskId())) {
        sendRequest(node.diskId(), surveyedEpoch);
      }
    }
    return unanswered;
  }

  /** Returns whether the node has reported records, or has refused to count them. */
  boolean hasRecords(Member node) {
    return hasRecordsByDiskId.getOrDefault(node.diskId(), false);
  }

  private void sendRequest(long diskId, int epoch) {
    links.call(
        diskId,
        FrameType.GET_USAGE,
        PartitionRange.encodeRanges(new ByteSink(), ALL_PARTITIONS).toBuffer(),
        (link, reply) -> {
          pendingDiskIds.remove(diskId);
          if (reply != null && reply.epoch() == epoch && surveyedEpoch == epoch) {
            hasRecordsByDiskId.put(
                diskId,
                reply.status() != Status.OK
                    || StoreUsage.decode(new ByteSource(reply.body())).recordCount() > 0);
          }
        });
  }
}
