package io.lumen.replication;

import io.lumen.client.RecordList;
import io.lumen.outage.SummaryEncoder;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Positions;
import io.lumen.protocol.Records;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/** What a {@link SilentLister} makes of the silent versions and tombstones that it finds. */
interface SilentReply {
  void addVersion(ByteBuffer buffer, int offset);

  /** Follows the last version of a partition. */
  void endPartition(int partition);

  /** Returns whether the reply may cover only the positions before {@code end}. */
  boolean canEndAt(long end);

  boolean isFull();

  /** {@code end} follows the positions that were visited. */
  ByteBuffer encode(long end, long cutoff);

  /** The reply to LIST_SILENT: the version entries of the first {@code maxCount} positions. */
  record Versions(RecordList versions, int maxCount) implements SilentReply {
    @Override
    public void addVersion(ByteBuffer buffer, int offset) {
      versions.addVersion(buffer, offset);
    }

    @Override
    public void endPartition(int partition) {}

    @Override
    public boolean canEndAt(long end) {
      return true;
    }

    @Override
    public boolean isFull() {
      return versions.size() >= maxCount;
    }

    @Override
    public ByteBuffer encode(long visitedEnd, long cutoff) {
      boolean hasExcess = versions.size() > maxCount;
      long end =
          hasExcess
              ? IntStream.range(0, versions.size())
                      .mapToLong(this::computePosition)
                      .sorted()
                      .toArray()[maxCount - 1]
                  + 1
              : visitedEnd;
      var reply =
          new ByteSink(2 * Long.BYTES + versions.getByteCount()).putLong(end).putLong(cutoff);
      for (int index = 0; index < versions.size(); index++) {
        if (!hasExcess || computePosition(index) < end) {
          Records.appendCopy(reply, versions.getBuffer(), versions.getOffset(index));
        }
      }
      return reply.toBuffer();
    }

    private long computePosition(int index) {
      ByteBuffer buffer = versions.getBuffer();
      int offset = versions.getOffset(index);
      return Positions.compute(
          Records.computePartition(buffer, offset), Records.hashKey(buffer, offset));
    }
  }

  /** The reply to SUMMARIZE_SILENT, which covers whole partitions. */
  record Summary(SummaryEncoder encoder) implements SilentReply {
    @Override
    public void addVersion(ByteBuffer buffer, int offset) {
      encoder.addVersion(buffer, offset);
    }

    @Override
    public void endPartition(int partition) {
      encoder.endPartition(partition);
    }

    @Override
    public boolean canEndAt(long end) {
      return end == Positions.getStart(Positions.getPartition(end));
    }

    @Override
    public boolean isFull() {
      return encoder.isFull();
    }

    @Override
    public ByteBuffer encode(long end, long cutoff) {
      return new ByteSink().putLong(end).putLong(cutoff).put(encoder.getSections()).toBuffer();
    }
  }
}
