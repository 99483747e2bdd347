package io.lumen.membership;

import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An immutable snapshot of every known node, this one included. Two nodes may share a name. */
public final class MembershipView {
  private final List<NodeInfo> nodes;
  private final long[] diskIds;

  /** Takes linear time if {@code nodes} is already in disk ID order. */
  public MembershipView(Collection<NodeInfo> nodes) {
    this.nodes = nodes.stream().sorted(Comparator.comparingLong(NodeInfo::diskId)).toList();
    this.diskIds = this.nodes.stream().mapToLong(NodeInfo::diskId).toArray();
  }

  public @Nullable NodeInfo find(long diskId) {
    int index = Arrays.binarySearch(diskIds, diskId);
    return index < 0 ? null : nodes.get(index);
  }

  /** Returns the nodes in disk ID order. */
  public List<NodeInfo> getNodes() {
    return nodes;
  }
}
