package io.lumen.storage;

import io.lumen.storage.Segments.Segment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds and validates commits through a window of the log. Missing segments read as zeros. */
final class LogReader implements AutoCloseable {
  /** Accepts the commits of any log, because the identity file does not say which one it is. */
  static final long ANY_LOG_ID = 0;

  private static final int MAX_READ_AHEAD_BYTES = 4 << 20;

  private final ReadableDisk disk;
  private final Segments segments;
  private final Memory memory;
  private final int readAheadBytes;
  private long logId;
  private ByteBuffer window;
  private long windowStart;
  private long windowEnd;

  LogReader(ReadableDisk disk, Segments segments, StorageConfig config, long logId) {
    this.disk = disk;
    this.segments = segments;
    this.logId = logId;
    memory = Memory.select(config);
    readAheadBytes = Math.min(config.minSegmentBytes(), MAX_READ_AHEAD_BYTES);
    window = memory.allocate(readAheadBytes, true);
  }

  /**
   * Returns the valid commit with the highest position, and from then on accepts only its log.
   *
   * @param laterHeaders receives each valid header after it, whose payload is invalid
   */
  @Nullable CommitHeader findLastCommit(List<CommitHeader> laterHeaders) {
    for (Segment segment : segments.getAll().reversed()) {
      for (long end = segment.end(); end > segment.start(); end -= Disk.BLOCK_BYTES) {
        long position = end - Disk.BLOCK_BYTES;
        if (position < windowStart || end > windowEnd) {
          fillWindow(Math.max(segment.start(), end - readAheadBytes), end);
        }
        CommitHeader header = readHeader(position);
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
  ByteBuffer getPayload(CommitHeader header) {
    int offset = (int) (header.position() - windowStart) + CommitHeader.BYTES;
    return window.slice(offset, header.getPayloadBytes()).order(ByteOrder.LITTLE_ENDIAN);
  }

  @Override
  public void close() {
    memory.free(window);
  }

  private @Nullable CommitHeader readCommit(long position) {
    CommitHeader header = readHeader(position);
    return header != null && hasValidPayload(header) ? header : null;
  }

  private @Nullable CommitHeader readHeader(long position) {
    require(position, Disk.BLOCK_BYTES);
    CommitHeader header = CommitHeader.decode(window, (int) (position - windowStart));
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
    require(header.position(), header.getSize());
    ByteBuffer payload = getPayload(header);
    int checksum = CommitHeader.computeChecksum(payload, 0, payload.capacity());
    return checksum == header.payloadChecksum();
  }

  private void require(long position, int length) {
    if (position < windowStart || position + length > windowEnd) {
      fillWindow(position, position + length + readAheadBytes - Disk.BLOCK_BYTES);
    }
  }

  /** Moves the window to {@code [from, to)}, and reads only what it did not end with before. */
  private void fillWindow(long from, long to) {
    int keptBytes =
        from >= windowStart && from < windowEnd ? (int) (Math.min(windowEnd, to) - from) : 0;
    if (keptBytes > 0) {
      window.put(0, window, (int) (from - windowStart), keptBytes);
    }
    window = memory.ensureCapacity(window, (int) (to - from), keptBytes);
    windowStart = from;
    windowEnd = to;
    ByteBuffer target = window.slice(keptBytes, (int) (to - from) - keptBytes);
    var parts = segments.split(from + keptBytes, target);
    if (parts.stream().mapToInt(part -> part.data().remaining()).sum() != target.remaining()) {
      for (int offset = 0; offset < target.capacity(); offset += Long.BYTES) {
        target.putLong(offset, 0);
      }
    }
    parts.forEach(part -> disk.read(part.fileName(), part.offset(), part.data()));
  }
}
