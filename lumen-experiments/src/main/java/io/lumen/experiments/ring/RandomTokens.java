package io.lumen.experiments.ring;

import io.lumen.protocol.Partitions;
import io.lumen.ring.Ring;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Classic consistent hashing, the alternative that lost in journal/decisions/ring.md. */
public final class RandomTokens {
  private RandomTokens() {}

  /**
   * Returns {@code owners[rack][partition]}: the first node clockwise in each rack, where a node's
   * tokens depend only on its disk ID. A node may own nothing if it has few tokens.
   */
  public static long[][] allocate(List<List<Long>> nodesByRack, int tokensPerNode) {
    long[][] owners = new long[Ring.RACK_COUNT][Partitions.COUNT];
    for (int rack = 0; rack < Ring.RACK_COUNT; rack++) {
      TreeMap<Double, Long> nodesByToken = new TreeMap<>();
      for (long diskId : nodesByRack.get(rack)) {
        new SplittableRandom(diskId)
            .doubles(tokensPerNode, 0, Partitions.COUNT)
            .forEach(token -> nodesByToken.put(token, diskId));
      }
      for (int partition = 0; partition < Partitions.COUNT; partition++) {
        Map.Entry<Double, Long> successor = nodesByToken.ceilingEntry((double) partition);
        owners[rack][partition] =
            (successor == null ? nodesByToken.firstEntry() : successor).getValue();
      }
    }
    return owners;
  }
}
