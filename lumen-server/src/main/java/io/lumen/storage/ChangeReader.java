package io.lumen.storage;

import io.lumen.storage.Entries.ChangeFilter;

/** One thread's queries of the changed records. It is valid until the store changes. */
public final class ChangeReader {
  private final IntervalQueries queries;
  private final long openCommit;
  private final long pendingCommit;
  private final long lastCopiedCommit;

  ChangeReader(
      IntervalQueries queries, long openCommit, long pendingCommit, long lastCopiedCommit) {
    this.queries = queries;
    this.openCommit = openCommit;
    this.pendingCommit = pendingCommit;
    this.lastCopiedCommit = lastCopiedCommit;
  }

  /** See {@link RecordStore#collectChanges}. */
  public ChangePage collectChanges(
      long from, long to, long afterCommit, long throughCommit, int maxRecords, int maxBytes) {
    var filter =
        new ChangeFilter(
            openCommit, afterCommit, Math.min(throughCommit, openCommit), lastCopiedCommit);
    return queries.collectChanges(from, to, filter, pendingCommit, maxRecords, maxBytes);
  }

  public long countRecords(long from, long to) {
    return queries.countRecords(from, to);
  }
}
