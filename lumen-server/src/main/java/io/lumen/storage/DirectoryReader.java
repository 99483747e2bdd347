package io.lumen.storage;

import io.lumen.protocol.Partitions;
import io.lumen.protocol.Positions;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records that a stopped node would load, from a data directory of any released format.
 * It changes no file. It replays the log once for each range of partitions that fits its memory
 * limit; a single partition may exceed that limit.
 */
public final class DirectoryReader implements AutoCloseable {
  public static final long DEFAULT_MEMORY_LIMIT_BYTES = 512L << 20;

  private static final StorageConfig CONFIG = StorageConfig.SMALL;

  private final ReadOnlyDisk disk;
  private final long memoryLimitBytes;
  private final long logId;
  private final boolean isConverted;
  private final @Nullable String damage;
  private final @Nullable Identity identity;
  private Pass pass;

  private DirectoryReader(ReadOnlyDisk disk, long memoryLimitBytes) {
    this.disk = disk;
    this.memoryLimitBytes = memoryLimitBytes;
    Set<String> fileNames = disk.listFiles().keySet();
    if (new Segments(disk.listFiles()).isEmpty()) {
      throw new StorageException(
          "Not a node's data directory, because it has no segment-*.log file: path="
              + disk.getPath(""));
    }
    identity = fileNames.contains(Identity.FILE_NAME) ? Identity.read(disk) : null;
    pass = new Pass(0);
    try {
      LogRecovery recovery =
          pass.replayLog(identity == null ? LogReader.ANY_LOG_ID : identity.logId());
      if (identity != null && recovery.getCommit() == 0) {
        checkNoOtherLog();
      }
      logId = recovery.getLogId();
      isConverted = recovery.getFormatVersion() == CommitHeader.CONVERTED_FORMAT;
      CleanStopMarker marker = CleanStopMarker.findMarker(disk, fileNames, recovery);
      damage =
          recovery.findNewDamage(
              identity == null ? List.of() : identity.knownDamage(),
              marker == null ? 0 : marker.commit());
    } catch (RuntimeException e) {
      pass.table.close();
      throw e;
    }
  }

  /** An identity file from another directory would hide every record. */
  private void checkNoOtherLog() {
    var recovery = new LogRecovery(disk, CONFIG, (_, _) -> {});
    recovery.replay(LogReader.ANY_LOG_ID);
    if (recovery.getCommit() > 0) {
      throw new StorageException(
          "The identity file belongs to another log; move it out of the directory, and try again: path="
              + disk.getPath(Identity.FILE_NAME));
    }
  }

  /**
   * Locks the directory against the start of its node, and replays its log for the first time.
   *
   * @throws StorageException if a node uses it, or it is unreadable, of a later format, or no data
   *     directory
   */
  public static DirectoryReader open(Path directory, long memoryLimitBytes) {
    ReadOnlyDisk disk = ReadOnlyDisk.open(directory);
    try {
      return new DirectoryReader(disk, memoryLimitBytes);
    } catch (RuntimeException e) {
      disk.close();
      throw e;
    }
  }

  /** See {@link RecordStore#isConverted}. */
  public boolean isConverted() {
    return isConverted;
  }

  /** Describes the unreadable commits that no start of the node has found, or returns null. */
  public @Nullable String findDamage() {
    return damage;
  }

  /** Returns whether a start has found unreadable commits, and has taken a new disk ID for that. */
  public boolean hasKnownDamage() {
    return identity != null && !identity.knownDamage().isEmpty();
  }

  /** Returns 0 without an identity file. */
  public long getDiskId() {
    return identity == null ? 0 : identity.diskId();
  }

  /** See {@link RecordStore#getMetadata}. */
  public byte @Nullable [] getMetadata(String key) {
    return pass.metadata.get(key);
  }

  /**
   * Visits the partition's highest version of each key, tombstones and reset markers included, in
   * the current record encoding. Ascending partitions need the fewest replays.
   */
  public void visitPartition(int partition, RecordVisitor visitor) {
    if (!pass.isLoaded(partition)) {
      pass.table.close();
      pass = new Pass(partition);
      pass.replayLog(logId);
    }
    new IntervalQueries(pass.table)
        .visit(Positions.getStart(partition), Positions.getStart(partition + 1), 0, visitor);
  }

  @Override
  public void close() {
    try (disk) {
      pass.table.close();
    }
  }

  /** The partitions {@code [firstPartition, endPartition)}. The end falls while memory is short. */
  private final class Pass {
    final SlabAllocator allocator = new SlabAllocator(Memory.select(CONFIG), CONFIG.pageBytes());
    final RecordTable table = new RecordTable(allocator);
    final MetadataTable metadata = new MetadataTable();
    final TableLoader loader =
        new TableLoader(
            table, null, allocator, metadata, new SerialLoader(this::isLoaded, () -> {}));
    final int firstPartition;
    int endPartition = Partitions.COUNT;

    Pass(int firstPartition) {
      this.firstPartition = firstPartition;
    }

    boolean isLoaded(int partition) {
      return partition >= firstPartition && partition < endPartition;
    }

    LogRecovery replayLog(long expectedLogId) {
      var recovery = new LogRecovery(disk, CONFIG, this::applyCommit);
      recovery.replay(expectedLogId);
      return recovery;
    }

    void applyCommit(CommitHeader header, ByteBuffer payload) {
      loader.applyCommit(header, payload);
      while (allocator.getAllocatedBytes() > memoryLimitBytes
          && endPartition > firstPartition + 1) {
        loader.dropPartition(--endPartition);
      }
    }
  }
}
