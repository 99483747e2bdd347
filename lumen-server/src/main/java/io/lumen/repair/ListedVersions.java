package io.lumen.repair;

import io.lumen.protocol.Records;
import java.nio.ByteBuffer;
import org.agrona.collections.Long2LongHashMap;

/** The version entries that a puller has listed for one interval, indexed by key. */
final class ListedVersions {
  private static final long NOT_LISTED = -1;

  private final ByteBuffer versions;

  /** An entry whose key hash is taken is stored under the next free value. */
  private final Long2LongHashMap offsetsByKeyHash = new Long2LongHashMap(NOT_LISTED);

  /** Throws {@link io.lumen.protocol.ProtocolException} if an entry is malformed. */
  ListedVersions(ByteBuffer versions) {
    this.versions = versions;
    for (int offset = 0; offset < versions.limit(); ) {
      int size = Records.checkRecord(versions, offset, versions.limit(), 0);
      offsetsByKeyHash.put(findMapKey(versions, offset), offset);
      offset += size;
    }
  }

  /** Returns whether the record's key is not listed, or is listed with a lower copy. */
  boolean lacksCopy(ByteBuffer buffer, int offset) {
    int listedOffset = (int) offsetsByKeyHash.get(findMapKey(buffer, offset));
    return listedOffset == NOT_LISTED
        || Records.compareCopies(buffer, offset, versions, listedOffset) > 0;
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
