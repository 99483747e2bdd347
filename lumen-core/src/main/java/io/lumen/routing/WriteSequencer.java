package io.lumen.routing;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a router's own writes of each key in the order of their calls, through hedges, retries and
 * restamping. A key's only unanswered write is sent at once; several form a {@link WriteChain}.
 *
 * <p>A node orders all its requests, because a RESP pipeline spans several. A client orders only
 * the records of each request: its calls go to several routers anyway.
 */
final class WriteSequencer {
  /** Bounds the memory of the reads, and keeps a stalled replica set from delaying the others. */
  private static final int MAX_READS_PER_SET = 256;

  /**
   * While writes wait for credit, a read takes their capacity. It must then release this many, or
   * be paid for by as many acknowledged ones.
   */
  private static final int MIN_CONGESTED_WRITES_PER_READ = 64;

  /** One held write only waits for its predecessor, which takes no longer than a read. */
  private static final int MIN_WRITES_PER_READ = 2;

  /** The reads of the chains of one replica set. */
  private static final class ReadQueue {
    final Set<WriteChain> waitingChains = new LinkedHashSet<>();
    int activeCount;
  }

  private final RouterEnvironment environment;
  private final PlainOperations operations;
  private final Dispatcher dispatcher;

  /** For each key with an unanswered write in a node, its chain, or else that write. */
  private final KeyTable sharedKeys = new KeyTable(0);

  private final Set<WriteChain> changedChains = new LinkedHashSet<>();
  private final Map<Integer, ReadQueue> readQueuesBySetIndex = new HashMap<>();

  /** The acknowledged writes that have not yet paid for a read. */
  private int readBudget;

  WriteSequencer(RouterEnvironment environment, PlainOperations operations, Dispatcher dispatcher) {
    this.environment = environment;
    this.operations = operations;
    this.dispatcher = dispatcher;
  }

  /** Registers a request before any of its records is sent. */
  void addRequest(Request.Write request) {
    KeyTable keys = environment.isNode() ? sharedKeys : new KeyTable(request.recordCount);
    var registration = new Registration(request, keys == sharedKeys);
    request.order = registration;
    for (int index = 0; index < request.recordCount; index++) {
      int slot = keys.addIfAbsent(registration, index);
      if (slot >= 0) {
        WriteChain chain = getOrCreateChain(keys, slot);
        registration.joinChain(index, chain);
        markChanged(chain);
      }
    }
  }

  private WriteChain getOrCreateChain(KeyTable keys, int slot) {
    if (keys.getOwner(slot) instanceof Registration first) {
      var chain = new WriteChain(first.getRecords().getKey(keys.getIndex(slot)), first.isShared);
      first.joinChain(keys.getIndex(slot), chain);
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

  private void advanceChains() {
    while (!changedChains.isEmpty()) {
      WriteChain chain = removeFirst(changedChains);
      chain.releaseWrites(dispatcher::addHeldRecord, environment.scheduler().getNanos());
      if (chain.isEmpty()) {
        changedChains.remove(chain);
        if (chain.isShared) {
          sharedKeys.removeRecord(chain, 0);
        }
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
        && (readBudget >= MIN_CONGESTED_WRITES_PER_READ
            || chain.needsRead(MIN_CONGESTED_WRITES_PER_READ)
            || !dispatcher.isCongested(dispatcher.getSetIndex(chain.getRecords(), 0)));
  }

  /** Each key has its own request, so that it waits for no other replica set. */
  @SuppressWarnings("FutureReturnValueIgnored") // The last stage only schedules a task.
  private void startReads(ReadQueue queue) {
    while (queue.activeCount < MAX_READS_PER_SET && !queue.waitingChains.isEmpty()) {
      WriteChain chain = removeFirst(queue.waitingChains);
      if (needsRead(chain)) {
        queue.activeCount++;
        readBudget = Math.max(0, readBudget - MIN_CONGESTED_WRITES_PER_READ);
        long endSerial = chain.startRead();
        operations
            .read(chain.getRecords(), chain.getDeadlineNanos())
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
    private final boolean isShared;

    /** By index, or null while no record is in a chain. */
    private WriteChain.@Nullable Entry @Nullable [] entries;

    private Registration(Request.Write request, boolean isShared) {
      this.isShared = isShared;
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
    public Outcome finishRecord(int index, Outcome outcome) {
      if (outcome.isAcknowledged()
          && readBudget < MAX_READS_PER_SET * MIN_CONGESTED_WRITES_PER_READ) {
        readBudget++;
      }
      WriteChain.Entry entry = entries == null ? null : entries[index];
      if (entries == null || entry == null) {
        if (isShared) {
          sharedKeys.removeRecord(this, index);
        }
        return outcome;
      }
      entries[index] = null;
      markChanged(entry.getChain());
      return entry.finishWrite(outcome);
    }
  }
}
