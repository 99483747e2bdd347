package io.lumen.verify;

import io.lumen.protocol.KeyVersion;
import io.lumen.ring.Member;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;

/**
 * The result of comparing the replicas of every partition.
 *
 * @param differingKeyCount a lower bound unless {@code isComplete}
 * @param examples the first of the differing keys
 * @param unreachableHomes the homes that could not be compared, with the reason for each
 * @param isComplete false if a replica set had so many differences that its comparison stopped
 */
public record Verification(
    int epoch,
    long differingKeyCount,
    SortedSet<Integer> differingPartitions,
    List<Difference> examples,
    Map<Member, String> unreachableHomes,
    boolean isComplete) {
  /** One key, and the version that each reachable home holds. */
  public record Difference(byte[] key, int partition, Map<Member, KeyVersion> versions) {}

  /** Returns whether every home was compared and none differs. */
  public boolean isEqual() {
    return differingKeyCount == 0 && unreachableHomes.isEmpty();
  }
}
