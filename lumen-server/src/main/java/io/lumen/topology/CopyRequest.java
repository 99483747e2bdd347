package io.lumen.topology;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.ring.Member;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/** What one new home would copy in a planned ring change: the body of CHECK_COPY. */
record CopyRequest(List<Part> parts) {
  /** One replica set, with its old homes that are not lost. */
  record Part(List<Long> sourceDiskIds, List<PartitionRange> ranges) {}

  static CopyRequest create(List<ReplicaSet> sets) {
    return new CopyRequest(
        sets.stream().map(set -> new Part(findSources(set), set.ranges())).toList());
  }

  private static List<Long> findSources(ReplicaSet set) {
    return set.homes().subList(0, Ring.RACK_COUNT).stream()
        .filter(home -> home.transition() != Member.Transition.LOST)
        .map(Member::diskId)
        .toList();
  }

  static CopyRequest decode(ByteSource source) {
    return new CopyRequest(
        Stream.generate(() -> decodePart(source)).limit(source.getCount()).toList());
  }

  private static Part decodePart(ByteSource source) {
    return new Part(
        Stream.generate(source::getLong).limit(source.getCount()).toList(),
        PartitionRange.decodeRanges(source));
  }

  ByteBuffer encode() {
    var sink = new ByteSink().putInt(parts.size());
    for (Part part : parts) {
      sink.putInt(part.sourceDiskIds().size());
      part.sourceDiskIds().forEach(sink::putLong);
      PartitionRange.encodeRanges(sink, part.ranges());
    }
    return sink.toBuffer();
  }
}
