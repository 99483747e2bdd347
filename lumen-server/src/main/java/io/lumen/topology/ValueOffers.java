package io.lumen.topology;

import io.lumen.membership.NodeInfo;
import io.lumen.peer.NodeContext;
import io.lumen.peer.PeerLinks;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.protocol.Status;
import io.lumen.protocol.Versions;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Sends the values of a former member to the homes that have replaced it, for their {@link
 * io.lumen.peer.MissingVotes}. A failed offer is repeated, but delays no join or drop.
 */
final class ValueOffers {
  private enum State {
    FIRST_ATTEMPT,
    FAILED,
    REPEATING,
    COMPLETE
  }

  private final NodeContext context;
  private final PeerLinks links;
  private final Map<Long, State> statesByDiskId = new HashMap<>();

  ValueOffers(NodeContext context, PeerLinks links) {
    this.context = context;
    this.links = links;
  }

  /** Returns whether the first offer to a home has not ended. */
  boolean delaysJoin() {
    return listRecipients().stream()
        .anyMatch(
            it -> statesByDiskId.getOrDefault(it, State.FIRST_ATTEMPT) == State.FIRST_ATTEMPT);
  }

  void startOffers() {
    if (context.currentRing.findSelf() != null) {
      statesByDiskId.clear();
    }
    for (long diskId : listRecipients()) {
      State state = statesByDiskId.get(diskId);
      if (state == null || state == State.FAILED) {
        statesByDiskId.put(diskId, state == null ? State.FIRST_ATTEMPT : State.REPEATING);
        sendOffer(diskId, Frame.EMPTY_BODY);
      }
    }
  }

  /** Returns the running members of this node's rack, if it is outside the ring and has records. */
  private List<Long> listRecipients() {
    Ring ring = context.currentRing.getRing();
    if (ring == null
        || context.currentRing.findSelf() != null
        || ring.getFeatureLevel() < Versions.LEVEL_5
        || context.store.getRecordCount() == 0) {
      return List.of();
    }
    NodeInfo self = context.directory.getView().find(context.getDiskId());
    return ring.getMembers().stream()
        .filter(it -> self != null && it.rack().equals(self.rack()))
        .map(Member::diskId)
        .filter(diskId -> !context.directory.isDown(diskId))
        .toList();
  }

  private void sendOffer(long diskId, ByteBuffer record) {
    links.call(
        diskId,
        FrameType.OFFER_VALUE,
        record,
        (_, reply) -> {
          boolean isAnswered = reply != null && reply.status() == Status.OK;
          if (reply != null && isAnswered && reply.body().hasRemaining()) {
            sendOffer(diskId, copyStoredRecord(reply.body()));
          } else {
            statesByDiskId.replace(diskId, isAnswered ? State.COMPLETE : State.FAILED);
          }
        });
  }

  private ByteBuffer copyStoredRecord(ByteBuffer key) {
    var record = new ByteSink();
    RecordBatch batch = new RecordBatch().wrapVersions(key);
    context.store.lookUpInBackground(
        batch,
        (index, stored, offset, _) -> {
          if (stored == null) {
            Records.appendAbsent(record, key, batch.getOffset(index));
          } else {
            Records.appendCopy(record, stored, offset);
          }
        });
    return record.toBuffer();
  }
}
