package io.lumen.membership;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import java.util.List;
import java.util.stream.Stream;

/**
 * The faults that keep a voting node from completing writes. The constructor truncates the list.
 *
 * @param hasSlowCommits whether its recent commits took so long that writes would time out
 * @param unreachableDiskIds the co-replicas that do not answer its TCP probes, and are not DOWN
 */
public record DataPathReport(boolean hasSlowCommits, List<Long> unreachableDiskIds) {
  private static final int MAX_UNREACHABLE_COUNT = 8;

  public DataPathReport {
    unreachableDiskIds = unreachableDiskIds.stream().limit(MAX_UNREACHABLE_COUNT).toList();
  }

  /** A list of the maximum length may be truncated, so it shows no co-replica to be reachable. */
  public boolean canReach(long diskId) {
    return unreachableDiskIds.size() < MAX_UNREACHABLE_COUNT
        && !unreachableDiskIds.contains(diskId);
  }

  static DataPathReport decode(ByteSource source) {
    return new DataPathReport(
        source.getBoolean(),
        Stream.generate(source::getLong).limit(source.getUnsignedByte()).toList());
  }

  void encode(ByteSink sink) {
    sink.putBoolean(hasSlowCommits).putByte(unreachableDiskIds.size());
    unreachableDiskIds.forEach(sink::putLong);
  }
}
