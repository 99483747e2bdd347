package io.lumen.routing;

import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Keeps the requests that arrive at arbitrary nodes from using a link between every two of them.
 *
 * <p>The replica sets form a square grid. A node forwards along its row to the column of a key's
 * set, and the node there forwards along that column. So with 100 sets a node has 18 active links
 * instead of 99, at the cost of one more hop.
 */
final class RelayGrid {

  private RelayGrid() {}

  /** Returns, for each replica set, the set to whose homes this disk's router sends its keys. */
  static int[] computeNextSets(Ring ring, long localDiskId, int minSetCount) {
    int setCount = ring.getReplicaSets().size();
    int[] nextSets = IntStream.range(0, setCount).toArray();
    List<ReplicaSet> ownSets = ring.findReplicaSets(localDiskId);
    if (setCount < minSetCount || ownSets.isEmpty()) {
      return nextSets;
    }
    int width = (int) Math.ceil(Math.sqrt(setCount));
    var ownColumns = new BitSet();
    ownSets.forEach(set -> ownColumns.set(set.index() % width));
    int rowStart = ownSets.get(0).index() / width * width;
    for (int index = 0; index < setCount; index++) {
      int relayIndex = rowStart + index % width;
      if (!ownColumns.get(index % width)) {
        // The last row may be incomplete.
        nextSets[index] = relayIndex < setCount ? relayIndex : relayIndex - width;
      }
    }
    return nextSets;
  }
}
