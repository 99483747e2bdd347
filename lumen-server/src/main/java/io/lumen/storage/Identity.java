package io.lumen.storage;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The content of the identity file. See lumen-server/FORMATS.md.
 *
 * @param knownDamage the unreadable parts of the log that the disk already had when it took this
 *     disk ID, and that therefore lost nothing that was acknowledged under it
 * @param original what a declared move would have kept, if the directory took this disk ID only
 *     because it is a copy of a cleanly stopped one
 * @param formerDiskIds the directory's earlier disk IDs, newest first; 0 stands for a lost identity
 */
record Identity(
    String nodeName,
    String rack,
    long diskId,
    long logId,
    String fingerprint,
    List<LogRange> knownDamage,
    @Nullable CleanStop original,
    List<Long> formerDiskIds) {
  static final String FILE_NAME = "identity";
  static final int FORMAT_VERSION = 2;

  private static final int MAGIC = 0x4E4D554C; // "LUMN"
  private static final int MIN_BYTES = 3 * Integer.BYTES;
  private static final int MAX_FORMER_DISK_ID_COUNT = 32;

  /** Release 0.2.0 reads the bytes after the ranges as a clean stop. No log has this commit. */
  private static final CleanStop NO_ORIGINAL = new CleanStop(0, -1);

  /** The log positions {@code [from, to)}. */
  record LogRange(long from, long to) {
    /** As known damage, it stands for lost commits of which the log has no trace. */
    static final LogRange EMPTY = new LogRange(0, 0);

    boolean contains(LogRange other) {
      return from <= other.from && other.to <= to;
    }
  }

  /** The disk ID and the last commit of a directory at a clean stop. */
  record CleanStop(long diskId, long commit) {}

  static void checkFormatVersion(int formatVersion, String path) {
    if (formatVersion < Format1.VERSION || formatVersion > CommitHeader.CONVERTED_FORMAT) {
      throw new StorageException(
          "Unsupported format; run the release that wrote it: path=%s, formatVersion=%d, supported=%d to %d"
              .formatted(path, formatVersion, Format1.VERSION, CommitHeader.CONVERTED_FORMAT));
    }
  }

  /** Returns the stored identity, or null if the file is damaged. */
  static @Nullable Identity read(ReadableDisk disk) {
    ByteBuffer buffer = ByteBuffer.wrap(disk.readFile(FILE_NAME)).order(ByteOrder.LITTLE_ENDIAN);
    int checksumOffset = buffer.capacity() - Integer.BYTES;
    if (buffer.capacity() < MIN_BYTES
        || buffer.getInt(0) != MAGIC
        || buffer.getInt(checksumOffset)
            != CommitHeader.computeChecksum(buffer, 0, checksumOffset)) {
      return null;
    }
    ByteSource source = new ByteSource(buffer.position(Integer.BYTES).limit(checksumOffset));
    checkFormatVersion(source.getInt(), disk.getPath(FILE_NAME));
    return new Identity(
        source.getString(),
        source.getString(),
        source.getLong(),
        source.getLong(),
        source.getString(),
        readRanges(source),
        readOriginal(source),
        readFormerDiskIds(source));
  }

  void write(Disk disk) {
    ByteSink sink = new ByteSink().putInt(MAGIC).putInt(FORMAT_VERSION);
    sink.putString(nodeName).putString(rack).putLong(diskId).putLong(logId).putString(fingerprint);
    sink.putInt(knownDamage.size());
    knownDamage.forEach(range -> sink.putLong(range.from()).putLong(range.to()));
    if (original != null || !formerDiskIds.isEmpty()) {
      CleanStop stop = original == null ? NO_ORIGINAL : original;
      sink.putLong(stop.diskId()).putLong(stop.commit());
    }
    formerDiskIds.forEach(sink::putLong);
    sink.putInt(CommitHeader.computeChecksum(sink.getBuffer(), 0, sink.getSize()));
    disk.writeFile(FILE_NAME, sink.toArray());
  }

  Identity withDiskId(long newDiskId) {
    return new Identity(
        nodeName,
        rack,
        newDiskId,
        logId,
        fingerprint,
        knownDamage,
        null,
        listFormerDiskIds(newDiskId));
  }

  /** Returns the former disk IDs of the identity that follows this one with {@code nextDiskId}. */
  List<Long> listFormerDiskIds(long nextDiskId) {
    return Stream.concat(Stream.of(diskId), formerDiskIds.stream())
        .filter(it -> it != nextDiskId)
        .limit(MAX_FORMER_DISK_ID_COUNT)
        .toList();
  }

  private static @Nullable CleanStop readOriginal(ByteSource source) {
    CleanStop stop =
        source.hasRemaining() ? new CleanStop(source.getLong(), source.getLong()) : NO_ORIGINAL;
    return stop.equals(NO_ORIGINAL) ? null : stop;
  }

  private static List<Long> readFormerDiskIds(ByteSource source) {
    List<Long> diskIds = new ArrayList<>();
    while (source.hasRemaining()) {
      diskIds.add(source.getLong());
    }
    return List.copyOf(diskIds);
  }

  private static List<LogRange> readRanges(ByteSource source) {
    List<LogRange> ranges = new ArrayList<>();
    for (int count = source.getCount(); count > 0; count--) {
      ranges.add(new LogRange(source.getLong(), source.getLong()));
    }
    return ranges;
  }
}
