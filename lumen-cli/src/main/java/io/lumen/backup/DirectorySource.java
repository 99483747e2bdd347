package io.lumen.backup;

import io.lumen.backup.BackupRecord.Ambiguity;
import io.lumen.protocol.Partitions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ObjIntConsumer;

/** The records in the data directory of a stopped node. It holds one partition at a time. */
public final class DirectorySource extends ExportSource {
  /** Reads a directory, in ascending order of partitions. */
  public interface PartitionReader {
    /** Passes the buffer and the offset of each key's encoded record to {@code visitor}. */
    void visitPartition(int partition, ObjIntConsumer<ByteBuffer> visitor);
  }

  private final PartitionReader reader;
  private final Selection selection;
  private final Ambiguity ambiguity;
  private final AtomicInteger finishedPartitionCount = new AtomicInteger();

  public DirectorySource(PartitionReader reader, Selection selection, boolean isConverted) {
    this.selection = selection;
    this.reader = reader;
    ambiguity = isConverted ? Ambiguity.NONE : Ambiguity.UNCONVERTED_DIRECTORY;
  }

  @Override
  void writeRecords(ExportWriter writer) throws IOException {
    for (int partition = 0; partition < Partitions.COUNT; partition++) {
      List<BackupRecord> records = new ArrayList<>();
      reader.visitPartition(
          partition,
          (buffer, offset) -> {
            if (selectRecord(selection, buffer, offset)) {
              records.add(BackupRecord.decodeRecord(buffer, offset, ambiguity));
            }
          });
      writer.writePage(records);
      finishedPartitionCount.incrementAndGet();
    }
  }

  @Override
  public double getFinishedFraction() {
    return (double) finishedPartitionCount.get() / Partitions.COUNT;
  }
}
