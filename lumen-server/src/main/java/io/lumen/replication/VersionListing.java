package io.lumen.replication;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.GlobPattern;
import io.lumen.protocol.ProtocolException;
import io.lumen.protocol.Records;
import io.lumen.protocol.VersionEncoder;
import io.lumen.storage.RecordStore;
import io.lumen.storage.RecordVisitor;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The version entries of one reply to LIST_VERSIONS, of all keys or of those that match a glob. */
final class VersionListing implements RecordVisitor {
  /** Bounds the records of the listed keys, which the caller reads next. */
  private static final int MAX_RECORD_BYTES = 2 << 20;

  /** Bounds the time for which a reply with few matching keys holds the event loop. */
  private static final int MAX_SCANNED_RECORDS = 16_384;

  private final VersionEncoder encoder;
  private final ByteSink output;
  private final @Nullable GlobPattern pattern;
  private int scannedCount;
  private int listedCount;
  private int recordBytes;

  /** {@code options} is the request after its count. */
  VersionListing(VersionEncoder encoder, ByteSource options, ByteSink output) {
    this.encoder = encoder;
    this.output = output;
    for (int flagIndex = 0; flagIndex < 2 && options.hasRemaining(); flagIndex++) {
      options.getBoolean(); // For the audit log.
    }
    try {
      pattern = options.hasRemaining() ? new GlobPattern(options.getBytes()) : null;
    } catch (IllegalArgumentException e) {
      throw new ProtocolException("Invalid listing: " + e.getMessage());
    }
  }

  /** Appends up to {@code count} entries from {@code from} on, and returns the position reached. */
  long listVersions(RecordStore store, long from, long to, int count) {
    long position = from;
    do {
      long end =
          store.limitInterval(position, to, count - listedCount, MAX_RECORD_BYTES - recordBytes);
      store.visit(position, end, this);
      position = end;
    } while (pattern != null
        && position < to
        && 2 * listedCount < count
        && 2 * recordBytes < MAX_RECORD_BYTES
        && scannedCount < MAX_SCANNED_RECORDS);
    return position;
  }

  @Override
  public void visit(ByteBuffer buffer, int offset, long commit) {
    scannedCount++;
    if (pattern == null || pattern.matchesRecord(buffer, offset)) {
      encoder.appendVersion(output, buffer, offset);
      listedCount++;
      recordBytes += Records.getSize(buffer, offset);
    }
  }
}
