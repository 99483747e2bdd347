package io.lumen.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.client.RecordList;
import io.lumen.network.Pacer;
import io.lumen.network.Scheduler;
import io.lumen.protocol.Frame;
import io.lumen.protocol.Positions;
import io.lumen.protocol.Records;
import io.lumen.quorum.Coordinator;
import io.lumen.quorum.HomeGroup;
import io.lumen.quorum.RequestMetrics;
import io.lumen.ring.Member;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sorts a router's records into one queue for each replica set of the newest known ring, and drives
 * the queues: at each flush of the pacer, and by the one tick that serves all hedges and deadlines.
 * No caller's code runs within its methods.
 */
final class Dispatcher {
  private static final long MIN_TICK_NANOS = MILLISECONDS.toNanos(3);
  private static final long MAX_TICK_NANOS = MILLISECONDS.toNanos(25);

  /** Standby connections open over this time, so that they do not delay the first requests. */
  private static final long MIN_STANDBY_DELAY_NANOS = SECONDS.toNanos(2);

  private static final long STANDBY_DELAY_NANOS_PER_MEMBER = MILLISECONDS.toNanos(20);

  final Scheduler scheduler;
  final Directory directory;
  final Pacer pacer;
  final RequestMetrics metrics;
  final RouterConfig config;
  final Coordinator coordinator;
  final ResendBudget budget;
  final PathPolicy paths;

  private final RouterEnvironment environment;

  private final List<ReplicaSetQueue> activeQueues = new ArrayList<>();
  private final Runnable tickTask = this::tick;

  /** Indexed by replica set. */
  private @Nullable ReplicaSetQueue[] queues = new ReplicaSetQueue[0];

  /** See {@link RelayGrid}. */
  private int[] nextSets = new int[0];

  private @Nullable Ring ring;
  private long localDiskId;

  /**
   * Shared by all batches, so it stays in the cache. Direct, as a local table's fast path needs.
   */
  private ByteBuffer bodyBuffer = Frame.EMPTY_BODY;

  private @Nullable String refusalReason;
  private long lastFlushNanos;
  private boolean isTickScheduled;

  Dispatcher(RouterEnvironment environment, RouterConfig config) {
    this.environment = environment;
    this.config = config;
    scheduler = environment.scheduler();
    directory = environment.directory();
    pacer = environment.pacer();
    metrics = environment.metrics();
    boolean isNode = environment.localDiskId().getAsLong() != 0;
    coordinator = new Coordinator(scheduler, pacer, metrics, config.maxQueuedBytes(), isNode);
    lastFlushNanos = scheduler.getNanos();
    budget = new ResendBudget(lastFlushNanos);
    paths = new PathPolicy(scheduler, environment.random(), config.maxDirectLinks());
    scheduler.repeat(PathPolicy.PERIOD_NANOS, paths::endPeriod);
  }

  /** Moves to the directory's ring; returns false if there is none. Call it before adding work. */
  boolean updateRing() {
    Ring newRing = directory.getRing();
    long newDiskId = environment.localDiskId().getAsLong();
    if (newRing != null && (newRing != ring || newDiskId != localDiskId)) {
      ring = newRing;
      localDiskId = newDiskId;
      rebuildQueues(newRing);
    }
    return newRing != null;
  }

  private void rebuildQueues(Ring newRing) {
    Member self = newRing.findMember(localDiskId);
    if (self != null) {
      paths.setLocalRack(newRing.getRacks().indexOf(self.rack()));
    }
    nextSets = RelayGrid.computeNextSets(newRing, localDiskId, config.minRelaySetCount());
    List<ReplicaSetQueue> changedQueues = new ArrayList<>();
    @Nullable ReplicaSetQueue[] oldQueues = queues;
    queues = new ReplicaSetQueue[newRing.getReplicaSets().size()];
    for (ReplicaSetQueue queue : oldQueues) {
      if (queue != null && queue.homes.tryAdopt(newRing, localDiskId)) {
        queues[queue.homes.getReplicaSet().index()] = queue;
      } else if (queue != null) {
        changedQueues.add(queue);
        activeQueues.remove(queue);
        paths.onQueueRemoved(queue);
      }
    }
    changedQueues.forEach(ReplicaSetQueue::resubmitOperations);
  }

