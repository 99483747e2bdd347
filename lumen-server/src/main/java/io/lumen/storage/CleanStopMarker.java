package io.lumen.storage;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.storage.Segments.Segment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Exists only between a clean stop and the next start: as a file, or, if the disk has no space for
 * one, as the first block of a segment beyond the end of the log.
 *
 * @param commit the last durable commit, or 0 if the file is empty
 */
record CleanStopMarker(String fileName, long commit) {
  static final String FILE_NAME = "clean-stop";
  private static final int MAGIC = 0x504F5453; // "STOP"

  static void writeMarker(Disk disk, Segments segments, long logId, long commit) {
    // Release 0.2.0 knows only the file, and an empty one takes no block.
    if (!tryWriteFile(disk, new ByteSink().putLong(commit).toArray())
        && !tryWriteFile(disk, new byte[0])) {
      ByteBuffer block = allocateBlock().putInt(MAGIC).putLong(logId).putLong(commit).clear();
      disk.overwriteBlocks(new Disk.Write(segments.getAll().getLast().getFileName(), 0, block));
    }
  }

  /** Returns the marker of a directory whose log {@code recovery} has replayed, or null. */
  static @Nullable CleanStopMarker findMarker(
      ReadableDisk disk, Set<String> fileNames, LogRecovery recovery) {
    if (fileNames.contains(FILE_NAME)) {
      byte[] content = disk.readFile(FILE_NAME);
      return new CleanStopMarker(
          FILE_NAME, content.length == Long.BYTES ? new ByteSource(content).getLong() : 0);
    }
    for (Segment segment :
        recovery.getSegments().getOverlapping(recovery.getEndPosition(), Long.MAX_VALUE)) {
      ByteBuffer block = allocateBlock();
      disk.read(segment.getFileName(), 0, block);
      if (segment.start() >= recovery.getEndPosition()
          && block.clear().getInt() == MAGIC
          && block.getLong() == recovery.getLogId()) {
        long commit = block.getLong();
        // One commit may have been in flight. Further ones are of release 0.2.0, which keeps the
        // block.
        if (recovery.getCommit() <= commit + 1) {
          return new CleanStopMarker(segment.getFileName(), commit);
        }
      }
    }
    return null;
  }

  void removeMarker(Disk disk) {
    if (fileName.equals(FILE_NAME)) {
      disk.deleteFile(fileName);
    } else {
      disk.zeroRange(fileName, 0, Disk.BLOCK_BYTES);
    }
  }

  private static boolean tryWriteFile(Disk disk, byte[] content) {
    try {
      disk.writeFile(FILE_NAME, content);
      return true;
    } catch (DiskFullException e) {
      return false;
    }
  }

  private static ByteBuffer allocateBlock() {
    return ByteBuffer.allocate(Disk.BLOCK_BYTES).order(ByteOrder.LITTLE_ENDIAN);
  }
}
