package io.lumen.quorum;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.ConflictRule;
import io.lumen.protocol.Frame;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.lumen.protocol.Status;
import io.lumen.ring.ReplicaSet;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Compares the durable records that a quorum of homes reports for a batch of keys.
 *
 * <p>Invariant: a version is returned only if the homes that reported it form a quorum, or after it
 * was written back to a quorum under the fence of this round. A truncated value is never written
 * back.
 */
public final class ReadRound extends Round {
  /** Receives the result of each key. */
  public interface RecordListener extends Listener {
    /** {@code buffer} is valid only during the call. */
    void onRecord(int index, ByteBuffer buffer, int offset);

    /** The records do not fit in one reply, but those of the first {@code keyCount} keys would. */
    void onTooLarge(int keyCount);

    /** A write-back needs whole values, so the next round must have no value limits. */
    void onValuesRequired();
  }

  private final Coordinator coordinator;
  private final RecordListener listener;
  private final int keyCount;
  private final long deadlineNanos;

  /** The votes, one after another; each has a record for every key. */
  private final ByteSink votes = new ByteSink(0, true);

  /** For each voter, the offset in {@link #votes} of its record for the next key to compare. */
  private final int[] offsets;

  /** Null while no vote has listed one. */
  private @Nullable ReadExceptions exceptions;

  /** The result if every write-back succeeds: OVERLOADED once abstentions leave a key no quorum. */
  private Result voteResult = Result.COMPLETE;

  ReadRound(
      Coordinator coordinator,
      HomeGroup homes,
      int keyCount,
      long deadlineNanos,
      RecordListener listener) {
    super(homes, homes.getReplicaSet().fence(), listener);
    this.coordinator = coordinator;
    this.keyCount = keyCount;
    this.deadlineNanos = deadlineNanos;
    this.listener = listener;
    offsets = new int[homes.getHomeCount()];
  }

  /**
   * Returns the end offset of {@code keyCount} records, or throws {@link
   * io.lumen.protocol.ProtocolException}.
   */
  public static int checkRecords(ByteBuffer reply, int keyCount) {
    int offset = reply.position();
    for (int index = 0; index < keyCount; index++) {
      offset += Records.checkRecord(reply, offset, reply.limit(), Records.ABSENT);
    }
    return offset;
  }

  @Override
  void acceptVote(int homeIndex, ByteBuffer body) {
    int endOffset = checkRecords(body, keyCount);
    if (endOffset < body.limit()) {
      exceptions = exceptions == null ? new ReadExceptions(keyCount) : exceptions;
      exceptions.decodeEntries(
          homeIndex,
          new ByteSource(body.slice(endOffset, body.limit() - endOffset).order(body.order())));
    }
    offsets[homeIndex] = votes.getSize();
    if (votes.getSize() == 0) {
      votes.ensureSpace(ReplicaSet.QUORUM_SIZE * body.remaining());
    }
    votes.put(body);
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
    stopCounting();
    ByteBuffer buffer = votes.getBuffer();
    WriteBack writeBack = null;
    boolean needsValues = false;
    for (int index = 0; index < keyCount; index++) {
      int keyMask = exceptions == null ? mask : mask & ~exceptions.getAbstentionMask(index);
      boolean hasQuorum = keyMask == mask || homes.isQuorum(keyMask);
      int newestOffset = findNewestOffset(hasQuorum ? keyMask : mask);
      int newestMask = 0;
      for (int remaining = mask; remaining != 0; remaining &= remaining - 1) {
        int homeIndex = Integer.numberOfTrailingZeros(remaining);
        int offset = offsets[homeIndex];
        offsets[homeIndex] += Records.getSize(buffer, offset);
        if (offset == newestOffset || Records.isDuplicate(buffer, offset, buffer, newestOffset)) {
          newestMask |= 1 << homeIndex;
        }
      }
      if (!hasQuorum) {
        voteResult = Result.OVERLOADED;
      } else if (needsWriteBack(newestMask & keyMask)) {
        needsValues |= exceptions != null && exceptions.isTruncated(index);
        writeBack = writeBack == null ? new WriteBack() : writeBack;
        writeBack.addRecord(index, buffer, newestOffset);
      } else {
        listener.onRecord(index, buffer, newestOffset);
      }
    }
    votes.release();
    if (writeBack == null) {
      end(voteResult);
    } else if (needsValues && coordinator.mayWriteBack()) {
      listener.onValuesRequired();
      end(Result.REJECTED);
    } else {
      writeBack.start();
    }
  }

  /** Returns the offset of the highest copy of the next key among the votes of {@code mask}. */
  private int findNewestOffset(int mask) {
    ByteBuffer buffer = votes.getBuffer();
    int newestOffset = offsets[Integer.numberOfTrailingZeros(mask)];
    for (int remaining = mask & (mask - 1); remaining != 0; remaining &= remaining - 1) {
      int homeIndex = Integer.numberOfTrailingZeros(remaining);
      int offset = offsets[homeIndex];
      ConflictRule rule = ConflictRule.selectForVote(ReplicaSet.isOldHome(homeIndex));
      if (rule.replacesRecord(buffer, offset, buffer, newestOffset)) {
        newestOffset = offset;
      }
    }
    return newestOffset;
  }

  private boolean needsWriteBack(int newestMask) {
    return !homes.isQuorum(newestMask);
  }

  /** The newest versions of the keys on which the voters differ. */
  private final class WriteBack implements WriteRound.OutcomeListener {
    private final ByteSink records = new ByteSink();
    private final int[] keyIndexes = new int[keyCount];
    private final int[] recordOffsets = new int[keyCount];
    private int count;
    private boolean hasEndedGeneration;

    void addRecord(int keyIndex, ByteBuffer buffer, int offset) {
      keyIndexes[count] = keyIndex;
      recordOffsets[count++] = records.getSize();
      Records.appendCopy(records, buffer, offset);
    }

    void start() {
      if (!coordinator.mayWriteBack()) {
        end(Result.DISPUTED);
      } else if (!coordinator.writeBack(
          homes, fence, records.toBuffer(), count, deadlineNanos, this)) {
        end(Result.REJECTED);
      }
    }

    @Override
    public void onAllSaved() {
      for (int index = 0; index < count; index++) {
        onOutcome(index, Outcome.SAVED);
      }
    }

    @Override
    public void onOutcome(int index, Outcome outcome) {
      // A write-back replaces a conflicting version unless that one is higher.
      if (outcome.isAcknowledged() || outcome == Outcome.CONFLICT) {
        listener.onRecord(keyIndexes[index], records.getBuffer(), recordOffsets[index]);
      }
      hasEndedGeneration |= outcome == Outcome.STALE_GENERATION;
    }

    @Override
    public void onUndecided(int index) {
      hasEndedGeneration = true;
    }

    /** A key that was reset meanwhile is read again. */
    @Override
    public void onEnd(Result result) {
      Result combinedResult = result == Result.COMPLETE ? voteResult : result;
      listener.onEnd(hasEndedGeneration ? Result.INDETERMINATE : combinedResult);
    }

    @Override
    public void onForbidden(String reason) {
      listener.onForbidden(reason);
    }
  }
}
