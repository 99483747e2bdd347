package io.lumen.outage;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Positions;
import io.lumen.protocol.ProtocolException;
import io.lumen.ring.PartitionRange;
import io.lumen.routing.IntervalQuery;
import io.lumen.routing.Router;
import io.lumen.routing.RouterEnvironment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What a quorum of homes says about the silent keys of some partitions, without their keys.
 *
 * <p>Invariant: a partition is <em>agreed</em> if the homes have the same digest of their durable
 * silent versions and tombstones. A listing would then find every key unanimous, so one home's
 * counts have the guarantees of a read. Any other partition must be listed.
 */
final class SilentSummary implements IntervalQuery.Collector {
  private static final int TYPICAL_REPLY_BYTES = 16 << 10;

  /** {@code entries} has pairs of a prefix index and a count. It is null if they did not fit. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Section(long versionDigest, long silentDigest, int @Nullable [] entries) {
    static final Section EMPTY = new Section(0, 0, new int[0]);
  }

  private record Reply(Map<Integer, Section> sectionsByPartition, List<byte[]> prefixes) {
    Section getSection(int partition) {
      return sectionsByPartition.getOrDefault(partition, Section.EMPTY);
    }
  }

  private final int firstPartition;
  private final List<Reply> replies = new ArrayList<>();
  private long end;
  private long cutoff;

  private SilentSummary(int firstPartition, long end, long localCutoff) {
    this.firstPartition = firstPartition;
    this.end = end;
    cutoff = localCutoff;
  }

  /** Summarizes the first partitions of {@code range}. */
  static CompletableFuture<SilentSummary> request(
      Router router, PartitionRange range, SilentQuery query) {
    RouterEnvironment environment = router.getEnvironment();
    long localCutoff = query.filter().computeCutoff(environment.scheduler().getUnixMillis());
    if (environment.directory().getRing() == null) {
      return CompletableFuture.completedFuture(
          new SilentSummary(range.first(), range.getEndPosition(), localCutoff));
    }
    return router.queryQuorum(
        new IntervalQuery<>(
            FrameType.SUMMARIZE_SILENT,
            range.getStartPosition(),
            range.getEndPosition(),
            query.encode(new ByteSink()).toBuffer(),
            TYPICAL_REPLY_BYTES,
            end -> new SilentSummary(range.first(), end, localCutoff)));
  }

  @Override
  public void addReply(long replyEnd, ByteSource source) {
    long homeCutoff = source.getLong();
    var reply = new Reply(new HashMap<>(), new ArrayList<>());
    while (source.hasRemaining()) {
      reply
          .sectionsByPartition()
          .put(
              source.getUnsignedShort(),
              new Section(
                  source.getLong(), source.getLong(), decodeEntries(source, reply.prefixes())));
    }
    end = Math.min(end, replyEnd);
    cutoff = replies.isEmpty() ? homeCutoff : Math.min(cutoff, homeCutoff);
    replies.add(reply);
  }

  private static int @Nullable [] decodeEntries(ByteSource source, List<byte[]> prefixes) {
    int entryCount = source.getInt();
    if (entryCount == SummaryEncoder.UNCOUNTED) {
      return null;
    } else if (entryCount < 0 || entryCount > Character.MAX_VALUE) {
      throw new ProtocolException("Invalid silent summary: entryCount=" + entryCount);
    }
    int[] entries = new int[2 * entryCount];
    for (int index = 0; index < entries.length; index += 2) {
      entries[index] = source.getUnsignedShort();
      if (entries[index] == prefixes.size()) {
        prefixes.add(source.getBytes());
      } else if (entries[index] > prefixes.size()) {
        throw new ProtocolException("Invalid silent summary: prefixIndex=" + entries[index]);
      }
      entries[index + 1] = source.getInt();
    }
    return entries;
  }

  /** Returns the partitions that every reply covers. */
  PartitionRange getRange() {
    return new PartitionRange(firstPartition, Positions.getPartition(end - 1));
  }

  /** Returns the latest time, in Unix seconds, that every home counts as silent. */
  long getCutoff() {
    return cutoff;
  }

  boolean isAgreed(int partition) {
    return !replies.isEmpty()
        && replies.stream().allMatch(reply -> haveSameDigest(reply, replies.get(0), partition));
  }

  private static boolean haveSameDigest(Reply left, Reply right, int partition) {
    return left.getSection(partition).versionDigest()
        == right.getSection(partition).versionDigest();
  }

  /** Returns the digest of an agreed partition's silent versions, without its tombstones. */
  long getSilentDigest(int partition) {
    return replies.get(0).getSection(partition).silentDigest();
  }

  /** Returns one home's count of the partition's silent keys, or a large one if it has none. */
  long estimateKeyCount(int partition) {
    int[] entries = replies.isEmpty() ? null : replies.get(0).getSection(partition).entries();
    if (entries == null) {
      return Integer.MAX_VALUE;
    }
    long keyCount = 0;
    for (int index = 1; index < entries.length; index += 2) {
      keyCount += entries[index];
    }
    return keyCount;
  }

  /** Returns whether {@link #addCounts} includes the partition. */
  boolean isCounted(int partition) {
    return isAgreed(partition) && replies.get(0).getSection(partition).entries() != null;
  }

  void addCounts(PrefixCounts total) {
    if (replies.isEmpty()) {
      return;
    }
    Reply reply = replies.get(0);
    long[] counts = new long[reply.prefixes().size()];
    reply
        .sectionsByPartition()
        .forEach(
            (partition, section) -> {
              int[] entries = section.entries();
              if (entries != null && partition <= getRange().last() && isAgreed(partition)) {
                for (int index = 0; index < entries.length; index += 2) {
                  counts[entries[index]] += entries[index + 1];
                }
              }
            });
    for (int index = 0; index < counts.length; index++) {
      if (counts[index] > 0) {
        total.add(reply.prefixes().get(index), counts[index]);
      }
    }
  }
}
