package io.lumen.repair;

import io.lumen.protocol.ByteSink;
import io.lumen.repair.Fingerprinter.Scope;
import io.lumen.storage.BackgroundBudget;
import io.lumen.storage.ChangePage;
import io.lumen.storage.ChangeReader;

/**
 * Finds the records that a range of commits has changed, for one request of a {@link ChangeFetcher}
 * on either side, until the request's cost reaches its limit.
 */
final class ChangeScan {
  /** The index slots of one record take about as long to scan as one byte to transfer. */
  private static final int INDEX_COST_BYTES = 1;

  /** This many bytes take about as long to hash as one byte to transfer. */
  private static final int HASHED_BYTES_PER_COST_BYTE = 8;

  /** Keeps a nearly exhausted scan from sorting a sub-table for a few records. */
  private static final int MIN_PAGE_RECORDS = 64;

  private final Fingerprinter fingerprinter;
  private final boolean hashesValues;
  private final long afterCommit;
  private final long throughCommit;
  private final int maxCostBytes;
  private final ByteSink copy = new ByteSink();
  private long costBytes;
  private long changedCount;
  private long storedCount;

  /** Records that cleaning has logged again may be found whatever their commit. */
  ChangeScan(Fingerprinter fingerprinter, long afterCommit, long throughCommit, int maxCostBytes) {
    this.fingerprinter = fingerprinter;
    this.afterCommit = afterCommit;
    this.throughCommit = throughCommit;
    this.maxCostBytes = maxCostBytes;
    hashesValues = fingerprinter.scope() != Scope.VERSION;
  }

  long getCostBytes() {
    return costBytes;
  }

  long getChangedCount() {
    return changedCount;
  }

  /** Returns the records of the collected pages, changed or not. */
  long getStoredCount() {
    return storedCount;
  }

  void addCost(long byteCount) {
    costBytes += byteCount;
  }

  boolean isExhausted() {
    return costBytes >= maxCostBytes;
  }

  /** Returns the next page of {@code [from, to)}. */
  ChangePage collectPage(ChangeReader reader, long from, long to) {
    int maxRecords =
        Math.max(
            MIN_PAGE_RECORDS, (int) (maxCostBytes - costBytes) / BackgroundBudget.SCAN_COST_BYTES);
    int maxBytes =
        hashesValues
            ? maxRecords * BackgroundBudget.SCAN_COST_BYTES * HASHED_BYTES_PER_COST_BYTE
            : Integer.MAX_VALUE;
    ChangePage page =
        reader.collectChanges(from, to, afterCommit, throughCommit, maxRecords, maxBytes);
    long recordCount = reader.countRecords(from, page.getEnd());
    changedCount += page.getCount();
    storedCount += recordCount;
    costBytes +=
        (long) BackgroundBudget.SCAN_COST_BYTES * page.getCount() + INDEX_COST_BYTES * recordCount;
    return page;
  }

  /** Returns the fingerprint of each record of {@code page}. */
  long[] computeFingerprints(ChangePage page) {
    long[] fingerprints = new long[page.getCount()];
    page.visitIndexes(
        hashesValues,
        index ->
            fingerprints[index] =
                hashesValues
                    ? hashRecord(page, index)
                    : page.hashVersion(index, fingerprinter.keyedHash()));
    return fingerprints;
  }

  private long hashRecord(ChangePage page, int index) {
    page.appendRecord(index, copy.clear());
    costBytes +=
        Math.max(0, copy.getSize() / HASHED_BYTES_PER_COST_BYTE - BackgroundBudget.SCAN_COST_BYTES);
    return fingerprinter.computeFingerprint(copy.getBuffer(), 0);
  }
}