  void addRecord(Request request, int index, boolean mayRelay) {
    RecordList records = request.records;
    int setIndex =
        getSetIndex(Records.computePartition(records.getBuffer(), records.getOffset(index)));
    int nextIndex = mayRelay ? nextSets[setIndex] : setIndex;
    getQueue(nextIndex).addRecord(request, index, nextIndex != setIndex);
  }

  /**
   * Sends what a relay has not answered to its own homes, whose state alone decides the outcome.
   */
  void bypassRelay(Operation operation) {
    operation.isDone = true;
    scheduler.execute(
        () -> {
          operation.resubmitRemainder();
          pacer.requestFlush();
        });
  }

  void addListing(KeyListing.Query query) {
    ReplicaSetQueue queue = getQueue(getSetIndex(Positions.getPartition(query.from())));
    queue.addListing(new KeyListing(this, queue, query));
  }

  private int getSetIndex(int partition) {
    return Objects.requireNonNull(ring).getReplicaSetIndex(partition);
  }

  private ReplicaSetQueue getQueue(int setIndex) {
    ReplicaSetQueue queue = queues[setIndex];
    return queue != null ? queue : createQueue(Objects.requireNonNull(ring), setIndex);
  }

  private ReplicaSetQueue createQueue(Ring current, int setIndex) {
    ReplicaSet replicaSet = current.getReplicaSets().get(setIndex);
    long spreadNanos = STANDBY_DELAY_NANOS_PER_MEMBER * current.getMembers().size();
    var queue =
        new ReplicaSetQueue(
            this,
            new HomeGroup(
                scheduler, environment.links(), replicaSet, localDiskId, pacer::requestFlush),
            MIN_STANDBY_DELAY_NANOS + environment.random().nextLong(spreadNanos));
    queues[replicaSet.index()] = queue;
    return queue;
  }

  void activateQueue(ReplicaSetQueue queue) {
    activeQueues.add(queue);
    paths.onQueueActivated(queue);
    scheduleTick();
  }

  /** Sends the open batches. */
  void flush() {
    lastFlushNanos = scheduler.getNanos();
    processQueues(lastFlushNanos);
  }

  private void scheduleTick() {
    if (!isTickScheduled && !activeQueues.isEmpty()) {
      isTickScheduled = true;
      scheduler.schedule(getTickNanos(), tickTask);
    }
  }

  private long getTickNanos() {
    return Math.min(Math.max(MIN_TICK_NANOS, 4 * pacer.getIntervalNanos()), MAX_TICK_NANOS);
  }

  private void tick() {
    long nowNanos = scheduler.getNanos();
    if (nowNanos - lastFlushNanos >= getTickNanos() / 2) {
      processQueues(nowNanos);
    }
    isTickScheduled = false;
    scheduleTick();
  }

  private void processQueues(long nowNanos) {
    updateRing();
    budget.update(nowNanos);
    paths.assignPathsIfOutdated();
    activeQueues.removeIf(queue -> !queue.processOperations(nowNanos, lastFlushNanos));
  }

  /** Returns a cleared buffer that is valid until the next call. */
  ByteBuffer getBodyBuffer(int minCapacity) {
    if (minCapacity > bodyBuffer.capacity()) {
      bodyBuffer = ByteBuffer.allocateDirect(2 * minCapacity).order(ByteOrder.LITTLE_ENDIAN);
    }
    return bodyBuffer.clear();
  }

  void setRefusalReason(@Nullable String reason) {
    refusalReason = reason;
  }

  /** Returns why a node last refused a request outright, which it does only for lack of a role. */
  @Nullable String getRefusalReason() {
    return refusalReason;
  }
}
