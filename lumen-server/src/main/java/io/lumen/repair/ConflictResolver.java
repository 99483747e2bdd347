package io.lumen.repair;

import io.lumen.client.RecordList;
import io.lumen.membership.MembershipView;
import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeState;
import io.lumen.network.Link;
import io.lumen.network.LinkPool;
import io.lumen.peer.NodeContext;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ConflictMarkers;
import io.lumen.protocol.Frame;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.quorum.ConflictPolicy;
import io.lumen.quorum.Coordinator;
import io.lumen.quorum.HomeGroup;
import io.lumen.quorum.ReadRound;
import io.lumen.quorum.Round;
import io.lumen.quorum.TieVotes;
import io.lumen.ring.Member;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Comparator;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads keys for which a pull has met a second value of the stored version. The read asks all
 * homes, and gives them the value that wins. What it cannot decide is left to the audit.
 *
 * <p>Invariant: no copy creates a majority. In a tie, the only new home takes the record of the
 * home that it replaces. Otherwise it stores a conflict marker once the third home is absent.
 * {@code JointConflictModel} checks that.
 */
final class ConflictResolver implements ReadRound.RecordListener {

  private final NodeContext context;
  private final LinkPool links;
  private final HomeGroup homes;
  private final Coordinator coordinator;
  private final RecordList keys;
  private final @Nullable ConflictWriter copyWriter;
  private final int epoch;
  private final Consumer<Boolean> completion;
  private final BitSet decidedIndexes = new BitSet();
  private int maxRoundKeyCount = RecordBatch.MAX_RECORDS;
  private int startIndex;
  private int endIndex;

  /**
   * @param copyWriter see {@link Pull.Owner#findCopyWriter}
   * @param completion gets whether this node holds a record that it may keep for every key
   */
  ConflictResolver(
      NodeContext context,
      LinkPool links,
      ReplicaSet set,
      RecordList keys,
      @Nullable ConflictWriter copyWriter,
      Consumer<Boolean> completion) {
    this.context = context;
    this.links = links;
    this.keys = keys;
    this.copyWriter = copyWriter;
    epoch = context.currentRing.getEpoch();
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
    decidedIndexes.set(startIndex + index, ConflictWriter.replaceValue(context, buffer, offset));
  }

  @Override
  public void onTie(int index, TieVotes votes) {
    if (copyWriter == null || context.currentRing.getEpoch() != epoch) {
      return;
    }
    ByteBuffer buffer = votes.getBuffer();
    int replacedMask = ReplicaSet.OLD_HOME_MASK & ~homes.getReplicaSet().newHomeMask();
    int replacedIndex = Integer.numberOfTrailingZeros(replacedMask);
    int replacedOffset = votes.findOffset(replacedIndex);
    int highestOffset = findHighestOffset(votes);
    if (Integer.bitCount(replacedMask) == 1 && replacedOffset >= 0) {
      onWinningValue(index, buffer, replacedOffset);
    } else if (ConflictMarkers.isMarker(buffer, highestOffset) || isThirdHomeAbsent(votes)) {
      long absentDiskId =
          Integer.bitCount(replacedMask) == 1
              ? homes.getReplicaSet().homes().get(replacedIndex).diskId()
              : ConflictWriter.NO_DISK_ID;
      decidedIndexes.set(
          startIndex + index, copyWriter.storeMarker(buffer, highestOffset, absentDiskId));
    }
  }

  private boolean isThirdHomeAbsent(TieVotes votes) {
    return IntStream.range(0, Ring.RACK_COUNT)
        .allMatch(
            it -> votes.findOffset(it) >= 0 || isAbsent(homes.getReplicaSet().homes().get(it)));
  }

  /** Prefers a marker, and then the earliest time, so that no cut-off omits the version. */
  private static int findHighestOffset(TieVotes votes) {
    ByteBuffer buffer = votes.getBuffer();
    return IntStream.range(0, Ring.RACK_COUNT)
        .mapToObj(votes::findOffset)
        .filter(offset -> offset >= 0)
        .min(
            Comparator.comparing((Integer offset) -> !ConflictMarkers.isMarker(buffer, offset))
                .thenComparingLong(offset -> Records.getReceiveTime(buffer, offset)))
        .orElseThrow();
  }

  /**
   * Returns whether the home's disk is gone or given up. One that is only DOWN may return, and two
   * markers would then hide its value. A removal must end although the home sends only heartbeats.
   */
  private boolean isAbsent(Member home) {
    MembershipView view = context.directory.getView();
    NodeInfo node = view.find(home.diskId());
    boolean isDown = context.directory.isDown(home.diskId());
    return switch (home.transition()) {
      case LOST, EVICTING, REPLACED -> true;
      case REMOVING -> isDown || (node != null && node.state() == NodeState.SLOW);
      default ->
          isDown
              && view.getNodes().stream()
                  .anyMatch(it -> it.name().equals(home.name()) && it.state() != NodeState.DOWN);
    };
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
