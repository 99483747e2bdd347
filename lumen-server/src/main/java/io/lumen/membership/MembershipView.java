package io.lumen.membership;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** An immutable snapshot of every known node, this one included. Two nodes may share a name. */
public final class MembershipView {
  private final List<NodeInfo> nodes;
  private final long[] diskIds;

  private MembershipView(List<NodeInfo> nodes, long[] diskIds) {
    this.nodes = nodes;
    this.diskIds = diskIds;
  }

  public @Nullable NodeInfo find(long diskId) {
    int index = Arrays.binarySearch(diskIds, diskId);
    return index < 0 ? null : nodes.get(index);
  }

  /** Returns the nodes in disk ID order. */
  public List<NodeInfo> getNodes() {
    return nodes;
  }

  /** Keeps the nodes in order, so that a snapshot costs two array copies. */
  public static final class Builder {
    private final List<NodeInfo> nodes = new ArrayList<>();
    private final LongArrayList diskIds = new LongArrayList();

    /** Adds the node, or replaces the one with its disk ID. */
    public Builder put(NodeInfo node) {
      int index = findIndex(node);
      if (index >= 0) {
        nodes.set(index, node);
      } else {
        nodes.add(-index - 1, node);
        diskIds.addLong(-index - 1, node.diskId());
      }
      return this;
    }

    void remove(NodeInfo node) {
      int index = findIndex(node);
      nodes.remove(index);
      diskIds.removeAt(index);
    }

    public MembershipView build() {
      return new MembershipView(
          Collections.unmodifiableList(new ArrayList<>(nodes)), diskIds.toLongArray());
    }

    private int findIndex(NodeInfo node) {
      return Collections.binarySearch(nodes, node, Comparator.comparingLong(NodeInfo::diskId));
    }
  }
}
