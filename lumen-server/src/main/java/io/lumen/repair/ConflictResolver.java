package io.lumen.repair;

import io.lumen.client.RecordList;
import io.lumen.network.Link;
import io.lumen.network.LinkPool;
import io.lumen.peer.NodeContext;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ConflictRule;
import io.lumen.protocol.Frame;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.quorum.ConflictPolicy;
import io.lumen.quorum.Coordinator;
import io.lumen.quorum.HomeGroup;
import io.lumen.quorum.ReadRound;
import io.lumen.quorum.Round;
import io.lumen.ring.ReplicaSet;
import io.lumen.storage.Admission;
import io.lumen.storage.WriteResult;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.function.Consumer;

/**
 * Reads keys for which a pull has met a second value of the stored version. The read asks all
 * homes, and gives them the value that wins. What it cannot decide is left to the audit.
 */
final class ConflictResolver implements ReadRound.RecordListener {
  private final NodeContext context;
  private final LinkPool links;
  private final HomeGroup homes;
  private final Coordinator coordinator;
  private final RecordList keys;
  private final Consumer<Boolean> completion;
  private final BitSet decidedIndexes = new BitSet();
  private int maxRoundKeyCount = RecordBatch.MAX_RECORDS;
  private int startIndex;
  private int endIndex;

  /** {@code completion} gets whether this node holds the winner of every key. */
  ConflictResolver(
      NodeContext context,
      LinkPool links,
      ReplicaSet set,
      RecordList keys,
      Consumer<Boolean> completion) {
    this.context = context;
    this.links = links;
    this.keys = keys;
    this.completion = completion;
    homes = new HomeGroup(context.scheduler, links, set, context.getDiskId(), context.pacer);
    coordinator =
        new Coordinator(
            context.scheduler, context.pacer, context.statistics, Frame.MAX_BODY_BYTES, true);
  }

  /** Links to co-replicas are always open, but the link to this node closes when it is idle. */
  void start() {
    Link ownLink = links.getLink(context.getDiskId());
    if (ownLink.isEstablished()) {
      readNextKeys();
    } else {
      links.deferCall(ownLink, 0, _ -> readNextKeys());
    }
  }

  private void readNextKeys() {
    int homeMask = coordinator.findWritableMask(homes);
    if (startIndex == keys.size() || !homes.isQuorum(homeMask)) {
      completion.accept(decidedIndexes.cardinality() == keys.size());
      return;
    }
    endIndex = Math.min(keys.size(), startIndex + maxRoundKeyCount);
    int startOffset = keys.getOffset(startIndex);
    int endOffset = endIndex == keys.size() ? keys.getByteCount() : keys.getOffset(endIndex);
    coordinator.read(
        homes,
        homeMask,
        new ByteSink().put(keys.getBuffer(), startOffset, endOffset - startOffset).toBuffer(),
        endIndex - startIndex,
        context.scheduler.getNanos() + Link.REQUEST_TIMEOUT_NANOS,
        ConflictPolicy.RESOLVE,
        this);
  }

  /** Stores the value at once, because a full home can keep the read from completing. */
  @Override
  public void onWinningValue(int index, ByteBuffer buffer, int offset) {
    if (context
            .currentRing
            .getReplicaSet(Records.computePartition(buffer, offset))
            .findHome(context.getDiskId())
        < 0) {
      return; // A ring change has ended the pull.
    }
    var record = new ByteSink();
    Records.appendCopy(record, buffer, offset);
    RecordBatch batch = new RecordBatch().wrapRecords(record.toBuffer());
    var results = new WriteResult[1];
    context.store.admit(batch, Admission.Purpose.RECOVERY, ConflictRule.PREFER_INCOMING);
    context.store.writeAdmitted(batch, false, results);
    context.committer.requestCommit();
    decidedIndexes.set(startIndex + index, results[0] != WriteResult.REFUSED);
  }

  @Override
  public void onTooLarge(int keyCount) {
    maxRoundKeyCount = ReadRound.checkKeyLimit(keyCount, endIndex - startIndex);
    endIndex = startIndex;
  }

  @Override
  public void onEnd(Round.Result result) {
    startIndex = endIndex;
    readNextKeys();
  }

  @Override
  public void onRecord(int index, ByteBuffer buffer, int offset) {}

  @Override
  public void onConflict(int index) {}

  @Override
  public void onValuesRequired() {}

  @Override
  public void onForbidden(String reason) {}
}
