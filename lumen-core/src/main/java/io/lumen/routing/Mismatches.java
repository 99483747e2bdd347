package io.lumen.routing;

import io.lumen.client.RecordList;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;

/** Copies of the records of one write that ended with a generation mismatch. */
final class Mismatches {
  final RecordList records;

  /** The index in the request of each of {@link #records}. */
  private final int[] requestIndexes;

  private final BitSet requestIndexSet = new BitSet();

  /** Completes when all records of {@link #takeNewRecords} so far are decided. */
  CompletableFuture<Void> resolution = CompletableFuture.allOf();

  private int takenCount;

  Mismatches(int requestRecordCount) {
    records = new RecordList(requestRecordCount, 0);
    requestIndexes = new int[requestRecordCount];
  }

  void addRecord(RecordList source, int sourceIndex, int requestIndex) {
    requestIndexes[records.size()] = requestIndex;
    requestIndexSet.set(requestIndex);
    records.copyRecord(records.size(), source, sourceIndex);
  }

  int getNewRecordCount() {
    return records.size() - takenCount;
  }

  /** Returns the records that were added since the last call. */
  Mismatches takeNewRecords() {
    var copy = new Mismatches(getNewRecordCount());
    for (; takenCount < records.size(); takenCount++) {
      copy.addRecord(records, takenCount, requestIndexes[takenCount]);
    }
    return copy;
  }

  int getRequestIndex(int index) {
    return requestIndexes[index];
  }

  boolean containsRequestIndex(int requestIndex) {
    return requestIndexSet.get(requestIndex);
  }
}
