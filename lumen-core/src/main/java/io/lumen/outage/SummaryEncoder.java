package io.lumen.outage;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Records;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Encodes one home's part of a {@link SilentSummary}: a section for each partition that has a
 * silent version or a tombstone. lumen-core/FORMATS.md has the bytes.
 */
public final class SummaryEncoder {
  /** The entry count of a partition whose prefixes did not fit, so that it must be listed. */
  static final int UNCOUNTED = -1;

  private static final int MAX_PREFIX_COUNT = 8 << 10;
  private static final int TARGET_BYTES = 256 << 10;
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private final SilentQuery query;
  private final ByteSink sections = new ByteSink();
  private final Map<ByteBuffer, Prefix> prefixes = new HashMap<>();
  private int encodedPrefixCount;

  // The state of the current partition.
  private final List<Prefix> countedPrefixes = new ArrayList<>();
  private long versionDigest;
  private long keyDigest;
  private boolean hasVersion;
  private boolean isUncounted;

  private static final class Prefix {
    final byte[] bytes;

    /** Its position among the prefixes of the reply, or -1 before it is encoded. */
    int index = -1;

    int count;

    Prefix(ByteBuffer view) {
      bytes = new byte[view.remaining()];
      view.get(0, bytes);
    }
  }

  public SummaryEncoder(SilentQuery query) {
    this.query = query;
  }

  /** Adds a silent version or a tombstone of the current partition. */
  public void addVersion(ByteBuffer buffer, int offset) {
    long keyHash = Records.hashKey(buffer, offset);
    boolean isTombstone = Records.isTombstone(buffer, offset);
    hasVersion = true;
    versionDigest +=
        HASHER.hashLongLongLongToLong(
            HASHER.hashLongLongToLong(
                keyHash, Records.getGeneration(buffer, offset) << 1 | (isTombstone ? 1 : 0)),
            Records.getSequence(buffer, offset),
            Records.getValueHash(buffer, offset));
    if (!isTombstone) {
      keyDigest += keyHash;
      countPrefix(query.slicePrefix(buffer, offset));
    }
  }

  private void countPrefix(ByteBuffer view) {
    Prefix prefix = prefixes.get(view);
    if (prefix == null) {
      if (prefixes.size() == MAX_PREFIX_COUNT) {
        isUncounted = true;
        return;
      }
      prefix = new Prefix(view);
      prefixes.put(ByteBuffer.wrap(prefix.bytes), prefix);
    }
    if (prefix.count++ == 0) {
      countedPrefixes.add(prefix);
    }
  }

  public void endPartition(int partition) {
    if (!hasVersion) {
      return;
    }
    sections.putShort(partition).putLong(versionDigest).putLong(keyDigest);
    sections.putInt(isUncounted ? UNCOUNTED : countedPrefixes.size());
    for (Prefix prefix : countedPrefixes) {
      if (!isUncounted) {
        encodeEntry(prefix);
      }
      prefix.count = 0;
    }
    countedPrefixes.clear();
    versionDigest = 0;
    keyDigest = 0;
    hasVersion = false;
    isUncounted = false;
  }

  private void encodeEntry(Prefix prefix) {
    if (prefix.index < 0) {
      prefix.index = encodedPrefixCount++;
      sections.putShort(prefix.index).putBytes(prefix.bytes);
    } else {
      sections.putShort(prefix.index);
    }
    sections.putInt(prefix.count);
  }

  /** Returns whether the reply should end with the current partition. */
  public boolean isFull() {
    return sections.getSize() >= TARGET_BYTES || prefixes.size() >= MAX_PREFIX_COUNT / 2;
  }

  public ByteBuffer getSections() {
    return sections.toBuffer();
  }
}
