package io.lumen.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Stores the highest version of each key, with the outcomes of a cluster. */
class MemoryTarget implements ImportTarget {
  private final Map<String, BackupRecord> recordsByKey = new HashMap<>();

  @Override
  public void checkGenerationSupport() {}

  @Override
  public synchronized List<KeyVersion> readVersions(List<BackupRecord> records) {
    return records.stream()
        .map(record -> recordsByKey.get(decodeKey(record)))
        .map(stored -> stored == null ? KeyVersion.NEVER_WRITTEN : stored.getVersion())
        .toList();
  }

  @Override
  public List<Outcome> writeRecords(List<BackupRecord> records) {
    return records.stream().map(this::writeRecord).toList();
  }

  private synchronized Outcome writeRecord(BackupRecord record) {
    BackupRecord stored = recordsByKey.get(decodeKey(record));
    int order = stored == null ? 1 : record.getVersion().compareTo(stored.getVersion());
    if (order > 0) {
      recordsByKey.put(decodeKey(record), record);
      return Outcome.SAVED;
    } else if (order == 0) {
      boolean isDuplicate = Arrays.equals(record.reading().value(), stored.reading().value());
      return isDuplicate ? Outcome.SAVED : Outcome.CONFLICT;
    }
    return record.generation() < stored.generation()
        ? Outcome.STALE_GENERATION
        : Outcome.SUPERSEDED;
  }

  /** Returns the text of each key's version. */
  synchronized Map<String, String> listVersions() {
    Map<String, String> versions = new TreeMap<>();
    recordsByKey.forEach((key, record) -> versions.put(key, record.getVersion().toString()));
    return versions;
  }

  private static String decodeKey(BackupRecord record) {
    return new String(record.reading().key(), UTF_8);
  }
}
