package io.lumen.storage;

import io.lumen.storage.Segments.Segment;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds and validates commits through a window of the log. Missing segments read as zeros. */
final class LogReader implements AutoCloseable {
  /** Accepts the commits of any log, because the identity file does not say which one it is. */
  static final long ANY_LOG_ID = 0;

  private final ReadableDisk disk;
  private final Segments segments;
  private final LogWindow window;
  private long logId;
  private ByteBuffer payload = ByteBuffer.allocate(0);

  LogReader(ReadableDisk disk, Segments segments, StorageConfig config, long logId) {
    this.disk = disk;
    this.segments = segments;
    this.logId = logId;
    window = new LogWindow(disk, segments, config);
  }

  /**
   * Returns the valid commit with the highest position, and from then on accepts only its log.
   *
   * @param laterHeaders receives each valid header after it, whose payload is invalid
   */
  @Nullable CommitHeader findLastCommit(List<CommitHeader> laterHeaders) {
    for (Segment segment : segments.getAll().reversed()) {
      for (long end = segment.end(); end > segment.start(); end -= Disk.BLOCK_BYTES) {
        window.moveBackward(segment.start(), end);
        CommitHeader header = readHeader(end - Disk.BLOCK_BYTES);
        if (header != null) {
          if (hasValidPayload(header)) {
            if (logId == ANY_LOG_ID) {
              checkSingleLog(header);
            }
            logId = header.logId();
            return header;
          }
          laterHeaders.add(header);
        }
      }
    }
    return null;
  }

  /** Without a known log ID, a client's value can imitate a commit, and even carry a ring. */
  private void checkSingleLog(CommitHeader last) {
    for (CommitHeader header = findNextCommit(0, last.position());
        header != null && header.position() < last.position();
        header = findNextCommit(header.getEndPosition(), last.position())) {
      if (header.logId() != last.logId()) {
        throw new StorageException(
            "The identity file is missing or damaged, and the segments have commits of two logs; restore that file, or start with an empty data directory: path=%s, positions=%d and %d"
                .formatted(disk.getPath(Identity.FILE_NAME), header.position(), last.position()));
      }
    }
  }

  /** Returns the first valid commit in {@code [from, to)}, or null. */
  @Nullable CommitHeader findNextCommit(long from, long to) {
    CommitHeader header = readCommit(from);
    if (header != null) {
      return header;
    }
    for (Segment segment : segments.getOverlapping(from, to)) {
      long position = Math.max(from, segment.start());
      for (; position < Math.min(to, segment.end()); position += Disk.BLOCK_BYTES) {
        header = readCommit(position);
        if (header != null) {
          return header;
        }
      }
    }
    return null;
  }

  /** Returns the payload of the commit that was found last, valid until the next search. */
  ByteBuffer getPayload() {
    return payload;
  }

  @Override
  public void close() {
    window.close();
  }

  private @Nullable CommitHeader readCommit(long position) {
    CommitHeader header = readHeader(position);
    return header != null && hasValidPayload(header) ? header : null;
  }

  private @Nullable CommitHeader readHeader(long position) {
    CommitHeader header = CommitHeader.decode(window.readRange(position, Disk.BLOCK_BYTES), 0);
    if (header == null
        || header.position() != position
        || (logId != ANY_LOG_ID && header.logId() != logId)) {
      return null;
    }
    if (header.formatVersion() != CommitHeader.CONVERTED_FORMAT) {
      String fileName = segments.getOverlapping(position, position + 1).getFirst().getFileName();
      Identity.checkFormatVersion(header.formatVersion(), disk.getPath(fileName));
    }
    return header;
  }

  private boolean hasValidPayload(CommitHeader header) {
    payload = window.readRange(header.position() + CommitHeader.BYTES, header.getPayloadBytes());
    int checksum = CommitHeader.computeChecksum(payload, 0, payload.capacity());
    return checksum == header.payloadChecksum();
  }
}
