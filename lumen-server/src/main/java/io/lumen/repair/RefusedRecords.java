package io.lumen.repair;

import io.lumen.network.Link;
import io.lumen.peer.GossipDirectory;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.ProtocolException;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.protocol.Status;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.ReplicaSet;
import io.lumen.storage.WriteResult;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * The versions of one fetch reply that a full disk has refused.
 *
 * <p>Invariant: they are confirmed only if the third home durably holds each, or a higher one. So
 * does their source, and every quorum includes one of the two. A third home that is DOWN and
 * unreachable is not asked, as in any catch-up: the source's handshake has shown no rollback, so
 * this disk still holds every version that it has acknowledged.
 */
final class RefusedRecords {
  private final ReplicaSet replicaSet;
  private final Link thirdHome;
  private final boolean isThirdHomeAbsent;
  private final ByteSink versions = new ByteSink();

  RefusedRecords(ReplicaSet replicaSet, Link thirdHome, GossipDirectory directory) {
    this.replicaSet = replicaSet;
    this.thirdHome = thirdHome;
    isThirdHomeAbsent = !thirdHome.isEstablished() && directory.isDown(thirdHome.getDiskId());
  }

  void addRecords(RecordBatch batch, WriteResult[] results) {
    for (int index = 0; index < batch.getCount(); index++) {
      if (results[index] == WriteResult.REFUSED) {
        Records.appendVersion(versions, batch.getBuffer(), batch.getOffset(index));
      }
    }
  }

  /** Asks the third home, and passes to {@code callback} whether it has confirmed all versions. */
  void confirmVersions(Consumer<Boolean> callback) {
    confirmFromOffset(0, callback);
  }

  /** Each request is sent in the handler of the previous reply, so all reach the same run. */
  private void confirmFromOffset(int startOffset, Consumer<Boolean> callback) {
    if (!thirdHome.isEstablished()) {
      callback.accept(isThirdHomeAbsent);
      return;
    } else if (startOffset == versions.getSize()) {
      confirmDurability(callback);
      return;
    }
    var batch = new RecordBatch();
    int endOffset = batch.wrapPrefix(versions.getBuffer(), startOffset, versions.getSize(), 0);
    thirdHome.send(
        FrameType.INSPECT,
        new ByteSink().put(versions.getBuffer(), startOffset, batch.getByteCount()).toBuffer(),
        (_, reply) -> {
          if (reply != null && reply.status() == Status.OK && coversBatch(reply, batch)) {
            confirmFromOffset(endOffset, callback);
          } else {
            callback.accept(false);
          }
        });
  }

  private static boolean coversBatch(Frame reply, RecordBatch refused) {
    RecordBatch stored = new RecordBatch().wrapVersions(reply.body());
    if (stored.getCount() != refused.getCount()) {
      throw new ProtocolException(
          "Invalid inspection reply: expectedCount=%d, actualCount=%d"
              .formatted(refused.getCount(), stored.getCount()));
    }
    for (int index = 0; index < refused.getCount(); index++) {
      if (!coversVersion(
          stored.getBuffer(),
          stored.getOffset(index),
          refused.getBuffer(),
          refused.getOffset(index))) {
        return false;
      }
    }
    return true;
  }

  private static boolean coversVersion(
      ByteBuffer stored, int storedOffset, ByteBuffer refused, int refusedOffset) {
    return Records.compareIgnoringValues(stored, storedOffset, refused, refusedOffset) > 0
        || Records.compareVersions(stored, storedOffset, refused, refusedOffset) == 0;
  }

  /** A {@link RepairSource} answers only if its disk is verified, and after flushing. */
  private void confirmDurability(Consumer<Boolean> callback) {
    int partition = replicaSet.ranges().getFirst().first();
    var range = new PartitionRange(partition, partition);
    thirdHome.send(
        FrameType.GET_DIGESTS,
        replicaSet.fence(),
        new ByteSink().putLong(range.getStartPosition()).putLong(range.getEndPosition()).toBuffer(),
        (_, reply) -> callback.accept(reply != null && reply.status() == Status.OK));
  }
}
