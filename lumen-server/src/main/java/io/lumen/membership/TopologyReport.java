package io.lumen.membership;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;

/**
 * What a node gossips for its witnesses and the proposers of ring changes.
 *
 * @param isVerified whether the witnesses have confirmed the disk, so that it is an acceptor
 * @param copyStepCount the successful copy requests of this run
 * @param supportedFeatureLevel the highest that this run's release supports
 * @param recordedFeatureLevel durable: no later run of this disk supports less
 * @param recoveredCommit the commit number that this run found on its disk
 */
public record TopologyReport(
    boolean isVerified,
    int copyStepCount,
    int supportedFeatureLevel,
    int recordedFeatureLevel,
    long recoveredCommit) {
  /** The report of a node that was not heard of. */
  public static final TopologyReport NONE = new TopologyReport(false, 0, 0, 0, 0);

  /** Returns the report with which a run begins to gossip. */
  public static TopologyReport createInitial(int supportedFeatureLevel) {
    return new TopologyReport(false, 0, supportedFeatureLevel, 0, 0);
  }

  static TopologyReport decode(ByteSource source) {
    return new TopologyReport(
        source.getBoolean(),
        source.getInt(),
        source.getUnsignedShort(),
        source.getUnsignedShort(),
        source.getLong());
  }

  void encode(ByteSink sink) {
    sink.putBoolean(isVerified).putInt(copyStepCount);
    sink.putShort(supportedFeatureLevel).putShort(recordedFeatureLevel).putLong(recoveredCommit);
  }
}
