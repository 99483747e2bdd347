package io.lumen.repair;

import io.lumen.storage.BackgroundBudget;
import io.lumen.storage.RecordStore;
import io.lumen.storage.RecordVisitor;

/**
 * Visits the records that a range of commits has changed, for one request of a {@link
 * ChangeFetcher} on either side, until the request's cost reaches its limit.
 */
final class ChangeScan {
  /** The index slots of one record take about as long to scan as one byte to transfer. */
  private static final int INDEX_COST_BYTES = 1;

  /** Keeps a nearly exhausted scan from sorting a sub-table for a few records. */
  private static final int MIN_PAGE_RECORDS = 64;

  private final RecordStore store;
  private final long afterCommit;
  private final long throughCommit;
  private final int maxCostBytes;
  private long costBytes;
  private long storedCount;

  /** Records that cleaning has logged again may be visited whatever their commit. */
  ChangeScan(RecordStore store, long afterCommit, long throughCommit, int maxCostBytes) {
    this.store = store;
    this.afterCommit = afterCommit;
    this.throughCommit = throughCommit;
    this.maxCostBytes = maxCostBytes;
  }

  long getCostBytes() {
    return costBytes;
  }

  /** Returns the records of the visited pages, changed or not. */
  long getStoredCount() {
    return storedCount;
  }

  void addCost(int byteCount) {
    costBytes += byteCount;
  }

  boolean isExhausted() {
    return costBytes >= maxCostBytes;
  }

  /**
   * Visits the next page of {@code [from, to)}, and returns its end. A page has at most {@code
   * maxPageBytes}, unless all its records have one position.
   */
  long visitPage(long from, long to, int maxPageBytes, RecordVisitor visitor) {
    long maxRecords = (maxCostBytes - costBytes) / BackgroundBudget.SCAN_COST_BYTES;
    long end =
        store.visitChanges(
            from,
            to,
            afterCommit,
            throughCommit,
            (int) Math.max(MIN_PAGE_RECORDS, maxRecords),
            maxPageBytes,
            (buffer, offset, commit) -> {
              costBytes += BackgroundBudget.SCAN_COST_BYTES;
              visitor.visit(buffer, offset, commit);
            });
    long recordCount = store.countRecords(from, end);
    storedCount += recordCount;
    costBytes += INDEX_COST_BYTES * recordCount;
    return end;
  }
}
