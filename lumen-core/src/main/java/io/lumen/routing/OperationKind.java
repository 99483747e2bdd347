package io.lumen.routing;

import io.lumen.protocol.FrameType;
import io.lumen.protocol.TrafficClass;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The kinds of work for a replica set. Each has its own queue, credit and latency estimate. */
enum OperationKind {
  WRITE(FrameType.REPLICATE, FrameType.WRITE),
  READ(FrameType.READ_RECORDS, FrameType.READ),
  /** Records of other replica sets, which a home of this one passes on; see {@link RelayGrid}. */
  RELAYED_WRITE(null, FrameType.RELAY_WRITE),
  RELAYED_READ(null, FrameType.RELAY_READ),
  LISTING(FrameType.LIST_VERSIONS, FrameType.QUERY);

  /** What a coordinator in this process sends to the homes, or null if it cannot serve this. */
  private final @Nullable FrameType directType;

  /** What asks one home to serve this. */
  private final FrameType forwardedType;

  OperationKind(@Nullable FrameType directType, FrameType forwardedType) {
    this.directType = directType;
    this.forwardedType = forwardedType;
  }

  static OperationKind forRecords(boolean isWrite, boolean isRelayed) {
    if (isRelayed) {
      return isWrite ? RELAYED_WRITE : RELAYED_READ;
    }
    return isWrite ? WRITE : READ;
  }

  boolean isWrite() {
    return this == WRITE || this == RELAYED_WRITE;
  }

  boolean isRelayed() {
    return directType == null;
  }

  TrafficClass getTrafficClass(boolean isDirect) {
    return getFrameType(isDirect).getTrafficClass();
  }

  FrameType getFrameType(boolean isDirect) {
    return Objects.requireNonNull(isDirect ? directType : forwardedType);
  }
}
