package io.lumen.membership;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node's answer to a {@link Survey}. The constructor truncates it to fit one datagram.
 *
 * @param hasStarted whether it votes, and has kept up with its co-replicas since it began to
 * @param pausedDiskIds the nodes that it observes, whose kernel answers while they are silent
 * @param timing null if the answer has none
 */
public record NodeReport(
    boolean hasStarted,
    String activity,
    int pendingPartitionCount,
    Usage usage,
    ClusterTotals share,
    List<Long> pausedDiskIds,
    DataPathReport dataPath,
    @Nullable TimingReport timing) {
  /** Begins the activity of such a node, because release 0.4.0 rejects a further field. */
  public static final String CUTOFF_DEFICIT_PREFIX = "lacking records of cut-offs; ";

  private static final int MAX_ACTIVITY_LENGTH = 180;
  private static final int MAX_ACTIVITY_BYTES = 2 * MAX_ACTIVITY_LENGTH;
  private static final int MAX_PAUSED_COUNT = 8;

  /** What a node's store holds and uses. */
  public record Usage(
      long recordCount,
      long memoryBytes,
      long memoryLimitBytes,
      long diskBytes,
      long freeDiskBytes) {}

  public NodeReport {
    activity = activity.substring(0, Math.min(activity.length(), MAX_ACTIVITY_LENGTH));
    while (activity.getBytes(UTF_8).length > MAX_ACTIVITY_BYTES) {
      activity = activity.substring(0, activity.length() - 1);
    }
    pausedDiskIds = pausedDiskIds.stream().limit(MAX_PAUSED_COUNT).toList();
  }

  /**
   * Returns whether the node has yet to copy a closed cut-off, or the other homes' open answers.
   */
  public boolean lacksCutoffRecords() {
    return activity.startsWith(CUTOFF_DEFICIT_PREFIX);
  }

  static NodeReport decode(ByteSource source, boolean hasTiming) {
    return new NodeReport(
        source.getBoolean(),
        source.getString(),
        source.getUnsignedShort(),
        new Usage(
            source.getLong(),
            source.getLong(),
            source.getLong(),
            source.getLong(),
            source.getLong()),
        ClusterTotals.decode(source),
        Stream.generate(source::getLong).limit(source.getUnsignedByte()).toList(),
        DataPathReport.decode(source),
        hasTiming ? TimingReport.decode(source) : null);
  }

  void encode(ByteSink sink) {
    sink.putBoolean(hasStarted).putString(activity).putShort(pendingPartitionCount);
    sink.putLong(usage.recordCount())
        .putLong(usage.memoryBytes())
        .putLong(usage.memoryLimitBytes());
    sink.putLong(usage.diskBytes()).putLong(usage.freeDiskBytes());
    share.encode(sink);
    sink.putByte(pausedDiskIds.size());
    pausedDiskIds.forEach(sink::putLong);
    dataPath.encode(sink);
    if (timing != null) {
      timing.encode(sink);
    }
  }
}
