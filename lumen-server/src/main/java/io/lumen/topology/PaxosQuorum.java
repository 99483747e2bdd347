package io.lumen.topology;

import io.lumen.ring.Member;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The acceptors that can choose an epoch: more than half, or exactly half if only the other half is
 * within one rack. So a rack with half of the nodes is not needed. Any other half must not count,
 * because it would keep its {@link RingLease} while the other half runs a recovery.
 *
 * <p>Invariant: any two quorums intersect. Two disjoint ones would be the two halves, and each
 * would span more racks than the other.
 */
final class PaxosQuorum {
  private PaxosQuorum() {}

  static boolean isQuorum(List<Member> acceptors, Predicate<Member> isIncluded) {
    long includedCount = acceptors.stream().filter(isIncluded).count();
    return 2 * includedCount > acceptors.size()
        || (2 * includedCount == acceptors.size() && excludesOnlyOneRack(acceptors, isIncluded));
  }

  private static boolean excludesOnlyOneRack(List<Member> acceptors, Predicate<Member> isIncluded) {
    Set<String> includedRacks = new HashSet<>();
    Set<String> excludedRacks = new HashSet<>();
    for (Member acceptor : acceptors) {
      (isIncluded.test(acceptor) ? includedRacks : excludedRacks).add(acceptor.rack());
    }
    return includedRacks.size() > 1 && excludedRacks.size() == 1;
  }
}
