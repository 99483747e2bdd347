package io.lumen.routing;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a router's own writes of each key in the order of their calls, through hedges and retries.
 * A key's only unanswered write is sent at once; several form a {@link WriteChain}.
 */
final class WriteSequencer {
  /** Bounds the memory of the reads, and keeps a stalled replica set from delaying the others. */
  private static final int MAX_READS_PER_SET = 256;

  /**
   * While writes wait for credit, a read takes their capacity. A chain of this length still needs
   * one, because its first write may always be too close to its deadline to be sent.
   */
  private static final int MIN_CONGESTED_WRITES_PER_READ = 64;

  /** One held write only waits for its predecessor, which takes no longer than a read. */
  private static final int MIN_WRITES_PER_READ = 2;

  /** The reads of the chains of one replica set. */
  private static final class ReadQueue {
    final Set<WriteChain> waitingChains = new LinkedHashSet<>();
    int activeCount;
  }

  private record ReleasedWrite(Request request, int index) {}

  private final RouterEnvironment environment;
  private final PlainOperations operations;
  private final Dispatcher dispatcher;

  /** For each key with an unanswered write, its chain, or else that write. */
  private final KeyTable keys = new KeyTable();

  private final Set<WriteChain> changedChains = new LinkedHashSet<>();
  private final Map<Integer, ReadQueue> readQueuesBySetIndex = new HashMap<>();

  WriteSequencer(RouterEnvironment environment, PlainOperations operations, Dispatcher dispatcher) {
    this.environment = environment;
    this.operations = operations;
    this.dispatcher = dispatcher;
  }

  /** Registers a request before any of its records is sent. */
  void addRequest(Request.Write request) {
    var registration = new Registration(request);
    request.order = registration;
    for (int index = 0; index < request.recordCount; index++) {
      int slot = keys.addIfAbsent(registration, index);
      if (slot >= 0 && dispatcher.mustShedHeldWrite(request, index)) {
        // The record is not registered, because a chain would retain its request.
        request.order = null;
        request.finishRecord(index, Outcome.OVERLOADED);
        request.order = registration;
      } else if (slot >= 0) {
        WriteChain chain = getOrCreateChain(slot);
        registration.joinChain(index, chain);
        markChanged(chain);
      }
    }
  }

  private WriteChain getOrCreateChain(int slot) {
    if (keys.getOwner(slot) instanceof Registration first) {
      var chain =
          new WriteChain(
              first.getRecords().getKey(keys.getIndex(slot)), dispatcher.getBacklog(true));
      first.joinChain(keys.getIndex(slot), chain);
      if (first.hasUnchainedAttempt) {
        // Its verdict may come from that attempt, so a later hedge must cover no other write.
        first.markSent(keys.getIndex(slot));
      }
      keys.replaceOwner(slot, chain);
    }
    return (WriteChain) Objects.requireNonNull(keys.getOwner(slot));
  }

  /** Chains advance in a task of their own, because the dispatcher is not reentrant. */
  private void markChanged(WriteChain chain) {
    if (changedChains.isEmpty()) {
      environment.scheduler().execute(this::advanceChains);
    }
    changedChains.add(chain);
  }

  /** Released writes are queued request by request, so that a frame completes whole requests. */
  private void advanceChains() {
    List<ReleasedWrite> released = new ArrayList<>();
    releaseWrites((request, index) -> released.add(new ReleasedWrite(request, index)));
    released.sort(
        (left, right) -> Long.signum(left.request().startNanos - right.request().startNanos));
    released.forEach(write -> dispatcher.addHeldRecord(write.request(), write.index()));
  }

  private void releaseWrites(Request.Sink sink) {
    while (!changedChains.isEmpty()) {
      WriteChain chain = removeFirst(changedChains);
      chain.releaseWrites(sink, environment.scheduler().getNanos());
      if (chain.isEmpty()) {
        changedChains.remove(chain);
        keys.removeRecord(chain, 0);
      } else if (needsRead(chain)) {
        ReadQueue queue =
            readQueuesBySetIndex.computeIfAbsent(
                dispatcher.getSetIndex(chain.getRecords(), 0), unused -> new ReadQueue());
        queue.waitingChains.add(chain);
        startReads(queue);
      }
    }
  }

  private static WriteChain removeFirst(Set<WriteChain> chains) {
    WriteChain first = chains.iterator().next();
    chains.remove(first);
    return first;
  }

  private boolean needsRead(WriteChain chain) {
    return chain.needsRead(MIN_WRITES_PER_READ)
        && (chain.isLastWriteRejected()
            || chain.needsRead(MIN_CONGESTED_WRITES_PER_READ)
            || !dispatcher.getBacklog(true).isCongested(environment.scheduler().getNanos()));
  }

  /** Each key has its own request, so that it waits for no other replica set. */
  @SuppressWarnings("FutureReturnValueIgnored") // The last stage only schedules a task.
  private void startReads(ReadQueue queue) {
    while (queue.activeCount < MAX_READS_PER_SET && !queue.waitingChains.isEmpty()) {
      WriteChain chain = removeFirst(queue.waitingChains);
      if (needsRead(chain)) {
        queue.activeCount++;
        long endSerial = chain.startRead();
        operations
            .read(chain.createReadKey(), chain.getDeadlineNanos())
            .thenAccept(
                read ->
                    environment
                        .scheduler()
                        .execute(() -> finishRead(queue, chain, endSerial, read)));
      }
    }
  }

  private void finishRead(ReadQueue queue, WriteChain chain, long endSerial, ReadResult read) {
    LumenException failure = read.findFailure(0, 1);
    if (failure != null) {
      chain.failRead(endSerial, failure.getOutcome());
    } else if (!chain.isEmpty()) {
      chain.finishRead(endSerial, read.records());
      markChanged(chain);
    }
    read.records().release();
    queue.activeCount--;
    startReads(queue);
  }

  /** The state of one request. */
  private final class Registration implements KeyTable.Owner, Request.Order {
    private final Request.Write request;

    /** By index, or null while no record is in a chain. */
    private WriteChain.@Nullable Entry @Nullable [] entries;

    /** Whether any record was sent while it was in no chain. */
    private boolean hasUnchainedAttempt;

    private Registration(Request.Write request) {
      this.request = request;
    }

    @Override
    public RecordList getRecords() {
      return request.getRecords();
    }

    private void joinChain(int index, WriteChain chain) {
      if (entries == null) {
        entries = new WriteChain.Entry[request.recordCount];
      }
      entries[index] = chain.addWrite(request, index);
    }

    @Override
    public boolean isHeld(int index) {
      WriteChain.Entry entry = entries == null ? null : entries[index];
      return entry != null && entry.isHeld();
    }

    @Override
    public boolean isChained(int index) {
      return entries != null && entries[index] != null;
    }

    @Override
    public void markSent(int index) {
      WriteChain.Entry entry = entries == null ? null : entries[index];
      if (entry != null) {
        entry.markSent();
      } else {
        hasUnchainedAttempt = true;
      }
    }

    @Override
    public Outcome finishRecord(int index, Outcome outcome) {
      WriteChain.Entry entry = entries == null ? null : entries[index];
      if (entries == null || entry == null) {
        keys.removeRecord(this, index);
        return outcome;
      }
      entries[index] = null;
      markChanged(entry.getChain());
      return entry.finishWrite(outcome);
    }
  }
}
