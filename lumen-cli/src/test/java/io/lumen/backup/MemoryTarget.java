package io.lumen.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Stores the highest version of each key, with the outcomes of a cluster. */
class MemoryTarget implements ImportTarget {
  private final Map<String, BackupRecord> recordsByKey = new HashMap<>();
  private final List<BackupRecord> writtenRecords = new ArrayList<>();
  private long unclosedCutoffTime = Long.MAX_VALUE;

  @Override
  public synchronized List<StoredVersion> readVersions(List<BackupRecord> records) {
    return records.stream()
        .map(record -> recordsByKey.get(decodeKey(record)))
        .map(
            stored ->
                stored == null
                    ? new StoredVersion(KeyVersion.NEVER_WRITTEN, 0, false, false)
                    : new StoredVersion(
                        stored.getVersion(),
                        stored.receiveTime(),
                        stored.timeSource() != BackupRecord.TimeSource.RECEIVE_TIME,
                        stored.receiveTime() > unclosedCutoffTime))
        .toList();
  }

  synchronized void setUnclosedCutoffTime(long unixSeconds) {
    unclosedCutoffTime = unixSeconds;
  }

  /** Returns the records that were sent, whatever their outcome. */
  synchronized List<BackupRecord> getWrittenRecords() {
    return List.copyOf(writtenRecords);
  }

  @Override
  public List<Outcome> writeRecords(List<BackupRecord> records) {
    return records.stream().map(this::writeRecord).toList();
  }

  private synchronized Outcome writeRecord(BackupRecord record) {
    writtenRecords.add(record);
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
