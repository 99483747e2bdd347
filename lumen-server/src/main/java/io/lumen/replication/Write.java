package io.lumen.replication;

import io.lumen.peer.Call;
import io.lumen.protocol.Frame;
import io.lumen.protocol.RecordBatch;
import io.lumen.storage.BatchWrite;

/** One frame of a coordinator's write. {@code records} is reused after the frame is applied. */
record Write(Call call, Frame frame, Acknowledgements acknowledgements, BatchWrite records) {
  RecordBatch getBatch() {
    return records.getBatch();
  }

  void indexRecords() {
    records.wrapRecords(frame.body());
  }

  void auditRecords() {
    call.caller().getAudit().observeWrite(frame, getBatch());
  }
}
