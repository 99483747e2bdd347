package io.lumen.storage;

import io.lumen.network.WorkerThreads;
import io.lumen.network.WorkerThreads.Job;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Reads the log in extents, and has other threads read the next ones in the direction of its last
 * move. Missing segments read as zeros. A read that fails throws only if its extent is needed.
 */
final class LogWindow implements AutoCloseable {
  static final int MAX_EXTENT_BYTES = 4 << 20;
  static final int MAX_EXTENTS_AHEAD = 8;

  /** Each extent ahead takes this much log, so that a small node starts no thread. */
  private static final int LOG_BYTES_PER_EXTENT_AHEAD = 64 << 20;

  /** The log's bytes {@code [start, end)}, which are valid after its job. */
  private final class Extent {
    final ByteBuffer buffer = memory.allocate(extentBytes, true);
    long start;
    long end;
    @Nullable Job job;
    @Nullable RuntimeException failure;

    void startRead(long from, long to) {
      awaitRead();
      start = from;
      end = to;
      failure = null;
      job = threads.startTasks(1, extentsAhead.isEmpty() ? 0 : 1, _ -> readSegments());
    }

    void awaitRead() {
      if (job != null) {
        job.join();
        job = null;
      }
    }

    private void readSegments() {
      ByteBuffer target = buffer.slice(0, (int) (end - start));
      var parts = segments.split(start, target);
      if (parts.stream().mapToInt(part -> part.data().remaining()).sum() != target.remaining()) {
        for (int offset = 0; offset < target.capacity(); offset += Long.BYTES) {
          target.putLong(offset, 0);
        }
      }
      try {
        parts.forEach(part -> disk.read(part.fileName(), part.offset(), part.data()));
      } catch (RuntimeException e) {
        failure = e;
      }
    }

    boolean contains(long position) {
      return position >= start && position < end;
    }
  }

  private final ReadableDisk disk;
  private final Segments segments;
  private final WorkerThreads threads;
  private final Memory memory;
  private final int extentBytes;
  private final ArrayDeque<Extent> extentsAhead = new ArrayDeque<>();
  private Extent current;

  /** Holds a range that spans extents. */
  private ByteBuffer spanBuffer;

  LogWindow(ReadableDisk disk, Segments segments, StorageConfig config) {
    this.disk = disk;
    this.segments = segments;
    threads = disk.getReadThreads();
    memory = Memory.select(config);
    extentBytes = Math.min(config.minSegmentBytes(), MAX_EXTENT_BYTES);
    current = new Extent();
    spanBuffer = memory.allocate(Disk.BLOCK_BYTES, false);
    long count =
        threads.getWorkerCount() == 0 ? 0 : segments.getTotalBytes() / LOG_BYTES_PER_EXTENT_AHEAD;
    while (extentsAhead.size() < Math.min(count, MAX_EXTENTS_AHEAD)) {
      extentsAhead.add(new Extent());
    }
  }

  /** Moves to the block before {@code end}, for a scan that continues down to {@code minStart}. */
  void moveBackward(long minStart, long end) {
    if (!current.contains(end - 1)) {
      moveTo(end - 1, Math.max(minStart, end - extentBytes), end, -extentBytes);
    }
  }

  /** Returns the bytes from {@code position} on, which are valid until the next call. */
  ByteBuffer readRange(long position, int length) {
    moveForward(position);
    if (position + length <= current.end) {
      return sliceBuffer(current.buffer, (int) (position - current.start), length);
    }
    spanBuffer = memory.ensureCapacity(spanBuffer, length, 0);
    for (int offset = 0, count; offset < length; offset += count) {
      moveForward(position + offset);
      count = (int) Math.min(length - offset, current.end - position - offset);
      spanBuffer.put(offset, current.buffer, (int) (position + offset - current.start), count);
    }
    return sliceBuffer(spanBuffer, 0, length);
  }

  @Override
  public void close() {
    extentsAhead.add(current);
    for (Extent extent : extentsAhead) {
      extent.awaitRead();
      memory.free(extent.buffer);
    }
    memory.free(spanBuffer);
  }

  private static ByteBuffer sliceBuffer(ByteBuffer buffer, int offset, int length) {
    return buffer.slice(offset, length).order(ByteOrder.LITTLE_ENDIAN);
  }

  private void moveForward(long position) {
    if (!current.contains(position)) {
      long start = position & -Disk.BLOCK_BYTES;
      moveTo(position, start, start + extentBytes, extentBytes);
    }
  }

  /**
   * Moves to the next extent if it has {@code position}, and otherwise to {@code [start, end)}.
   * Starts the reads that follow, {@code stride} apart.
   */
  private void moveTo(long position, long start, long end, int stride) {
    Extent next = extentsAhead.peekFirst();
    if (next != null && next.contains(position)) {
      startReadAfter(extentsAhead.getLast(), current, stride);
      extentsAhead.addLast(current);
      current = extentsAhead.removeFirst();
    } else {
      current.startRead(start, end);
      Extent previous = current;
      for (Extent extent : extentsAhead) {
        startReadAfter(previous, extent, stride);
        previous = extent;
      }
    }
    current.awaitRead();
    if (current.failure != null) {
      throw current.failure;
    }
  }

  private void startReadAfter(Extent previous, Extent extent, int stride) {
    long start = stride > 0 ? previous.end : Math.max(0, previous.start + stride);
    extent.startRead(start, stride > 0 ? start + stride : previous.start);
  }
}
