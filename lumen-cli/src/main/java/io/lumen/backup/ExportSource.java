package io.lumen.backup;

import io.lumen.backup.BackupRecord.Ambiguity;
import io.lumen.client.RecordList;
import java.io.IOException;
import java.util.stream.IntStream;

/** The records of one export. */
public abstract sealed class ExportSource permits ClusterSource, DirectorySource, KeyListSource {
  /** Passes the latest version of every key to {@code writer} once. */
  abstract void writeRecords(ExportWriter writer) throws IOException;

  /**
   * Writes the selected ones of a cluster's records. A cut-off's export is a bill, and no backup,
   * so it has no rows for deleted keys.
   */
  static void writeRecordList(RecordList records, Selection selection, ExportWriter writer)
      throws IOException {
    if (selection.cutoffTime != null) {
      records.removeAbsent();
    }
    writer.writePage(
        IntStream.range(0, records.size())
            .map(records::getOffset)
            .filter(offset -> selection.includesRecord(records.getBuffer(), offset))
            .mapToObj(
                offset -> BackupRecord.decodeRecord(records.getBuffer(), offset, Ambiguity.NONE))
            .toList());
  }

  /** Returns the finished share of the partitions, from 0 to 1. Callable from any thread. */
  public abstract double getFinishedFraction();
}
