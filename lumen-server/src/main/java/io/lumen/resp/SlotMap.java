package io.lumen.resp;

import io.lumen.protocol.Partitions;
import io.lumen.ring.Member;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.math.BigInteger;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Assigns each slot to one of its homes, for one client. See journal/decisions/slot-maps.md.
 *
 * <p>In a small cluster the three homes of an arc take a third each. In a larger one the client's
 * rack takes all of it, so that the client fills a third as many packets. In both, the slots of an
 * unavailable home are divided evenly between the other two.
 */
final class SlotMap {
  /** From here on, a rack is three nodes, so even a single client is served by several. */
  private static final int MIN_MEMBERS_FOR_RACK_MAPS = 9;

  /** Consecutive slots of one master, which is null if none of their homes is available. */
  record Range(int first, int last, @Nullable Member master) {}

  private final @Nullable Member[] masters = new Member[Partitions.COUNT];
  private final Predicate<Member> isAvailable;

  private SlotMap(Predicate<Member> isAvailable) {
    this.isAvailable = isAvailable;
  }

  /**
   * Returns a client's rack index. It depends on no state, so every node gives the same map at each
   * refresh. Consecutive addresses, and names with consecutive numbers, are spread exactly.
   */
  static int computeRackIndex(InetAddress clientAddress, byte @Nullable [] clientName) {
    BigInteger name = clientName == null ? BigInteger.ZERO : new BigInteger(1, clientName);
    return new BigInteger(1, clientAddress.getAddress())
        .add(name)
        .mod(BigInteger.valueOf(Ring.RACK_COUNT))
        .intValue();
  }

  /** Returns the ranges of all slots in ascending order, for a client of {@code rackIndex}. */
  static List<Range> computeRanges(Ring ring, int rackIndex, Predicate<Member> isAvailable) {
    var map = new SlotMap(isAvailable);
    boolean isRackMap = ring.getMembers().size() >= MIN_MEMBERS_FOR_RACK_MAPS;
    for (ReplicaSet set : ring.getReplicaSets()) {
      for (PartitionRange arc : set.ranges()) {
        if (isRackMap) {
          map.assignSlots(arc, set, rackIndex);
        } else {
          for (int homeIndex = 0; homeIndex < Ring.RACK_COUNT; homeIndex++) {
            map.assignSlots(getPart(arc, homeIndex, Ring.RACK_COUNT), set, homeIndex);
          }
        }
      }
    }
    if (isRackMap) {
      // Clients refresh from the nodes of their map, so one of those must outlast the rack.
      map.assignSlots(
          new PartitionRange(0, 0), ring.getReplicaSet(0), (rackIndex + 1) % Ring.RACK_COUNT);
    }
    return map.mergeRanges();
  }

  private void assignSlots(PartitionRange slots, ReplicaSet set, int preferredHomeIndex) {
    Member preferred = set.homes().get(preferredHomeIndex);
    List<Member> chosen =
        isAvailable.test(preferred)
            ? List.of(preferred)
            : set.homes().stream().limit(Ring.RACK_COUNT).filter(isAvailable).toList();
    for (int index = 0; index < chosen.size(); index++) {
      PartitionRange part = getPart(slots, index, chosen.size());
      Arrays.fill(masters, part.first(), part.last() + 1, chosen.get(index));
    }
  }

  /** Returns one of {@code partCount} equal parts, which is empty if the range is too short. */
  private static PartitionRange getPart(PartitionRange range, int partIndex, int partCount) {
    return new PartitionRange(
        range.first() + range.getSize() * partIndex / partCount,
        range.first() + range.getSize() * (partIndex + 1) / partCount - 1);
  }

  private List<Range> mergeRanges() {
    List<Range> ranges = new ArrayList<>();
    int first = 0;
    for (int slot = 1; slot <= Partitions.COUNT; slot++) {
      if (slot == Partitions.COUNT || !Objects.equals(masters[slot], masters[first])) {
        ranges.add(new Range(first, slot - 1, masters[first]));
        first = slot;
      }
    }
    return ranges;
  }
}
