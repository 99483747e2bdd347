package io.lumen.membership;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;

/** The totals of one survey, as heartbeats spread them. The highest version wins. */
record VersionedTotals(long version, ClusterTotals totals) {
  static final VersionedTotals NONE = new VersionedTotals(0, ClusterTotals.ZERO);

  static VersionedTotals decode(ByteSource source) {
    return new VersionedTotals(source.getLong(), ClusterTotals.decode(source));
  }

  void encode(ByteSink sink) {
    totals.encode(sink.putLong(version));
  }
}
