package io.lumen.storage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Maps the log, one endless sequence of bytes, to segment files named by their first position.
 *
 * <p>Invariant: no commit is written to the last segment. Recovery can therefore tell that the
 * newest written segment is missing: it leaves a gap, or a written segment at the end.
 */
final class Segments {
  record Segment(long start, long end) {
    String getFileName() {
      return "segment-" + HexFormat.of().toHexDigits(start) + ".log";
    }

    long getSize() {
      return end - start;
    }

    /** Returns whether the result of {@link Disk#listFiles} has this segment at its full size. */
    boolean isWholeIn(Map<String, Long> fileSizes) {
      return fileSizes.getOrDefault(getFileName(), 0L) >= getSize();
    }
  }

  private static final Pattern FILE_NAME = Pattern.compile("segment-([0-7][0-9a-f]{12}000)\\.log");

  private final NavigableMap<Long, Segment> segmentsByStart = new TreeMap<>();
  private long totalBytes;
  private long writableEnd;

  /** Finds the segments among the files. A truncated file keeps its whole blocks. */
  Segments(Map<String, Long> fileSizes) {
    fileSizes.forEach(
        (fileName, size) -> {
          Matcher matcher = FILE_NAME.matcher(fileName);
          if (matcher.matches()) {
            long start = HexFormat.fromHexDigitsToLong(matcher.group(1));
            add(new Segment(start, start + (size & -Disk.BLOCK_BYTES)));
          }
        });
  }

  void add(Segment segment) {
    segmentsByStart.put(segment.start(), segment);
    totalBytes += segment.getSize();
    writableEnd = segmentsByStart.lastKey();
  }

  void remove(Segment segment) {
    segmentsByStart.remove(segment.start());
    totalBytes -= segment.getSize();
    writableEnd = isEmpty() ? 0 : segmentsByStart.lastKey();
  }

  boolean isEmpty() {
    return segmentsByStart.isEmpty();
  }

  long getTotalBytes() {
    return totalBytes;
  }

  List<Segment> getAll() {
    return List.copyOf(segmentsByStart.values());
  }

  Segment getFirst() {
    return segmentsByStart.firstEntry().getValue();
  }

  /** Returns the position at which the next segment will start. */
  long getEnd() {
    return isEmpty() ? 0 : segmentsByStart.lastEntry().getValue().end();
  }

  /** Returns the position up to which commits may be written. */
  long getWritableEnd() {
    return writableEnd;
  }

  /** Returns the segments that hold a part of {@code [from, to)}, in order. */
  List<Segment> getOverlapping(long from, long to) {
    Long floor = segmentsByStart.floorKey(from);
    List<Segment> overlapping = new ArrayList<>();
    for (Segment segment : segmentsByStart.subMap(floor == null ? from : floor, to).values()) {
      if (segment.end() > Math.max(from, segment.start())) {
        overlapping.add(segment);
      }
    }
    return overlapping;
  }

  /** Splits {@code data}, which belongs at {@code position}, into its part in each segment. */
  List<Disk.Write> split(long position, ByteBuffer data) {
    long end = position + data.remaining();
    List<Disk.Write> parts = new ArrayList<>(2);
    for (Segment segment : getOverlapping(position, end)) {
      long from = Math.max(position, segment.start());
      int length = (int) (Math.min(end, segment.end()) - from);
      ByteBuffer part = data.slice((int) (from - position), length);
      parts.add(new Disk.Write(segment.getFileName(), from - segment.start(), part));
    }
    return parts;
  }
}
