package io.lumen.quorum;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.ConflictMarkers;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.ProtocolException;
import io.lumen.protocol.Records;
import io.lumen.protocol.Status;
import io.lumen.ring.ReplicaSet;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the durable records that a quorum of homes reports for a batch of keys.
 *
 * <p>Invariant: a version is returned only if the homes that reported it form a quorum, or after it
 * was written back to a quorum under the fence of this round. A value is returned only if two old
 * homes have held it. A truncated value is never written back. {@link ConflictPolicy} covers two
 * values of one version. A key with the cover flag of {@link io.lumen.protocol.ValueLimits} needs
 * no write-back, unless it has such a conflict.
 */
public final class ReadRound extends Round {
  /** Receives the result of each key. */
  public interface RecordListener extends Listener {
    /** The record may be a {@link ConflictMarkers marker}. It is valid only during the call. */
    void onRecord(int index, ByteBuffer buffer, int offset);

    /** The homes hold two values of the key's version; see {@link ConflictPolicy#REPORT}. */
    void onConflict(int index);

    /** Returns whether the key at {@code index} needs only an upper bound on its version. */
    default boolean isCover(int index) {
      return false;
    }

    /** Returns whether the key at {@code index} needs a receive time that a quorum holds. */
    default boolean needsAgreedTime(int index) {
      return false;
    }

    /** A resolving read has selected this value, which no quorum may hold yet. */
    default void onWinningValue(int index, ByteBuffer buffer, int offset) {}

    /** A resolving read cannot tell which value of the newest version is the saved one. */
    default void onTie(int index, TieVotes votes) {}

    /** The records do not fit in one reply, but those of the first {@code keyCount} keys would. */
    void onTooLarge(int keyCount);

    /** A write-back needs whole values, so the next round must have no value limits. */
    void onValuesRequired();
  }

  /** The key index of a record that is written back, but not returned. */
  private static final int NO_KEY = -1;

  private final Coordinator coordinator;
  private final RecordListener listener;
  private final int keyCount;
  private final long deadlineNanos;

  private final ConflictPolicy policy;
  private final boolean isResolving;
  private final ReadVotes votes;

  /** Null while no vote has listed one. */
  private @Nullable ReadExceptions exceptions;

  /** The versions that too few homes hold, and the values that win conflicts. Null while empty. */
  private @Nullable WriteBack newestVersions;

  private @Nullable WriteBack winningValues;
  private int openWriteBackCount;
  private boolean needsValues;
  private int minorityMask;

  /** The worst result of any key so far. */
  private Result result = Result.COMPLETE;

  ReadRound(
      Coordinator coordinator,
      HomeGroup homes,
      int keyCount,
      long deadlineNanos,
      ConflictPolicy policy,
      RecordListener listener) {
    super(homes, homes.getReplicaSet().fence(), listener);
    this.coordinator = coordinator;
    this.keyCount = keyCount;
    this.deadlineNanos = deadlineNanos;
    this.listener = listener;
    this.policy = policy;
    isResolving = policy == ConflictPolicy.RESOLVE;
    votes = new ReadVotes(homes.getHomeCount());
  }

  /** Returns the end offset of {@code keyCount} records, or throws {@link ProtocolException}. */
  public static int checkRecords(ByteBuffer reply, int keyCount) {
    int offset = reply.position();
    for (int index = 0; index < keyCount; index++) {
      offset += Records.checkRecord(reply, offset, reply.limit(), Records.ABSENT);
    }
    return offset;
  }

  /** Returns the {@code keyCount} of a TOO_LARGE reply, or throws {@link ProtocolException}. */
  public static int checkKeyLimit(int keyCount, int requestedCount) {
    if (keyCount < 1 || keyCount >= requestedCount) {
      throw new ProtocolException(
          "Invalid key limit: keyCount=%d, requestedCount=%d".formatted(keyCount, requestedCount));
    }
    return keyCount;
  }

  @Override
  public boolean canSucceed() {
    return super.canSucceed() && (getAwaitedMask() & ~homes.getVotingMask()) == 0;
  }

  /** Returns whether the homes have differed on the newest version of a key. */
  public boolean hasFoundStaleHome() {
    return newestVersions != null;
  }

  /** Returns the voters that have reported a version which needed a write-back. */
  public int getMinorityMask() {
    return minorityMask;
  }

