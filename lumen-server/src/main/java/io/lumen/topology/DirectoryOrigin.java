package io.lumen.topology;

import io.lumen.membership.NodeInfo;
import io.lumen.peer.NodeContext;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the member that wrote the records of this data directory.
 *
 * <p>A copied or damaged directory has a new disk ID. Its name does not identify that member,
 * because a replacement has the same name.
 */
final class DirectoryOrigin {
  private static final String JOINER_KEY = "last-joiner";

  private DirectoryOrigin() {}

  /** Call it in the commit that stores {@code ring}. */
  static void recordJoin(NodeContext context, Ring ring) {
    Member self = ring.findMember(context.getDiskId());
    if (self != null && self.isJoining()) {
      context.store.putMetadata(JOINER_KEY, new ByteSink().putLong(self.diskId()).toArray());
    }
  }

  /** Returns whether an aborted join may have added records that {@code origin} never had. */
  static boolean hasAbortedJoin(NodeContext context, Member origin) {
    byte[] value = context.store.getMetadata(JOINER_KEY);
    return value != null && new ByteSource(value).getLong() != origin.diskId();
  }

  /**
   * Returns the origin as a member of the stored ring, or of {@code next} if damage has left no
   * stored ring. Returns null if it is unknown, or no member of that ring.
   */
  static @Nullable Member findMember(NodeContext context, Ring next) {
    Member self = context.currentRing.findSelf();
    if (self != null) {
      return self;
    }
    Ring ring = Objects.requireNonNullElse(context.currentRing.getRing(), next);
    long diskId = findDiskId(context, next);
    return diskId != 0 ? ring.findMember(diskId) : findByName(context, ring);
  }

  /**
   * Returns the directory's latest disk ID that has been a member, or 0 if the identity was lost
   * since. If none has been a member, returns the current one.
   */
  static long findDiskId(NodeContext context, Ring next) {
    Ring stored = context.currentRing.getRing();
    List<Long> formerDiskIds = context.store.getFormerDiskIds();
    return Stream.concat(Stream.of(context.getDiskId()), formerDiskIds.stream())
        .filter(
            it ->
                it == 0 || hasJoined(next, it) || (stored != null && stored.findMember(it) != null))
        .findFirst()
        .orElse(context.getDiskId());
  }

  static boolean hasJoined(Ring ring, long diskId) {
    return Stream.concat(ring.getMembers().stream(), ring.getFormerMembers().stream())
        .anyMatch(it -> it.diskId() == diskId && !it.isJoining());
  }

  /** Without a stored ring, the name is ambiguous if a former member had it too. */
  private static @Nullable Member findByName(NodeContext context, Ring ring) {
    NodeInfo node = context.directory.getView().find(context.getDiskId());
    if (node == null
        || (context.currentRing.getRing() == null
            && ring.getFormerMembers().stream().anyMatch(it -> it.name().equals(node.name())))) {
      return null;
    }
    return ring.findMember(node.name());
  }
}
