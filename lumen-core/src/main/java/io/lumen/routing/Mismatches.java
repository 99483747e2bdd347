package io.lumen.routing;

import io.lumen.client.RecordList;
import java.util.BitSet;

/** Copies of the records of one write that ended with a generation mismatch. */
final class Mismatches {
  final RecordList records;

  /** The index in the request of each of {@link #records}. */
  private final int[] requestIndexes;

  private final BitSet requestIndexSet = new BitSet();

  Mismatches(int requestRecordCount) {
    records = new RecordList(requestRecordCount, 0);
    requestIndexes = new int[requestRecordCount];
  }

  void addRecord(RecordList requestRecords, int requestIndex) {
    requestIndexes[records.size()] = requestIndex;
    requestIndexSet.set(requestIndex);
    records.copyRecord(records.size(), requestRecords, requestIndex);
  }

  int getRequestIndex(int index) {
    return requestIndexes[index];
  }

  boolean containsRequestIndex(int requestIndex) {
    return requestIndexSet.get(requestIndex);
  }
}