  private int getAwaitedMask() {
    return isResolving ? getPendingMask() & ReplicaSet.OLD_HOME_MASK : 0;
  }

  @Override
  void acceptVote(int homeIndex, ByteBuffer body) {
    int endOffset = checkRecords(body, keyCount);
    if (endOffset < body.limit()) {
      exceptions = exceptions == null ? new ReadExceptions(keyCount) : exceptions;
      ByteBuffer entries = body.slice(endOffset, body.limit() - endOffset).order(body.order());
      if (!exceptions.decodeEntries(new ByteSource(entries))) {
        discardVote(homeIndex);
      }
    }
    votes.addVote(homeIndex, body);
  }

  @Override
  void onNoVote(int homeIndex, @Nullable Frame reply) {
    if (reply != null && reply.status() == Status.TOO_LARGE && !isDone()) {
      listener.onTooLarge(new ByteSource(reply.body()).getInt());
      end(Result.REJECTED);
    }
  }

  @Override
  void onQuorum(int mask) {
    if (getAwaitedMask() != 0) {
      return;
    }
    stopCounting();
    for (int index = 0; index < keyCount; index++) {
      compareRecords(index, mask);
      votes.advanceToNextKey(mask);
    }
    votes.release();
    if (newestVersions == null && winningValues == null) {
      end(result);
    } else if (!coordinator.mayWriteBack()) {
      end(Result.DISPUTED);
    } else if (needsValues) {
      listener.onValuesRequired();
      end(Result.REJECTED);
    } else {
      List<WriteBack> writeBacks =
          Stream.of(newestVersions, winningValues).filter(Objects::nonNull).toList();
      openWriteBackCount = writeBacks.size();
      writeBacks.forEach(WriteBack::start);
    }
  }

  private void compareRecords(int index, int voteMask) {
    int newestOffset = votes.findUnanimousOffset(voteMask);
    int newestMask = voteMask;
    int laterTimeMask = 0;
    if (newestOffset < 0) {
      newestOffset = votes.findNewestOffset(voteMask);
      newestMask = votes.findDuplicateMask(voteMask, newestOffset);
      laterTimeMask =
          listener.needsAgreedTime(index) ? votes.findLaterTimeMask(newestMask, newestOffset) : 0;
    }
    boolean hasConflict = votes.findVersionMask(voteMask & ~newestMask, newestOffset) != 0;
    if ((hasConflict && policy != ConflictPolicy.PREFER_EARLIER)
        || (isResolving && isMarker(newestOffset) && !needsWriteBack(newestMask))) {
      handleConflict(index, voteMask, newestOffset);
    } else if (needsWriteBack(newestMask & ~laterTimeMask)
        && (hasConflict || isResolving || !listener.isCover(index))) {
      needsValues |= exceptions != null && exceptions.isTruncated(index);
      minorityMask |= newestMask;
      getNewestVersions().addRecord(index, newestOffset, newestMask);
    } else if (isResolving && Records.getSequence(votes.getBuffer(), newestOffset) >= 0) {
      // The home with the other value may be catching up, and so have no vote.
      getWinningValues().addRecord(index, newestOffset, newestMask);
    } else {
      listener.onRecord(index, votes.getBuffer(), newestOffset);
    }
  }

  private boolean isMarker(int voteOffset) {
    return ConflictMarkers.isMarker(votes.getBuffer(), voteOffset);
  }

  private boolean needsWriteBack(int newestMask) {
    return !homes.isQuorum(newestMask);
  }

  private void handleConflict(int index, int voteMask, int newestOffset) {
    if (!isResolving) {
      reportConflict(index);
      return;
    }
    int versionMask = votes.findVersionMask(voteMask, newestOffset);
    int majorityMask = votes.findMajorityMask(versionMask);
    switch (ConflictPolicy.selectAction(
        voteMask, versionMask, majorityMask != 0, isMarker(newestOffset))) {
      case REPLACE ->
          getWinningValues()
              .addRecord(
                  index,
                  majorityMask == 0 ? newestOffset : votes.findNewestOffset(majorityMask),
                  majorityMask);
      case WRITE_BACK -> {
        getNewestVersions().addRecord(NO_KEY, newestOffset, 0);
        reportConflict(index);
      }
      case TIE -> reportTie(index, versionMask, newestOffset);
    }
  }

