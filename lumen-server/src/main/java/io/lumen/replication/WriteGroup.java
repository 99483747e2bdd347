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
 * retains their input buffers, so that workers can index them while the loop decodes further
 * frames, and then apply all of them in one fork.
 */
final class WriteGroup {
  /** Each takes 20 KiB of heap for its index and its results, which later groups reuse. */
  private static final int MAX_WRITE_COUNT = 128;

  /** Indexing less than this takes about as long as a worker's wake-up. */
  private static final int INDEXING_JOB_BYTES = 512 << 10;

  /** A retained write. The task that indexes it sets {@code isMalformed}. */
  private static final class Entry {
    final Write write;
    final Runnable release;
    boolean isMalformed;

    Entry(Write write, Runnable release) {
      this.write = write;
      this.release = release;
    }

    void indexRecords() {
      try {
        write.indexRecords();
      } catch (ProtocolException e) {
        isMalformed = true;
      }
    }
  }

  private final WorkerThreads workers;
  private final List<Entry> entries = new ArrayList<>();
  private final List<WorkerThreads.Job> indexingJobs = new ArrayList<>();
  private final List<BatchWrite> reusedRecords = new ArrayList<>();

  /** The entries from this index on, and their size, belong to no job yet. */
  private int unindexedStart;

  private int unindexedBytes;

  WriteGroup(WorkerThreads workers) {
    this.workers = workers;
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  boolean isFull() {
    return entries.size() == MAX_WRITE_COUNT;
  }

  /** Adds the frame that is being delivered, unless its connection does not retain it. */
  boolean tryAddWrite(Call call, Frame frame, Acknowledgements acknowledgements) {
    Runnable release = call.connection().retainFrame();
    if (release == null) {
      return false;
    }
    if (reusedRecords.size() == entries.size()) {
      reusedRecords.add(new BatchWrite());
    }
    var write = new Write(call, frame, acknowledgements, reusedRecords.get(entries.size()));
    entries.add(new Entry(write, release));
    unindexedBytes += frame.getSize();
    if (unindexedBytes >= INDEXING_JOB_BYTES) {
      startIndexing(1);
    }
    return true;
  }

  private void startIndexing(int workerCount) {
    List<Entry> batch = List.copyOf(entries.subList(unindexedStart, entries.size()));
    indexingJobs.add(
        workers.startTasks(batch.size(), workerCount, index -> batch.get(index).indexRecords()));
    unindexedStart = entries.size();
    unindexedBytes = 0;
  }

  /**
   * Passes the indexed writes to {@code handler}, and empties the group. A malformed write closes
   * its connection, whose later writes are discarded.
   */
  void drainWrites(Consumer<List<Write>> handler) {
    startIndexing(0);
    indexingJobs.reversed().forEach(WorkerThreads.Job::join);
    Set<Connection> failedConnections = new HashSet<>();
    List<Write> validWrites = new ArrayList<>();
    for (Entry entry : entries) {
      Connection connection = entry.write.call().connection();
      if (entry.isMalformed) {
        failedConnections.add(connection);
        connection.close();
      } else if (!failedConnections.contains(connection)) {
        validWrites.add(entry.write);
      }
    }
    handler.accept(validWrites);
    entries.forEach(entry -> entry.release.run());
    entries.clear();
    indexingJobs.clear();
    unindexedStart = 0;
  }
}
