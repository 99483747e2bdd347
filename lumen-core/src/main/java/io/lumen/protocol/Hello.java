package io.lumen.protocol;

import java.nio.ByteBuffer;

/**
 * The identity that each end of a connection states first. Releases only append fields, so any two
 * can read each other's versions.
 *
 * @param clusterId 0 if the sender knows no ring yet
 * @param diskId 0 from a client
 * @param runId random for each start of a process
 * @param recoveredCommit the commit number that this run found on its disk
 * @param isReceiverRolledBack in a reply: the sender has witnessed a later commit of an earlier run
 *     of the receiver's disk than the one that the receiver recovered
 * @param receiverDiskId in a request: the disk that the sender expects to answer, or 0 for any
 * @param votingEpoch in a reply: the sender's epoch if it votes on all its partitions and takes new
 *     keys, which saves the receiver its first probe; otherwise 0
 * @param witnessed in a request: the highest commit that the sender has seen from the receiver's
 *     disk
 * @param unixMillis a node's clock, or 0 from a client or release 0.3.0
 * @param admitsFurtherLinks in a reply: few handshakes wait at the sender, so a client need not
 *     defer its links to the sender's co-replicas
 * @param medianUnixMillis the median of the three racks' clocks, or 0 if the sender lacks one
 */
public record Hello(
    long clusterId,
    long diskId,
    long runId,
    long recoveredCommit,
    boolean isReceiverRolledBack,
    long receiverDiskId,
    Versions versions,
    int votingEpoch,
    WitnessedCommit witnessed,
    long unixMillis,
    boolean admitsFurtherLinks,
    long medianUnixMillis) {
  /** A commit that a run has reported as durable. */
  public record WitnessedCommit(long runId, long commit) {
    public static final WitnessedCommit NONE = new WitnessedCommit(0, 0);
  }

  private static final int MAGIC = 0x4E4D554C;
  private static final int LAYOUT_VERSION = 1;

  public Hello(
      long clusterId,
      long diskId,
      long runId,
      long recoveredCommit,
      boolean isReceiverRolledBack,
      long receiverDiskId,
      Versions versions,
      int votingEpoch) {
    this(
        clusterId,
        diskId,
        runId,
        recoveredCommit,
        isReceiverRolledBack,
        receiverDiskId,
        versions,
        votingEpoch,
        WitnessedCommit.NONE,
        0,
        false,
        0);
  }

  public Hello withReceiver(long expectedDiskId, WitnessedCommit witnessedCommit) {
    return new Hello(
        clusterId,
        diskId,
        runId,
        recoveredCommit,
        isReceiverRolledBack,
        expectedDiskId,
        versions,
        0,
        witnessedCommit,
        unixMillis,
        admitsFurtherLinks,
        medianUnixMillis);
  }

  public Hello withClock(long nowMillis, long medianMillis) {
    return new Hello(
        clusterId,
        diskId,
        runId,
        recoveredCommit,
        isReceiverRolledBack,
        receiverDiskId,
        versions,
        votingEpoch,
        witnessed,
        nowMillis,
        admitsFurtherLinks,
        medianMillis);
  }

  public Hello withFurtherLinks(boolean isAdmitted) {
    return new Hello(
        clusterId,
        diskId,
        runId,
        recoveredCommit,
        isReceiverRolledBack,
        receiverDiskId,
        versions,
        votingEpoch,
        witnessed,
        unixMillis,
        isAdmitted,
        medianUnixMillis);
  }

  public static Hello forClient(long clusterId) {
    return forClient(clusterId, Versions.CURRENT);
  }

  public static Hello forClient(long clusterId, Versions versions) {
    return new Hello(clusterId, 0, 0, 0, false, 0, versions, 0);
  }

  public static Hello decode(ByteBuffer body) {
    var source = new ByteSource(body);
    int magic = source.getInt();
    int version = source.getInt();
    if (magic != MAGIC || version != LAYOUT_VERSION) {
      throw new ProtocolException(
          "Unsupported handshake: magic=%08x, version=%d, supportedVersion=%d"
              .formatted(magic, version, LAYOUT_VERSION));
    }
    return new Hello(
        source.getLong(),
        source.getLong(),
        source.getLong(),
        source.getLong(),
        source.getBoolean(),
        // Protocol 1 ends here.
        source.hasRemaining() ? source.getLong() : 0,
        source.hasRemaining() ? Versions.decode(source) : Versions.PROTOCOL_1,
        source.hasRemaining() ? source.getInt() : 0,
        source.hasRemaining()
            ? new WitnessedCommit(source.getLong(), source.getLong())
            : WitnessedCommit.NONE,
        source.hasRemaining() ? source.getLong() : 0,
        source.hasRemaining() && source.getBoolean(),
        source.hasRemaining() ? source.getLong() : 0);
  }

  public ByteBuffer encode() {
    ByteSink sink =
        new ByteSink()
            .putInt(MAGIC)
            .putInt(LAYOUT_VERSION)
            .putLong(clusterId)
            .putLong(diskId)
            .putLong(runId)
            .putLong(recoveredCommit)
            .putBoolean(isReceiverRolledBack)
            .putLong(receiverDiskId);
    return versions
        .encode(sink)
        .putInt(votingEpoch)
        .putLong(witnessed.runId())
        .putLong(witnessed.commit())
        .putLong(unixMillis)
        .putBoolean(admitsFurtherLinks)
        .putLong(medianUnixMillis)
        .toBuffer();
  }
}
