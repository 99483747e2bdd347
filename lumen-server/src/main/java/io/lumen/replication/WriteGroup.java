package io.lumen.replication;

import io.lumen.network.Connection;
import io.lumen.network.WorkerThreads;
import io.lumen.peer.Call;
import io.lumen.protocol.Frame;
import io.lumen.protocol.ProtocolException;
import io.lumen.storage.BatchWrite;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The writes that one turn of a saturated event loop has received, in their order of arrival. It
 * retains their input buffers, so that workers can index and apply all of them in one fork.
 */
final class WriteGroup {
  /** Each takes 20 KiB of heap for its index and its results, which later groups reuse. */
  private static final int MAX_WRITE_COUNT = 128;

  /** Indexing less than this takes about as long as a thread's wake-up. */
  private static final int MIN_INDEXED_BYTES_PER_THREAD = 256 << 10;

  private final List<Write> writes = new ArrayList<>();
  private final List<Runnable> releaseActions = new ArrayList<>();
  private final List<BatchWrite> reusedRecords = new ArrayList<>();
  private int byteCount;

  boolean isEmpty() {
    return writes.isEmpty();
  }

  boolean isFull() {
    return writes.size() == MAX_WRITE_COUNT;
  }

  /** Adds the frame that is being delivered, unless its connection does not retain it. */
  boolean tryAddWrite(Call call, Frame frame, Acknowledgements acknowledgements) {
    Runnable release = call.connection().retainFrame();
    if (release == null) {
      return false;
    }
    if (reusedRecords.size() == writes.size()) {
      reusedRecords.add(new BatchWrite());
    }
    writes.add(new Write(call, frame, acknowledgements, reusedRecords.get(writes.size())));
    releaseActions.add(release);
    byteCount += frame.getSize();
    return true;
  }

  /**
   * Indexes the writes, passes the valid ones to {@code handler}, and empties the group. A
   * malformed write closes its connection, whose later writes are discarded.
   */
  void drainWrites(WorkerThreads workers, Consumer<List<Write>> handler) {
    var isMalformed = new boolean[writes.size()];
    workers.runTasks(
        writes.size(),
        1 + byteCount / MIN_INDEXED_BYTES_PER_THREAD,
        index -> isMalformed[index] = !tryIndexRecords(writes.get(index)));
    Set<Connection> failedConnections = new HashSet<>();
    List<Write> validWrites = new ArrayList<>();
    for (int index = 0; index < writes.size(); index++) {
      Connection connection = writes.get(index).call().connection();
      if (isMalformed[index]) {
        failedConnections.add(connection);
        connection.close();
      } else if (!failedConnections.contains(connection)) {
        validWrites.add(writes.get(index));
      }
    }
    handler.accept(validWrites);
    releaseActions.forEach(Runnable::run);
    releaseActions.clear();
    writes.clear();
    byteCount = 0;
  }

  private static boolean tryIndexRecords(Write write) {
    try {
      write.indexRecords();
      return true;
    } catch (ProtocolException e) {
      return false;
    }
  }
}
