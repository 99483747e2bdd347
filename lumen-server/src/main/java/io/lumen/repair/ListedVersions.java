package io.lumen.repair;

import io.lumen.protocol.KeyedHash;
import io.lumen.protocol.Records;
import java.nio.ByteBuffer;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/** The version entries that a puller has listed for one interval, indexed by key. */
final class ListedVersions {
  private static final long NOT_LISTED = -1;

  private final ByteBuffer versions;

  /** Null unless the entries are keyed. */
  private final @Nullable KeyedHash hash;

  /** An entry whose key hash is taken is stored under the next free value. */
  private final Long2LongHashMap offsetsByKeyHash = new Long2LongHashMap(NOT_LISTED);

  /** Throws {@link io.lumen.protocol.ProtocolException} if an entry is malformed. */
  ListedVersions(ByteBuffer versions, @Nullable KeyedHash hash) {
    this.versions = versions;
    this.hash = hash;
    for (int offset = 0; offset < versions.limit(); ) {
      int size = Records.checkRecord(versions, offset, versions.limit(), 0);
      offsetsByKeyHash.put(findMapKey(versions, offset), offset);
      offset += size;
    }
  }

  /**
   * Returns whether the record's key is not listed, or is listed with a lower copy. With keyed
   * entries, any other value of the version counts too.
   */
  boolean lacksCopy(ByteBuffer buffer, int offset) {
    int listedOffset = (int) offsetsByKeyHash.get(findMapKey(buffer, offset));
    if (listedOffset == NOT_LISTED) {
      return true;
    } else if (hash == null) {
      return Records.compareCopies(buffer, offset, versions, listedOffset) > 0;
    }
    int order = Records.compareIgnoringValues(buffer, offset, versions, listedOffset);
    return order == 0
        ? hash.computeValueHash(buffer, offset) != Records.getValueHash(versions, listedOffset)
        : order > 0;
  }

  /** Returns the map key that has the record's key, or the free one where it belongs. */
  private long findMapKey(ByteBuffer buffer, int offset) {
    for (long mapKey = Records.hashKey(buffer, offset); ; mapKey++) {
      int listedOffset = (int) offsetsByKeyHash.get(mapKey);
      if (listedOffset == NOT_LISTED
          || Records.haveSameKey(buffer, offset, versions, listedOffset)) {
        return mapKey;
      }
    }
  }
}
