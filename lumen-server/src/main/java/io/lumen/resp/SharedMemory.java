package io.lumen.resp;

import io.lumen.client.ReadResult;
import io.lumen.protocol.Records;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/**
 * Bounds the memory of all RESP connections of one node.
 *
 * <p>Requests in flight end by their deadline, so they are limited by making others wait: see
 * {@link Budget}. Buffered input and unsent replies last as long as a client chooses, so they are
 * limited by closing the connection that holds the most, which spares well-behaved clients.
 */
final class SharedMemory {
  private static final int MAX_CONNECTIONS = 10_000;
  private static final long MAX_WRITE_BYTES = 32 << 20;
  private static final int MAX_UNSENT_BYTES = 32 << 20;
  private static final int MAX_SPARE_RUNS = 256;

  /** A user of buffer memory. */
  interface Client {
    long getBufferedByteCount();

    /** Closes the connection and reports its memory as released before it returns. */
    void evict();
  }

  final Budget writeBudget;
  final Budget readBudget;

  /** Scratch space for the key hashes and sequences of the command that is being added. */
  final IntArrayList keyHashes = new IntArrayList();

  final LongArrayList sequences = new LongArrayList();

  /** Scratch space for the commands that are being added together. */
  final PutBatch puts = new PutBatch();

  private final long maxByteCount;
  private final Set<Client> clients = new LinkedHashSet<>();
  private final ArrayDeque<Run> spareRuns = new ArrayDeque<>();
  private long bufferedByteCount;
  private long evictionCount;

  /** {@code maxByteCount} limits the buffers, and separately the results of reads in flight. */
  SharedMemory(long maxByteCount) {
    this.maxByteCount = maxByteCount;
    writeBudget = new Budget(Math.min(MAX_WRITE_BYTES, maxByteCount / 4));
    readBudget = new Budget(maxByteCount);
  }

  /** Returns the largest possible result of reading this many keys. */
  static long computeReadReservation(int keyCount) {
    return Math.min((long) keyCount * Records.MAX_BYTES, ReadResult.MAX_BYTES);
  }

  /**
   * Returns the unsent bytes at which a connection is no longer read. It is generous, because many
   * clients send a whole pipeline before they read the first reply.
   */
  int getMaxUnsentByteCount() {
    return (int) Math.min(MAX_UNSENT_BYTES, maxByteCount / 4);
  }

  /** Returns false if the node has too many connections. */
  boolean addClient(Client client) {
    return clients.size() < MAX_CONNECTIONS && clients.add(client);
  }

  void removeClient(Client client) {
    clients.remove(client);
  }

  int getClientCount() {
    return clients.size();
  }

  long getBufferedByteCount() {
    return bufferedByteCount;
  }

  long getEvictionCount() {
    return evictionCount;
  }

  /** Records a change in one client's buffers; growth may evict any client, the caller too. */
  void addBufferedBytes(long byteCount) {
    bufferedByteCount += byteCount;
    while (byteCount > 0 && bufferedByteCount > maxByteCount) {
      evictionCount++;
      clients.stream()
          .max(Comparator.comparingLong(Client::getBufferedByteCount))
          .orElseThrow()
          .evict();
    }
  }

  Run takeRun() {
    return spareRuns.isEmpty() ? new Run() : spareRuns.pop();
  }

  void recycleRun(Run run) {
    boolean isSmall = run.records.size() <= CommandPipeline.MAX_GROUP_RECORDS;
    run.clear();
    if (isSmall && spareRuns.size() < MAX_SPARE_RUNS) {
      spareRuns.push(run);
    }
  }
}
