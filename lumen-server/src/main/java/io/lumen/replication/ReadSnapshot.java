package io.lumen.replication;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.ProtocolException;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.storage.RecordStore;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's records for the keys of one read, and the differences that other homes report.
 * Instances are reused.
 *
 * <p>A difference is an int16 index and a flag; if the flag is set, the home's version is newer and
 * its record follows.
 */
final class ReadSnapshot {
  /** The limit on the values of one read; a record more than this still fits in a frame. */
  static final int MAX_BYTES = Frame.MAX_BODY_BYTES / 4;

  /** Every voter has the coordinator's version. */
  private static final int SAME = -1;

  /** A voter has an older version, and none has a newer one. */
  private static final int OLDER = -2;

  private final ByteSink records = new ByteSink(1024);
  private final ByteSink versions = new ByteSink(256);

  private final ByteSink newerRecords = new ByteSink(0);

  /** By key index: an offset in {@link #newerRecords}, {@link #SAME} or {@link #OLDER}. */
  private int[] differences = new int[0];

  private boolean hasDifferences;

  private int count;
  private int chargedBytes;
  private long requiredCommit;

  void load(RecordStore store, RecordBatch keys) {
    records.clear();
    versions.clear();
    newerRecords.clear();
    hasDifferences = false;
    count = keys.getCount();
    requiredCommit = 0;
    store.lookUp(
        keys,
        (index, buffer, offset, commit) -> {
          if (isTooLarge()) {
            return;
          }
          int start = records.getSize();
          if (buffer == null) {
            Records.appendAbsent(records, keys.getBuffer(), keys.getOffset(index));
          } else {
            Records.appendCopy(records, buffer, offset);
            requiredCommit = Math.max(requiredCommit, commit);
          }
          Records.appendVersion(versions, records.getBuffer(), start);
        });
    chargedBytes = getCapacityBytes();
  }

  /** Returns the memory that the snapshot holds now. */
  int getCapacityBytes() {
    return records.getBuffer().capacity()
        + versions.getBuffer().capacity()
        + newerRecords.getBuffer().capacity()
        + differences.length * Integer.BYTES;
  }

  int getCount() {
    return count;
  }

  /** Returns the memory that the snapshot held when it was loaded. */
  int getChargedBytes() {
    return chargedBytes;
  }

  boolean isTooLarge() {
    return records.getSize() > MAX_BYTES;
  }

  /** Returns the commit that makes every local version in the snapshot durable. */
  long getRequiredCommit() {
    return requiredCommit;
  }

  ByteBuffer getRecords() {
    return records.toBuffer();
  }

  ByteBuffer getVersions() {
    return versions.toBuffer();
  }

  void mergeDifferences(ByteBuffer reply) {
    if (!reply.hasRemaining()) {
      return;
    }
    if (!hasDifferences) {
      hasDifferences = true;
      differences = differences.length < count ? new int[2 * count] : differences;
      Arrays.fill(differences, 0, count, SAME);
    }
    for (var source = new ByteSource(reply); source.hasRemaining(); ) {
      int index = source.getUnsignedShort();
      if (index >= count) {
        throw new ProtocolException(
            "Invalid difference: index=%d, keyCount=%d".formatted(index, count));
      }
      int known = differences[index];
      if (source.getBoolean()) {
        ByteBuffer record = source.getRecord();
        if (known < 0 || Records.compareVersions(record, 0, newerRecords.getBuffer(), known) > 0) {
          differences[index] = newerRecords.getSize();
          newerRecords.put(record);
        }
      } else if (known == SAME) {
        differences[index] = OLDER;
      }
    }
  }

  /**
   * Replaces each record by the newest version that any voter holds, and returns those on which the
   * voters disagreed, as a view of {@code writeBack}, or null if there are none.
   */
  @Nullable ByteBuffer resolveDifferences(ByteSink writeBack) {
    if (!hasDifferences) {
      return null;
    }
    writeBack.clear();
    // The version entries are no longer needed, so their buffer holds the local records meanwhile.
    ByteBuffer local = versions.clear().put(records.toBuffer()).getBuffer();
    records.clear();
    for (int index = 0, offset = 0; index < count && !isTooLarge(); index++) {
      int difference = differences[index];
      int start = records.getSize();
      if (difference >= 0) {
        Records.appendCopy(records, newerRecords.getBuffer(), difference);
      } else {
        Records.appendCopy(records, local, offset);
      }
      if (difference != SAME) {
        Records.appendCopy(writeBack, records.getBuffer(), start);
      }
      offset += Records.getSize(local, offset);
    }
    return writeBack.toBuffer();
  }
}
