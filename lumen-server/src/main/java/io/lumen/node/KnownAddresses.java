package io.lumen.node;

import io.lumen.network.Address;
import io.lumen.peer.NodeContext;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.storage.RecordStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/** Stores the co-replicas' addresses, so that a node finds its cluster when its seeds are gone. */
final class KnownAddresses {
  private static final String METADATA_KEY = "addresses";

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

  static void storeIfChanged(NodeContext context, Collection<Long> diskIds) {
    var sink = new ByteSink();
    for (long diskId : diskIds) {
      Address address = context.findAddress(diskId);
      if (address != null) {
        address.encode(sink);
      }
    }
    byte[] encoded = sink.toArray();
    if (encoded.length > 0 && !Arrays.equals(encoded, context.store.getMetadata(METADATA_KEY))) {
      context.store.putMetadata(METADATA_KEY, encoded);
    }
  }
}
