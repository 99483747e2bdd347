package io.lumen.membership;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;

/**
 * The part of a {@link NodeReport} that describes the timing of its node.
 *
 * @param plannedPartitionCount the partitions of the node's latest catch-up or copy
 * @param remainingSeconds an estimate for that work, or {@link #UNKNOWN_SECONDS}
 */
public record TimingReport(int plannedPartitionCount, int remainingSeconds, PauseReport pauses) {
  public static final int UNKNOWN_SECONDS = -1;

  static TimingReport decode(ByteSource source) {
    return new TimingReport(source.getUnsignedShort(), source.getInt(), PauseReport.decode(source));
  }

  void encode(ByteSink sink) {
    pauses.encode(sink.putShort(plannedPartitionCount).putInt(remainingSeconds));
  }
}
