package io.lumen.membership;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import io.lumen.network.Address;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.ring.Member;
import java.util.Comparator;

/**
 * The gossiped state of one disk ID.
 *
 * <p>Invariant: only the node itself raises its incarnation. Others can only turn the incarnation
 * that they know into DOWN, which the node refutes with a higher one. Records of one disk ID are
 * totally ordered, so merging is commutative and every view converges.
 *
 * @param incarnation starts at 1 in every run; 0 marks a ring member that was not heard of
 * @param accuserDiskId the observer that reached a DOWN verdict, otherwise 0
 * @param problemMask a bit for each {@link Problem} that the node reports
 */
record NodeRecord(
    long diskId,
    long runId,
    long incarnation,
    Status status,
    long accuserDiskId,
    boolean voting,
    int problemMask,
    int copiedEpoch,
    TopologyReport report,
    String name,
    String rack,
    Address address) {

  /** The gossiped state, with its cause. Ordinals are sent: append only. */
  enum Status {
    ALIVE(NodeState.ALIVE, "no observer reports a failure"),
    LAGGING(NodeState.BUSY, "it reports sustained event-loop or fsync lag"),
    STOPPED(NodeState.DOWN, "it announced its shutdown"),
    STALLED(NodeState.DOWN, "it reports that its event loop or disk makes no progress"),
    DISK_RETIRED(NodeState.DOWN, "its process took a new disk ID"),
    REFUSED(NodeState.DOWN, "its port refuses connections or serves another disk ID"),
    UNREACHABLE(NodeState.DOWN, "no heartbeats, and no answer from its kernel"),
    NO_PROGRESS(NodeState.DOWN, "its kernel answers, but its process makes no progress");

    final NodeState state;
    final String description;

    Status(NodeState state, String description) {
      this.state = state;
      this.description = description;
    }

    /** Returns the least time from a fault to this DOWN status, which all profiles share. */
    long getDetectionNanos() {
      return switch (this) {
        case STALLED, NO_PROGRESS -> MembershipConfig.DEFAULT.noProgressNanos();
        case UNREACHABLE -> MembershipConfig.DEFAULT.pauseMarginNanos();
        default -> 0;
      };
    }
  }

  // With these limits, two records and a header fit in one datagram.
  private static final int MAX_LABEL_BYTES = 128;
  private static final int MAX_HOST_BYTES = 255;
  private static final long MAX_INCARNATION = Long.MAX_VALUE / 2;
  private static final Status[] STATUSES = Status.values();
  private static final Comparator<NodeRecord> PRECEDENCE =
      Comparator.comparingLong(NodeRecord::incarnation)
          .thenComparing(NodeRecord::isDown)
          .thenComparingLong(NodeRecord::runId);

  NodeRecord {
    checkText("name", name, MAX_LABEL_BYTES);
    checkText("rack", rack, MAX_LABEL_BYTES);
    checkText("host", address.host(), MAX_HOST_BYTES);
  }

  private static void checkText(String parameter, String text, int maxBytes) {
    int byteCount = text.getBytes(UTF_8).length;
    if (byteCount < 1 || byteCount > maxBytes) {
      throw new IllegalArgumentException(
          "%s must be 1 to %d bytes, but is %d bytes".formatted(parameter, maxBytes, byteCount));
    }
    for (int index = 0; index < text.length(); index++) {
      if (Character.isISOControl(text.charAt(index))) {
        throw new IllegalArgumentException(
            "%s must have no control characters, but has one at index %d"
                .formatted(parameter, index));
      }
    }
  }

  /** Returns the record of a ring member that was not heard of; any real record supersedes it. */
  static NodeRecord createPlaceholder(Member member) {
    return new NodeRecord(
        member.diskId(),
        0,
        0,
        Status.ALIVE,
        0,
        false,
        0,
        0,
        TopologyReport.NONE,
        member.name(),
        member.rack(),
        NodeInfo.UNKNOWN_ADDRESS);
  }

  static NodeRecord decode(ByteSource source) {
    return new NodeRecord(
        source.getLong(),
        source.getLong(),
        decodeIncarnation(source),
        source.getEnum(STATUSES),
        source.getBoolean() ? source.getLong() : 0,
        source.getBoolean(),
        source.getInt(),
        source.getInt(),
        TopologyReport.decode(source),
        source.getString(),
        source.getString(),
        Address.decode(source));
  }

  /** Rejects values so high that a refutation could overflow. */
  private static long decodeIncarnation(ByteSource source) {
    long incarnation = source.getLong();
    if (incarnation < 0 || incarnation > MAX_INCARNATION) {
      throw new IllegalArgumentException(
          "incarnation must be 0 to %d, but is %d".formatted(MAX_INCARNATION, incarnation));
    }
    return incarnation;
  }

  void encode(ByteSink sink) {
    sink.putLong(diskId).putLong(runId).putLong(incarnation).putByte(status.ordinal());
    sink.putBoolean(isAccusation());
    if (isAccusation()) {
      sink.putLong(accuserDiskId);
    }
    sink.putBoolean(voting).putInt(problemMask).putInt(copiedEpoch);
    report.encode(sink);
    sink.putString(name).putString(rack);
    address.encode(sink);
  }

  boolean isDown() {
    return status.state == NodeState.DOWN;
  }

  boolean isPlaceholder() {
    return incarnation == 0;
  }

  /** Returns whether this is a verdict of observers, as opposed to the node's own statement. */
  boolean isAccusation() {
    return accuserDiskId != 0;
  }

  boolean supersedes(NodeRecord other) {
    return PRECEDENCE.compare(this, other) > 0;
  }

  /**
   * Returns this record's share of the view digest. A DOWN record counts as absent, so that nodes
   * may forget it at different times and still agree.
   */
  long computeDigest() {
    return isDown() ? 0 : Hashing.komihash5_0().hashLongLongLongToLong(diskId, runId, incarnation);
  }

  NodeRecord withStatus(long newIncarnation, Status newStatus, long newAccuserDiskId) {
    return new NodeRecord(
        diskId,
        runId,
        newIncarnation,
        newStatus,
        newAccuserDiskId,
        voting,
        problemMask,
        copiedEpoch,
        report,
        name,
        rack,
        address);
  }
}