  /** A marker reports its version, so the new homes of a ring change must hold that too. */
  private void reportTie(int index, int versionMask, int newestOffset) {
    listener.onTie(index, votes.selectVotes(versionMask));
    if (homes.isQuorum(versionMask)) {
      var marker = new ByteSink();
      ConflictMarkers.append(marker, votes.getBuffer(), newestOffset);
      listener.onRecord(index, marker.getBuffer(), 0);
    } else {
      reportConflict(index);
    }
  }

  /** The first resolving read follows at once, and any further one as a retry. */
  private void reportConflict(int index) {
    listener.onConflict(index);
    recordResult(isResolving ? Result.REJECTED : Result.DISPUTED);
  }

  private void recordResult(Result keyResult) {
    result = keyResult.compareTo(result) > 0 ? keyResult : result;
  }

  private WriteBack getNewestVersions() {
    newestVersions = newestVersions == null ? new WriteBack(FrameType.WRITE_BACK) : newestVersions;
    return newestVersions;
  }

  private WriteBack getWinningValues() {
    winningValues = winningValues == null ? new WriteBack(FrameType.REPLACE_VALUES) : winningValues;
    return winningValues;
  }

  /** Records that are returned once a quorum has acknowledged them. */
  private final class WriteBack implements WriteRound.OutcomeListener {
    private final FrameType type;
    private final ByteSink records = new ByteSink();
    private final int[] keyIndexes = new int[keyCount];
    private final int[] recordOffsets = new int[keyCount];

    /** The voters that have reported each record. */
    private final byte[] holderMasks = new byte[keyCount];

    private int count;

    WriteBack(FrameType type) {
      this.type = type;
    }

    void addRecord(int keyIndex, int voteOffset, int holderMask) {
      if (type == FrameType.REPLACE_VALUES) {
        listener.onWinningValue(keyIndex, votes.getBuffer(), voteOffset);
      }
      keyIndexes[count] = keyIndex;
      holderMasks[count] = (byte) holderMask;
      recordOffsets[count++] = records.getSize();
      Records.appendCopy(records, votes.getBuffer(), voteOffset);
    }

    void start() {
      if (!coordinator.writeBack(
          homes, fence, type, records.toBuffer(), count, deadlineNanos, this)) {
        onEnd(Result.REJECTED);
      }
    }

    @Override
    public void onAllSaved() {
      for (int index = 0; index < count; index++) {
        onOutcome(index, Outcome.SAVED);
      }
    }

    /** A home reports CONFLICT also if it has replaced its value. */
    @Override
    public void onOutcome(int index, Outcome outcome) {
      if (keyIndexes[index] == NO_KEY) {
        return;
      }
      if (outcome == Outcome.STALE_GENERATION) {
        onUndecided(index);
      } else if (outcome == Outcome.SUPERSEDED) {
        onSuperseded(index, 0);
      } else if (outcome == Outcome.CONFLICT
          && type == FrameType.WRITE_BACK
          && policy != ConflictPolicy.PREFER_EARLIER) {
        reportConflict(keyIndexes[index]);
      } else if (outcome == Outcome.SAVED || outcome == Outcome.CONFLICT) {
        listener.onRecord(keyIndexes[index], records.getBuffer(), recordOffsets[index]);
      }
    }

    /**
     * A home with a higher version may have held another value of this one, which was then saved.
     * So the key is read again, unless two old homes have held this value.
     */
    @Override
    public void onSuperseded(int index, int acceptedMask) {
      if (keyIndexes[index] == NO_KEY) {
        return;
      } else if (type == FrameType.REPLACE_VALUES
          || Records.isTombstone(records.getBuffer(), recordOffsets[index])
          || ReplicaSet.isOldQuorum(holderMasks[index] | acceptedMask)) {
        listener.onRecord(keyIndexes[index], records.getBuffer(), recordOffsets[index]);
      } else {
        recordResult(Result.DISPUTED);
      }
    }

    /** A key that was reset meanwhile is read again. */
    @Override
    public void onUndecided(int index) {
      recordResult(Result.INDETERMINATE);
    }

    @Override
    public void onEnd(Result writeResult) {
      recordResult(writeResult);
      if (--openWriteBackCount == 0) {
        end(result);
      }
    }

    @Override
    public void onForbidden(String reason) {
      listener.onForbidden(reason);
    }
  }
}
