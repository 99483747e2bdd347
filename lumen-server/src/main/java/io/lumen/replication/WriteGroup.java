package io.lumen.replication;

import io.lumen.network.RetainedFrame;
import io.lumen.peer.Call;
import io.lumen.protocol.Frame;
import io.lumen.protocol.ProtocolException;
import io.lumen.storage.BatchWrite;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The writes that one turn of a saturated event loop has received, in their order of arrival. It
 * retains their input buffers, so that workers can apply all of them in one fork.
 */
final class WriteGroup {
  /** Each takes 20 KiB of heap for its index and its results, which later groups reuse. */
  private static final int MAX_WRITE_COUNT = 128;

  private final List<Write> writes = new ArrayList<>();
  private final List<Runnable> releaseActions = new ArrayList<>();
  private final List<BatchWrite> reusedRecords = new ArrayList<>();

  boolean isEmpty() {
    return writes.isEmpty();
  }

  boolean isFull() {
    return writes.size() == MAX_WRITE_COUNT;
  }

  /**
   * Indexes, audits and adds the frame that is being delivered, unless its connection does not
   * retain it.
   *
   * @throws ProtocolException if a record is malformed
   */
  boolean tryAddWrite(Call call, Frame frame, Acknowledgements acknowledgements) {
    RetainedFrame retained = call.connection().retainFrame();
    if (retained == null) {
      return false;
    }
    if (reusedRecords.size() == writes.size()) {
      reusedRecords.add(new BatchWrite());
    }
    var write = new Write(call, frame, acknowledgements, reusedRecords.get(writes.size()));
    try {
      if (retained.records() == null) {
        write.indexRecords();
      } else {
        write.records().setBatch(retained.records());
      }
    } catch (ProtocolException e) {
      retained.release().run();
      throw e;
    }
    write.auditRecords();
    writes.add(write);
    releaseActions.add(retained.release());
    return true;
  }

  /** Passes the writes to {@code handler}, and empties the group. */
  void drainWrites(Consumer<List<Write>> handler) {
    handler.accept(writes);
    releaseActions.forEach(Runnable::run);
    releaseActions.clear();
    writes.clear();
  }
}
