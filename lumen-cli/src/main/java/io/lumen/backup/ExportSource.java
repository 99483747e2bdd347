package io.lumen.backup;

import io.lumen.backup.BackupRecord.Ambiguity;
import io.lumen.client.RecordList;
import io.lumen.protocol.ConflictMarkers;
import io.lumen.protocol.Records;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The records of one export. */
public abstract sealed class ExportSource permits ClusterSource, DirectorySource, KeyListSource {
  private Consumer<byte[]> conflictListener =
      _ -> {
        throw new BackupException("A key has a conflict: " + ConflictMarkers.DESCRIPTION);
      };

  /**
   * Makes the export omit each key with a conflict, and pass it to {@code listener} on any thread.
   */
  public void setConflictListener(Consumer<byte[]> listener) {
    conflictListener = listener;
  }

  /** Returns whether a record gets a row. It reports a selected one that has a conflict. */
  boolean selectRecord(Selection selection, ByteBuffer buffer, int offset) {
    if (!selection.includesRecord(buffer, offset)) {
      return false;
    } else if (ConflictMarkers.isMarker(buffer, offset)) {
      conflictListener.accept(Records.copyKey(buffer, offset));
      return false;
    }
    return true;
  }

  /** Passes the latest version of every key to {@code writer} once. */
  abstract void writeRecords(ExportWriter writer) throws IOException;

  /**
   * Writes the selected ones of a cluster's records. A cut-off's export is a bill, and no backup,
   * so it has no rows for deleted keys.
   */
  void writeRecordList(RecordList records, Selection selection, ExportWriter writer)
      throws IOException {
    if (selection.cutoffTime != null) {
      records.removeAbsent();
    }
    writer.writePage(
        IntStream.range(0, records.size())
            .map(records::getOffset)
            .filter(offset -> selectRecord(selection, records.getBuffer(), offset))
            .mapToObj(
                offset -> BackupRecord.decodeRecord(records.getBuffer(), offset, Ambiguity.NONE))
            .toList());
  }

  /** Returns the finished share of the partitions, from 0 to 1. Callable from any thread. */
  public abstract double getFinishedFraction();
}
