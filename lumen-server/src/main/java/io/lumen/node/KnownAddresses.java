package io.lumen.node;

import io.lumen.network.Address;
import io.lumen.peer.NodeContext;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import io.lumen.storage.RecordStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Stores a few addresses, so that a node finds its cluster when its seeds are gone: those of its
 * co-replicas and, because replica sets may be disjoint, of its successors in the member list.
 */
final class KnownAddresses {
  private static final String METADATA_KEY = "addresses";
  private static final int SUCCESSOR_COUNT = 6;

  private KnownAddresses() {}

  static List<Address> load(RecordStore store) {
    List<Address> addresses = new ArrayList<>();
    byte[] stored = store.getMetadata(METADATA_KEY);
    for (var source = new ByteSource(stored == null ? new byte[0] : stored);
        source.hasRemaining(); ) {
      addresses.add(Address.decode(source));
    }
    return addresses;
  }

  static void storeIfChanged(NodeContext context, Ring ring) {
    Set<Member> members = selectMembers(ring, context.getDiskId());
    List<Address> addresses = new ArrayList<>();
    for (Member member : members) {
      Address address = context.directory.findAddress(member.diskId());
      if (address != null) {
        addresses.add(address);
      }
    }
    if (addresses.size() < members.size()) {
      // A member that was not heard of in this run may still have one of the stored addresses.
      addresses.addAll(load(context.store));
    }
    var sink = new ByteSink();
    addresses.stream().distinct().limit(2L * members.size()).forEach(it -> it.encode(sink));
    byte[] encoded = sink.toArray();
    if (encoded.length > 0 && !Arrays.equals(encoded, context.store.getMetadata(METADATA_KEY))) {
      context.store.putMetadata(METADATA_KEY, encoded);
    }
  }

  private static Set<Member> selectMembers(Ring ring, long ownDiskId) {
    Set<Member> selected = new LinkedHashSet<>(ring.findCoReplicas(ownDiskId));
    Stream.concat(ring.getMembers().stream(), ring.getMembers().stream())
        .dropWhile(member -> member.diskId() != ownDiskId)
        .filter(member -> member.diskId() != ownDiskId)
        .limit(SUCCESSOR_COUNT)
        .forEachOrdered(selected::add);
    return selected;
  }
}
