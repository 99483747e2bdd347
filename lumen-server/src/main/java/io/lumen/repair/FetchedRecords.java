package io.lumen.repair;

import io.lumen.client.RecordList;
import io.lumen.protocol.Frame;
import io.lumen.protocol.RecordBatch;
import io.lumen.storage.ParallelCopier;
import io.lumen.storage.WriteResult;
import java.nio.ByteBuffer;

/** The records of one fetch reply, and the results of those before {@link #endOffset}. */
final class FetchedRecords implements ParallelCopier.Input {
  /** The version entries of the records whose stored version has another value. */
  final RecordList conflictVersions = new RecordList();

  ByteBuffer records = Frame.EMPTY_BODY;
  int endOffset;
  int appliedCount;
  long loggedBytes;

  @Override
  public ByteBuffer getRecords() {
    return records;
  }

  @Override
  public void onStored(RecordBatch part, WriteResult[] results, int partLoggedBytes) {
    endOffset += part.getByteCount();
    loggedBytes += partLoggedBytes;
    for (int index = 0; index < part.getCount(); index++) {
      appliedCount += results[index] == WriteResult.APPLIED ? 1 : 0;
      if (results[index] == WriteResult.CONFLICT) {
        conflictVersions.addVersion(part.getBuffer(), part.getOffset(index));
      }
    }
  }
}
