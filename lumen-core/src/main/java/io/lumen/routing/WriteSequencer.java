package io.lumen.routing;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.ValueLimits;
import java.util.ArrayDeque;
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
  /**
   * Bounds the memory of the cover reads, and keeps a stalled replica set from delaying the others.
   */
  private static final int MAX_COVERS_PER_SET = 256;

  /**
   * While writes wait for credit, a read takes their capacity. A chain of this length still needs
   * one, because its first write may always be too close to its deadline to be sent.
   */
  private static final int MIN_CONGESTED_WRITES_PER_COVER = 64;

  /** The cover reads of the chains of one replica set. */
  private static final class CoverQueue {
    final Set<WriteChain> waitingChains = new LinkedHashSet<>();
    int activeCount;
  }

  private record ReleasedWrite(Request request, int index) {}

  private final RouterEnvironment environment;
  private final PlainOperations operations;
  private final Dispatcher dispatcher;

  /** For each key with an unanswered write, its chain, or else that write. */
  private final KeyTable keys = new KeyTable();

  private final ArrayDeque<WriteChain> changedChains = new ArrayDeque<>();
  private final Map<Integer, CoverQueue> coverQueuesBySetIndex = new HashMap<>();

  WriteSequencer(RouterEnvironment environment, PlainOperations operations, Dispatcher dispatcher) {
    this.environment = environment;
    this.operations = operations;
    this.dispatcher = dispatcher;
  }

  /** Registers a request before any of its records is sent. */
  void addRequest(Request.Write request) {
    var registration = new Registration(request);
    request.order = registration;
    keys.addOwner(registration);
    for (int index = 0; index < request.recordCount; index++) {
      int slot = keys.addIfAbsent(registration, request.getRecords(), index);
      if (slot >= 0) {
        addOverlappingWrite(registration, index, getOrCreateChain(slot));
      }
    }
  }

  private WriteChain getOrCreateChain(int slot) {
    if (keys.getOwner(slot) instanceof Registration first) {
      int index = keys.getIndex(slot);
      var chain = new WriteChain(first.keyHashes[index], dispatcher.getBacklog(true));
      first.joinChain(index, chain);
      if (first.hasUnchainedAttempt) {
        // Its verdict may come from that attempt, so a later hedge must cover no other write.
        first.markSent(index);
      }
      keys.replaceOwner(slot, chain);
      return chain;
    }
    return (WriteChain) Objects.requireNonNull(keys.getOwner(slot));
  }

  private void addOverlappingWrite(Registration registration, int index, WriteChain chain) {
    if (dispatcher.mustShedHeldWrite(registration.request, index)) {
      registration.request.setOutcome(index, Outcome.OVERLOADED);
    } else if (registration.joinChain(index, chain).isHeld()) {
      markChanged(chain);
    }
  }

  /** Chains advance in a task of their own, because the dispatcher is not reentrant. */
  private void markChanged(WriteChain chain) {
    if (changedChains.isEmpty()) {
      environment.scheduler().execute(this::advanceChains);
    }
    if (!chain.isQueued) {
      chain.isQueued = true;
      changedChains.add(chain);
    }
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
    long nowNanos = environment.scheduler().getNanos();
    while (!changedChains.isEmpty()) {
      WriteChain chain = changedChains.remove();
      chain.isQueued = false;
      chain.advanceWrites(sink, nowNanos);
      if (chain.isEmpty()) {
        keys.removeOwner(chain);
      } else if (needsCover(chain)) {
        CoverQueue queue =
            coverQueuesBySetIndex.computeIfAbsent(
                dispatcher.getSetIndex(chain.getRecords(), chain.getRecordIndex(0)),
                unused -> new CoverQueue());
        queue.waitingChains.add(chain);
        startCovers(queue);
      }
    }
  }

  private static WriteChain removeFirst(Set<WriteChain> chains) {
    WriteChain first = chains.iterator().next();
    chains.remove(first);
    return first;
  }

  private boolean needsCover(WriteChain chain) {
    return chain.needsCover()
        && (chain.isLastWriteRejected()
            || chain.getHeldCount() >= MIN_CONGESTED_WRITES_PER_COVER
            || !dispatcher.getBacklog(true).isCongested(environment.scheduler().getNanos()));
  }

  /** Each key has its own request, so that it waits for no other key. They share frames. */
  private void startCovers(CoverQueue queue) {
    while (queue.activeCount < MAX_COVERS_PER_SET && !queue.waitingChains.isEmpty()) {
      WriteChain chain = removeFirst(queue.waitingChains);
      if (needsCover(chain)) {
        queue.activeCount++;
        readCover(queue, chain, chain.startCover(), false);
      }
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The last stage only schedules a task.
  private void readCover(CoverQueue queue, WriteChain chain, long endSerial, boolean isDurable) {
    RecordList key = chain.createReadKey();
    if (!isDurable) {
      ValueLimits.setCoverFlag(key.getBuffer(), key.getOffset(0));
    }
    operations
        .read(key, chain.getDeadlineNanos())
        .thenAccept(
            read ->
                environment
                    .scheduler()
                    .execute(() -> finishCover(queue, chain, endSerial, isDurable, read)));
  }

  private void finishCover(
      CoverQueue queue, WriteChain chain, long endSerial, boolean isDurable, ReadResult read) {
    LumenException failure = read.findVersionFailure(0, 1);
    if (failure != null) {
      chain.failCover(endSerial, failure.getOutcome());
    } else if (!isDurable && chain.needsDurableCover(read.records())) {
      read.records().release();
      readCover(queue, chain, endSerial, true);
      return;
    } else if (!chain.isEmpty()) {
      chain.finishCover(endSerial, read.records());
      markChanged(chain);
    }
    read.records().release();
    queue.activeCount--;
    startCovers(queue);
  }

  /** The state of one request. */
  private final class Registration extends KeyTable.Owner implements Request.Order {
    private final Request.Write request;

    /** By index, or null while no record is in a chain. */
    private WriteChain.@Nullable Entry @Nullable [] entries;

    /** Whether any record was sent while it was in no chain. */
    private boolean hasUnchainedAttempt;

    private Registration(Request.Write request) {
      super(KeyTable.hashKeys(request.getRecords()));
      this.request = request;
    }

    @Override
    RecordList getRecords() {
      return request.getRecords();
    }

    @Override
    int getRecordIndex(int keyIndex) {
      return request.isFinished(keyIndex) || isChained(keyIndex) ? KeyTable.EXPIRED : keyIndex;
    }

    private WriteChain.Entry joinChain(int index, WriteChain chain) {
      if (entries == null) {
        entries = new WriteChain.Entry[request.recordCount];
      }
      WriteChain.Entry entry = chain.addWrite(request, index);
      entries[index] = entry;
      return entry;
    }

    private WriteChain.@Nullable Entry findEntry(int index) {
      return entries == null ? null : entries[index];
    }

    @Override
    public boolean isHeld(int index) {
      WriteChain.Entry entry = findEntry(index);
      return entry != null && entry.isHeld();
    }

    @Override
    public boolean isChained(int index) {
      return findEntry(index) != null;
    }

    @Override
    public void markSent(int index) {
      WriteChain.Entry entry = findEntry(index);
      if (entry != null) {
        entry.markSent();
      } else {
        hasUnchainedAttempt = true;
      }
    }

    @Override
    public void recordVerdict(int index, Outcome verdict) {
      WriteChain.Entry entry = Objects.requireNonNull(findEntry(index));
      entry.recordVerdict(verdict);
      markChanged(entry.getChain());
    }

    @Override
    public void onRecordFinished(int index) {
      if (entries != null && entries[index] != null) {
        entries[index] = null;
      }
      if (request.getRemainingCount() == 0) {
        keys.removeOwner(this);
      }
    }
  }
}
