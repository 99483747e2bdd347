package io.lumen.quorum;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ConflictMarkers;
import io.lumen.protocol.ConflictRule;
import io.lumen.protocol.Records;
import io.lumen.ring.ReplicaSet;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The records that the voters of one read have reported, with a cursor at one key. Sets of voters
 * are bit masks, and offsets refer to {@link #getBuffer}.
 */
final class ReadVotes {
  /** The votes, one after another; each has a record for every key. */
  private final ByteSink votes = new ByteSink(0, true);

  /** For each voter, the offset of its record for the current key. */
  private final int[] offsets;

  ReadVotes(int homeCount) {
    offsets = new int[homeCount];
  }

  void addVote(int homeIndex, ByteBuffer body) {
    offsets[homeIndex] = votes.getSize();
    if (votes.getSize() == 0) {
      votes.ensureSpace(ReplicaSet.QUORUM_SIZE * body.remaining());
    }
    votes.put(body);
  }

  ByteBuffer getBuffer() {
    return votes.getBuffer();
  }

  void advanceToNextKey(int mask) {
    for (int remaining = mask; remaining != 0; remaining &= remaining - 1) {
      int homeIndex = Integer.numberOfTrailingZeros(remaining);
      offsets[homeIndex] += Records.getSize(getBuffer(), offsets[homeIndex]);
    }
  }

  /** Returns the offset of the record if all votes of {@code mask} have the same bytes, or -1. */
  @SuppressWarnings("ByteBufferBackingArray") // A sink's buffer spans its whole array.
  int findUnanimousOffset(int mask) {
    byte[] bytes = getBuffer().array();
    int firstOffset = offsets[Integer.numberOfTrailingZeros(mask)];
    int size = Records.getSize(getBuffer(), firstOffset);
    for (int remaining = mask & (mask - 1); remaining != 0; remaining &= remaining - 1) {
      int offset = offsets[Integer.numberOfTrailingZeros(remaining)];
      int endOffset = offset + Records.getSize(getBuffer(), offset);
      if (!Arrays.equals(bytes, firstOffset, firstOffset + size, bytes, offset, endOffset)) {
        return -1;
      }
    }
    return firstOffset;
  }

  /** Returns the offset of the highest copy among the votes of {@code mask}. */
  int findNewestOffset(int mask) {
    ByteBuffer buffer = getBuffer();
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

  /** Returns the voters of {@code mask} with the version and the value at {@code recordOffset}. */
  int findDuplicateMask(int mask, int recordOffset) {
    ByteBuffer buffer = getBuffer();
    int duplicateMask = 0;
    for (int remaining = mask; remaining != 0; remaining &= remaining - 1) {
      int offset = offsets[Integer.numberOfTrailingZeros(remaining)];
      if (offset == recordOffset || Records.isDuplicate(buffer, offset, buffer, recordOffset)) {
        duplicateMask |= Integer.lowestOneBit(remaining);
      }
    }
    return duplicateMask;
  }

  /** Returns the voters of {@code mask} with a later receive time than at {@code recordOffset}. */
  int findLaterTimeMask(int mask, int recordOffset) {
    int laterMask = 0;
    for (int remaining = mask; remaining != 0; remaining &= remaining - 1) {
      int offset = offsets[Integer.numberOfTrailingZeros(remaining)];
      if (Records.isReceivedEarlier(getBuffer(), recordOffset, getBuffer(), offset)) {
        laterMask |= Integer.lowestOneBit(remaining);
      }
    }
    return laterMask;
  }

  /** Returns the voters of {@code mask} with the version at {@code recordOffset}, and any value. */
  int findVersionMask(int mask, int recordOffset) {
    int versionMask = 0;
    for (int remaining = mask; remaining != 0; remaining &= remaining - 1) {
      int offset = offsets[Integer.numberOfTrailingZeros(remaining)];
      if (Records.compareIgnoringValues(getBuffer(), offset, getBuffer(), recordOffset) == 0) {
        versionMask |= Integer.lowestOneBit(remaining);
      }
    }
    return versionMask;
  }

  /** Returns the voters of {@code mask} with the value that two old homes among them hold, or 0. */
  int findMajorityMask(int mask) {
    for (int remaining = mask; remaining != 0; remaining &= remaining - 1) {
      int offset = offsets[Integer.numberOfTrailingZeros(remaining)];
      int duplicateMask = findDuplicateMask(mask, offset);
      if (ReplicaSet.isOldQuorum(duplicateMask) && !ConflictMarkers.isMarker(getBuffer(), offset)) {
        return duplicateMask;
      }
    }
    return 0;
  }

  /** Returns a view of the current key's records of the voters of {@code mask}. */
  TieVotes selectVotes(int mask) {
    return new TieVotes() {
      @Override
      public ByteBuffer getBuffer() {
        return votes.getBuffer();
      }

      @Override
      public int findOffset(int homeIndex) {
        return (mask & 1 << homeIndex) == 0 ? -1 : offsets[homeIndex];
      }
    };
  }

  void release() {
    votes.release();
  }
}
