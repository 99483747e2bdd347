package io.lumen.routing;

import io.lumen.ring.Member;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Keeps senders that have little traffic for each replica set from using a link to each.
 *
 * <p>The replica sets form a square grid. A sender has one relay set in each column, whose homes
 * forward along that column. So with 100 sets a client has 10 active links and a node 18, instead
 * of 100, at the cost of one more hop. A relay never uses a further relay.
 */
final class RelayGrid {
  private RelayGrid() {}

  static int computeWidth(int setCount) {
    return (int) Math.ceil(Math.sqrt(setCount));
  }

  /**
   * Returns the relay set of each replica set, or that set itself if it needs none. A node's relays
   * are in its own row, so that both directions share a link. A client's follow from {@code seed}.
   */
  static int[] computeRelaySets(Ring ring, long localDiskId, long seed) {
    int setCount = ring.getReplicaSets().size();
    int width = computeWidth(setCount);
    List<ReplicaSet> ownSets = ring.findReplicaSets(localDiskId);
    BitSet ownColumns = findColumns(ownSets, width);
    var random = new SplittableRandom(seed);
    int[] relaySets = new int[setCount];
    for (int column = 0; column < width; column++) {
      // The last row may be incomplete.
      int rowCount = (setCount - column + width - 1) / width;
      int row =
          ownSets.isEmpty()
              ? random.nextInt(rowCount)
              : Math.min(ownSets.get(0).index() / width, rowCount - 1);
      for (int index = column; index < setCount; index += width) {
        relaySets[index] = ownColumns.get(column) ? index : row * width + column;
      }
    }
    return relaySets;
  }

  /** Returns the set in the next row of the same column, or in the first row after the last. */
  static int computeNextRowSet(int setIndex, int setCount) {
    int width = computeWidth(setCount);
    return setIndex + width < setCount ? setIndex + width : setIndex % width;
  }

  /** Returns the nodes to which {@code node} usually passes relayed records. */
  static List<Member> findColumnPeers(Ring ring, Member node) {
    int width = computeWidth(ring.getReplicaSets().size());
    BitSet ownColumns = findColumns(ring.findReplicaSets(node.diskId()), width);
    return ring.getReplicaSets().stream()
        .filter(set -> ownColumns.get(set.index() % width))
        .map(set -> set.homes().get(ring.getRacks().indexOf(node.rack())))
        .toList();
  }

  private static BitSet findColumns(List<ReplicaSet> sets, int width) {
    var columns = new BitSet();
    sets.forEach(set -> columns.set(set.index() % width));
    return columns;
  }
}
