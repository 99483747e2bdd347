package io.lumen.backup;

import io.lumen.client.LumenException;
import io.lumen.protocol.Outcome;
import java.util.List;

/**
 * The store that an import writes to. Thread-safe. A method throws {@link LumenException} if a
 * retry may succeed, and {@link BackupException} if none can.
 */
interface ImportTarget {

  /** Returns the stored version of each record's key. */
  List<StoredVersion> readVersions(List<BackupRecord> records);

  /** Writes the records unchanged, and returns the outcome of each. */
  List<Outcome> writeRecords(List<BackupRecord> records);
}
