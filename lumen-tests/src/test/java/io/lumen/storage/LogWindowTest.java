package io.lumen.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.network.WorkerThreads;
import io.lumen.storage.Segments.Segment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class LogWindowTest {
  private static final int EXTENT_BYTES = StorageConfig.TINY.minSegmentBytes();

  /** The second is smaller than an extent, and a gap follows it. The last enables reading ahead. */
  private static final List<Segment> SEGMENTS =
      List.of(
          new Segment(0, 408 << 10),
          new Segment(408 << 10, 416 << 10),
          new Segment(512 << 10, 1L << 30));

  /** Each word of the log holds its position plus 1. */
  private static final class PatternDisk implements ReadableDisk {
    final Map<String, Segment> segmentsByName = new HashMap<>();
    final AtomicLong readBytes = new AtomicLong();
    final long badPosition;

    PatternDisk(long badPosition) {
      this.badPosition = badPosition;
      SEGMENTS.forEach(segment -> segmentsByName.put(segment.getFileName(), segment));
    }

    @Override
    public String getPath(String fileName) {
      return fileName;
    }

    @Override
    public SortedMap<String, Long> listFiles() {
      SortedMap<String, Long> sizes = new TreeMap<>();
      segmentsByName.forEach((name, segment) -> sizes.put(name, segment.getSize()));
      return sizes;
    }

    @Override
    public byte[] readFile(String fileName) {
      throw new UnsupportedOperationException(fileName);
    }

    @Override
    public void read(String fileName, long offset, ByteBuffer target) {
      long start = segmentsByName.get(fileName).start() + offset;
      ByteBuffer words = target.slice().order(ByteOrder.LITTLE_ENDIAN);
      readBytes.addAndGet(words.limit());
      if (badPosition >= start && badPosition < start + words.limit()) {
        throw new StorageException("Bad sector: position=" + badPosition);
      }
      while (words.hasRemaining()) {
        words.putLong(start + words.position() + 1);
      }
    }

    @Override
    public WorkerThreads getReadThreads() {
      return new WorkerThreads(2);
    }

    LogWindow openWindow() {
      return new LogWindow(this, new Segments(listFiles()), StorageConfig.TINY);
    }
  }

  @Test
  void returnsTheBytesOfAnyRangeAfterAnyMove() {
    var random = new SplittableRandom(1);
    try (LogWindow window = new PatternDisk(-1).openWindow()) {
      long position = 0;
      for (int step = 0; step < 2000; step++) {
        int length = Long.BYTES * random.nextInt(random.nextInt(10) == 0 ? 12_000 : 1000);
        if (position > 1 << 20 || random.nextInt(20) == 0) {
          position = (long) Disk.BLOCK_BYTES * random.nextInt(200);
          window.moveBackward(0, position + Disk.BLOCK_BYTES);
        }
        assertRange(window, position, length);
        position += length;
      }
    }
  }

  @Test
  void scanInEitherDirectionReadsEachByteOnce() {
    int logBytes = 4 << 20;
    var disk = new PatternDisk(-1);
    try (LogWindow window = disk.openWindow()) {
      for (long end = logBytes; end > 0; end -= Disk.BLOCK_BYTES) {
        window.moveBackward(0, end);
        assertRange(window, end - Disk.BLOCK_BYTES, Disk.BLOCK_BYTES);
      }
      for (long position = 0; position < logBytes; position += 10_000) {
        assertRange(window, position, 10_000);
      }
    }
    assertThat(disk.readBytes.get()).isBetween(19L * logBytes / 10, 21L * logBytes / 10);
  }

  @Test
  void failedReadThrowsOnlyIfItsExtentIsNeeded() {
    try (LogWindow window = new PatternDisk(2L * EXTENT_BYTES).openWindow()) {
      assertRange(window, 0, 2 * EXTENT_BYTES);
    }
    try (LogWindow window = new PatternDisk(2L * EXTENT_BYTES).openWindow()) {
      assertThatThrownBy(() -> window.readRange(0, 2 * EXTENT_BYTES + 1))
          .isInstanceOf(StorageException.class)
          .hasMessageContaining("Bad sector");
    }
  }

  private static void assertRange(LogWindow window, long position, int length) {
    ByteBuffer expected = ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
    for (long word = position; word < position + length; word += Long.BYTES) {
      boolean isInGap = word >= SEGMENTS.get(1).end() && word < SEGMENTS.get(2).start();
      expected.putLong(isInGap ? 0 : word + 1);
    }
    assertThat(window.readRange(position, length)).isEqualTo(expected.flip());
  }
}
