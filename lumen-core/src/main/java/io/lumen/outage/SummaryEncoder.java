package io.lumen.outage;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Records;
import java.nio.ByteBuffer;

/**
 * Encodes one home's part of a {@link SilentSummary}: a section for each partition that has a
 * silent version or a tombstone. lumen-core/FORMATS.md has the bytes.
 */
public final class SummaryEncoder {
  /** The entry count of a partition whose prefixes did not fit, so that it must be listed. */
  static final int UNCOUNTED = -1;

  private static final int TARGET_BYTES = 256 << 10;
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private final ByteSink sections = new ByteSink();
  private final PrefixTable prefixes;

  /** For each prefix ID, its index in the reply plus 1, or 0 before it is encoded. */
  private final char[] replyIndexes = new char[PrefixTable.CAPACITY];

  private int encodedPrefixCount;

  // The state of the current partition.
  private final char[] countedIds = new char[PrefixTable.CAPACITY];
  private final int[] countsById = new int[PrefixTable.CAPACITY];
  private int countedIdCount;
  private long versionDigest;
  private long silentDigest;
  private boolean hasVersion;
  private boolean isUncounted;

  public SummaryEncoder(SilentQuery query) {
    prefixes = new PrefixTable(query.prefixLength());
  }

  /** Returns the contribution of a record or a version entry to a digest. It is protocol. */
  static long hashVersion(ByteBuffer buffer, int offset) {
    long lifeCycle =
        Records.getGeneration(buffer, offset) << 1 | (Records.isTombstone(buffer, offset) ? 1 : 0);
    return HASHER.hashLongLongLongToLong(
        HASHER.hashLongLongToLong(Records.hashKey(buffer, offset), lifeCycle),
        Records.getSequence(buffer, offset),
        Records.getValueHash(buffer, offset));
  }

  /** Adds a silent version or a tombstone of the current partition. */
  public void addVersion(ByteBuffer buffer, int offset) {
    long hash = hashVersion(buffer, offset);
    hasVersion = true;
    versionDigest += hash;
    if (!Records.isTombstone(buffer, offset)) {
      silentDigest += hash;
      countPrefix(prefixes.findOrAddPrefix(buffer, offset));
    }
  }

  private void countPrefix(int id) {
    if (id == PrefixTable.NO_ID) {
      isUncounted = true;
    } else if (countsById[id]++ == 0) {
      countedIds[countedIdCount++] = (char) id;
    }
  }

  public void endPartition(int partition) {
    if (!hasVersion) {
      return;
    }
    sections.putShort(partition).putLong(versionDigest).putLong(silentDigest);
    sections.putInt(isUncounted ? UNCOUNTED : countedIdCount);
    for (int index = 0; index < countedIdCount; index++) {
      if (!isUncounted) {
        encodeEntry(countedIds[index]);
      }
      countsById[countedIds[index]] = 0;
    }
    countedIdCount = 0;
    versionDigest = 0;
    silentDigest = 0;
    hasVersion = false;
    isUncounted = false;
  }

  private void encodeEntry(int id) {
    if (replyIndexes[id] == 0) {
      sections.putShort(encodedPrefixCount).putBytes(prefixes.getPrefix(id));
      replyIndexes[id] = (char) ++encodedPrefixCount;
    } else {
      sections.putShort(replyIndexes[id] - 1);
    }
    sections.putInt(countsById[id]);
  }

  /** Returns whether the reply should end with the current partition. */
  public boolean isFull() {
    return sections.getSize() >= TARGET_BYTES || prefixes.getSize() >= PrefixTable.CAPACITY / 2;
  }

  public ByteBuffer getSections() {
    return sections.toBuffer();
  }
}
