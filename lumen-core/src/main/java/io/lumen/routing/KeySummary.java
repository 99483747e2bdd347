package io.lumen.routing;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Positions;
import io.lumen.protocol.ProtocolException;
import io.lumen.ring.PartitionRange;
import java.util.BitSet;

/**
 * The replies of a quorum to {@link FrameType#SUMMARIZE_KEYS}: for each partition, the count and
 * the digest of the keys that have a reading.
 *
 * <p>Invariant: a partition is <em>agreed</em> if every reply has the same count and digest. The
 * quorum's highest version of each key is then a reading exactly if the key is counted, whatever
 * versions the homes hold, so overwrites cause no disagreement.
 */
final class KeySummary implements IntervalQuery.Collector {
  private static final int ENTRY_BYTES = Short.BYTES + 2 * Long.BYTES;

  private final PartitionRange range;
  private final long[] keyCounts;
  private final long[] digests;
  private final BitSet disputedIndexes = new BitSet();
  private boolean hasReply;

  private KeySummary(PartitionRange range) {
    this.range = range;
    keyCounts = new long[range.getSize()];
    digests = new long[range.getSize()];
  }

  /** Creates the query for the partitions of {@code range} that share its first replica set. */
  static IntervalQuery<KeySummary> createQuery(PartitionRange range, int skippedHomeMask) {
    return new IntervalQuery<>(
        FrameType.SUMMARIZE_KEYS,
        range.getStartPosition(),
        range.getEndPosition(),
        new ByteSink().putByte(skippedHomeMask).toBuffer(),
        range.getSize() * ENTRY_BYTES,
        end -> new KeySummary(new PartitionRange(range.first(), Positions.getPartition(end - 1))),
        skippedHomeMask);
  }

  @Override
  public void addReply(long end, ByteSource reply) {
    if (end < range.getEndPosition()) {
      // The home that a request is forwarded to has a ring with a shorter range.
      disputedIndexes.set(Positions.getPartition(end) - range.first(), range.getSize());
    }
    int nextIndex = 0;
    while (reply.hasRemaining()) {
      int partition = reply.getUnsignedShort();
      if (partition < range.first() + nextIndex || partition > range.last()) {
        throw new ProtocolException("Invalid key summary: partition=" + partition);
      }
      while (nextIndex < partition - range.first()) {
        mergeEntry(nextIndex++, 0, 0);
      }
      mergeEntry(nextIndex++, reply.getLong(), reply.getLong());
    }
    while (nextIndex < range.getSize()) {
      mergeEntry(nextIndex++, 0, 0);
    }
    hasReply = true;
  }

  private void mergeEntry(int index, long keyCount, long digest) {
    if (hasReply && (keyCount != keyCounts[index] || digest != digests[index])) {
      disputedIndexes.set(index);
    }
    keyCounts[index] = Math.max(keyCounts[index], keyCount);
    digests[index] = digest;
  }

  PartitionRange getRange() {
    return range;
  }

  boolean isAgreed(int partition) {
    return !disputedIndexes.get(partition - range.first());
  }

  /** Returns the highest count of any reply. */
  long getKeyCount(int partition) {
    return keyCounts[partition - range.first()];
  }
}
