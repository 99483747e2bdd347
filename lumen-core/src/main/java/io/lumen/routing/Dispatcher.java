package io.lumen.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.client.RecordList;
import io.lumen.network.Pacer;
import io.lumen.network.Scheduler;
import io.lumen.protocol.Positions;
import io.lumen.protocol.Records;
import io.lumen.quorum.Coordinator;
import io.lumen.quorum.HomeGroup;
import io.lumen.ring.Member;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sorts a router's records into the queues for the replica sets of the newest known ring, and
 * drives the queues and the policies: at each flush of the pacer, and by the one tick that serves
 * all hedges and deadlines. No caller's code runs within its methods.
 */
final class Dispatcher {
  private static final long MIN_TICK_NANOS = MILLISECONDS.toNanos(3);
  private static final long MAX_TICK_NANOS = MILLISECONDS.toNanos(25);

  /** Standby connections open over this time, so that they do not delay the first requests. */
  private static final long MIN_STANDBY_DELAY_NANOS = SECONDS.toNanos(2);

  private static final long STANDBY_DELAY_NANOS_PER_MEMBER = MILLISECONDS.toNanos(60);

  /** Clients compare the racks at random times, or they would all move together. */
  private static final int MEAN_PERIODS_PER_COMPARISON = 3;

  private static final long PROBE_WAIT_NANOS = MILLISECONDS.toNanos(50);

  private final RouterEnvironment environment;
  private final Scheduler scheduler;
  private final QueueEnvironment queueEnvironment;
  private final Coordinator coordinator;
  private final PathPolicy paths;
  private final HomeBalancer balancer;
  private final BodyBuffer bodyBuffer = new BodyBuffer();
  private final long relaySeed;
  private final List<ReplicaSetQueues> activeSets = new ArrayList<>();
  private final Runnable tickTask = this::tick;

  /** Indexed by replica set. */
  private @Nullable ReplicaSetQueues[] sets = new ReplicaSetQueues[0];

  /** See {@link RelayGrid}. */
  private int[] relaySets = new int[0];

  /** A node stays connected to these, so that it needs no handshake to serve as a relay. */
  private List<Member> columnPeers = List.of();

  private @Nullable Ring ring;
  private long localDiskId;
  private @Nullable String refusalReason;
  private long lastFlushNanos;
  private boolean isTickScheduled;

  Dispatcher(RouterEnvironment environment, RouterConfig config) {
    this.environment = environment;
    scheduler = environment.scheduler();
    lastFlushNanos = scheduler.getNanos();
    coordinator =
        new Coordinator(
            scheduler,
            environment.pacer(),
            environment.metrics(),
            config.maxQueuedBytes(),
            environment.isNode());
    queueEnvironment =
        new QueueEnvironment(
            scheduler,
            environment.directory(),
            environment.metrics(),
            config,
            new ResendBudget(lastFlushNanos),
            new BypassPermits(environment.links(), lastFlushNanos),
            new Backlog(config.maxPendingBytes(), config.timeoutNanos(), lastFlushNanos),
            new Backlog(config.maxPendingBytes(), config.timeoutNanos(), lastFlushNanos),
            this::resubmitRecord,
            reason -> refusalReason = reason);
    paths = new PathPolicy(config);
    balancer = new HomeBalancer(environment.random());
    relaySeed = environment.random().nextLong();
    scheduler.repeat(PathPolicy.PERIOD_NANOS, this::endPeriod);
  }

  Backlog getBacklog(boolean isWrite) {
    return queueEnvironment.getBacklog(isWrite);
  }

  /** Returns why a node last refused a request outright, which it does only for lack of a role. */
  @Nullable String getRefusalReason() {
    return refusalReason;
  }

  /** Moves to the directory's ring; returns false if there is none. Call it before adding work. */
  boolean updateRing() {
    Ring newRing = environment.directory().getRing();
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
      balancer.setRackIndex(newRing.getRacks().indexOf(self.rack()));
    }
    relaySets = RelayGrid.computeRelaySets(newRing, localDiskId, relaySeed);
    columnPeers =
        self == null || relaySets.length < queueEnvironment.config().minRelaySetCount()
            ? List.of()
            : RelayGrid.findColumnPeers(newRing, self);
    paths.adoptRing(newRing, localDiskId);
    List<ReplicaSetQueues> oldSets = listSets();
    List<ReplicaSetQueues> changedSets = new ArrayList<>();
    sets = new ReplicaSetQueues[newRing.getReplicaSets().size()];
    for (ReplicaSetQueues set : oldSets) {
      if (set.tracker.homes.tryAdopt(newRing, localDiskId)) {
        sets[set.getSetIndex()] = set;
      } else {
        changedSets.add(set);
      }
    }
    activeSets.removeAll(changedSets);
    changedSets.forEach(ReplicaSetQueues::close);
  }

  private List<ReplicaSetQueues> listSets() {
    return Arrays.stream(sets).filter(Objects::nonNull).toList();
  }

  void addRequest(Request request) {
    for (int index = 0; index < request.recordCount; index++) {
      if (!request.isHeld(index) && !request.isFinished(index)) {
        routeRecord(request, index);
      }
    }
  }

  /** Returns whether a write that would wait for an earlier one of its key must be refused. */
  boolean mustShedHeldWrite(Request request, int index) {
    ReplicaSetQueues set = getBacklog(true).mayShed() ? sets[getSetIndex(request, index)] : null;
    return set != null
        && set.hasQueue(OperationKind.WRITE)
        && set.getQueue(OperationKind.WRITE).mustShedAfterExpiry();
  }

  /** Adds a record that {@link #addRequest} has skipped. */
  void addHeldRecord(Request request, int index) {
    environment.pacer().requestFlush();
    routeRecord(request, index);
  }

  /** Another router's request is never relayed, which limits a record to three hops. */
  private void routeRecord(Request request, int index) {
    boolean mayRelay = request.origin == Request.Origin.CALLER;
    int setIndex = getSetIndex(request, index);
    PathPolicy.Path path = mayRelay ? paths.countRecord(setIndex) : PathPolicy.Path.FORWARDED;
    if (path == null) {
      paths.addSets(
          IntStream.range(index, request.recordCount)
              .filter(it -> !request.isFinished(it))
              .map(it -> getSetIndex(request, it))
              .toArray());
      path = paths.countRecord(setIndex);
    }
    boolean usesRelay =
        path == PathPolicy.Path.RELAYED || (mayRelay && tryKeepRelay(setIndex, request.isWrite()));
    int nextIndex = usesRelay ? relaySets[setIndex] : setIndex;
    addRecord(request, index, nextIndex, nextIndex != setIndex);
  }

  /**
   * Returns whether a set that has left the relayed path still uses its relay, and then opens its
   * links. Otherwise all traffic would wait for those handshakes.
   */
  private boolean tryKeepRelay(int setIndex, boolean isWrite) {
    ReplicaSetQueues set = sets[setIndex];
    if (set != null && set.tracker.hasReachedHome()) {
      return false;
    }
    activateSet(setIndex);
    ReplicaSetQueues relay = sets[relaySets[setIndex]];
    return relay != null
        && relay.tracker.hasReachedHome()
        && relay.hasQueue(OperationKind.forRecords(isWrite, true));
  }

  private void resubmitRecord(Request request, int index) {
    int setIndex = getSetIndex(request, index);
    if (paths.findPath(setIndex) == null) {
      paths.addSets(setIndex);
    }
    addRecord(request, index, setIndex, false);
    environment.pacer().expediteFlush();
  }

  /** A batch that becomes full is sent at once, if there is credit. */
  private void addRecord(Request request, int index, int setIndex, boolean isRelayed) {
    ReplicaSetQueues set = activateSet(setIndex);
    OperationQueue queue = set.getQueue(OperationKind.forRecords(request.isWrite(), isRelayed));
    if (queue.addRecord(request, index)) {
      long nowNanos = scheduler.getNanos();
      refreshHomes(set, nowNanos);
      queue.sendBatches(nowNanos);
    }
  }

  void addListing(KeyListing.Query<?> query) {
    ReplicaSetQueues set = activateSet(getSetIndex(Positions.getPartition(query.from())));
    OperationQueue queue = set.getQueue(OperationKind.LISTING);
    queue.addListing(new KeyListing(query, set.destination, queue, scheduler, this::addListing));
  }

  private int getSetIndex(Request request, int index) {
    return getSetIndex(request.getRecords(), index);
  }

  int getSetIndex(RecordList records, int index) {
    return getSetIndex(Records.computePartition(records.getBuffer(), records.getOffset(index)));
  }

  private int getSetIndex(int partition) {
    return Objects.requireNonNull(ring).getReplicaSetIndex(partition);
  }

  private ReplicaSetQueues getOrCreateSet(int setIndex) {
    ReplicaSetQueues set = sets[setIndex];
    if (set == null) {
      set = createSet(Objects.requireNonNull(ring), setIndex);
      sets[setIndex] = set;
    }
    return set;
  }

  private ReplicaSetQueues activateSet(int setIndex) {
    ReplicaSetQueues set = getOrCreateSet(setIndex);
    if (set.activate()) {
      activeSets.add(set);
      scheduleTick();
    }
    return set;
  }

  private ReplicaSetQueues createSet(Ring current, int setIndex) {
    Pacer pacer = environment.pacer();
    ReplicaSet replicaSet = current.getReplicaSets().get(setIndex);
    var homes = new HomeGroup(scheduler, environment.links(), replicaSet, localDiskId, pacer);
    long spreadNanos = STANDBY_DELAY_NANOS_PER_MEMBER * current.getMembers().size();
    var tracker =
        new HomeTracker(
            homes,
            balancer.new Preference(),
            environment.directory(),
            environment.links(),
            scheduler.getNanos(),
            MIN_STANDBY_DELAY_NANOS + environment.random().nextLong(spreadNanos));
    return new ReplicaSetQueues(
        new Destination(homes, environment.directory(), coordinator, pacer, bodyBuffer),
        tracker,
        queueEnvironment);
  }

  /** Sends the open batches. */
  void flush() {
    lastFlushNanos = scheduler.getNanos();
    processQueues(lastFlushNanos);
  }

  private void scheduleTick() {
    if (!isTickScheduled && !activeSets.isEmpty()) {
      isTickScheduled = true;
      scheduler.schedule(getTickNanos(), tickTask);
    }
  }

  private long getTickNanos() {
    return Math.min(
        Math.max(MIN_TICK_NANOS, 4 * environment.pacer().getIntervalNanos()), MAX_TICK_NANOS);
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
    queueEnvironment.budget().update(nowNanos);
    // Resubmitted records append their sets to the list.
    for (int index = 0; index < activeSets.size(); index++) {
      ReplicaSetQueues set = activeSets.get(index);
      if (set.tracker.isSaturated(nowNanos) && set.isLateRelay(nowNanos)) {
        replaceRelay(set, nowNanos);
      }
    }
    activeSets.removeIf(
        set -> {
          refreshHomes(set, nowNanos);
          return !set.processOperations(nowNanos, lastFlushNanos);
        });
    queueEnvironment.writeBacklog().update(nowNanos);
    queueEnvironment.readBacklog().update(nowNanos);
  }

  /** Makes the next row the relay of this column, unless that row or most relays are late too. */
  private void replaceRelay(ReplicaSetQueues relay, long nowNanos) {
    int oldIndex = relay.getSetIndex();
    int newIndex = RelayGrid.computeNextRowSet(oldIndex, sets.length);
    ReplicaSetQueues next = sets[newIndex];
    long lateCount = activeSets.stream().filter(set -> set.isLateRelay(nowNanos)).count();
    if ((next == null || !next.tracker.isSaturated(nowNanos))
        && !relay.tracker.hasUntriedHomes()
        && 2 * lateCount <= RelayGrid.computeWidth(sets.length)
        && queueEnvironment.bypassPermits().tryAcquire(oldIndex, nowNanos)) {
      Arrays.setAll(relaySets, index -> relaySets[index] == oldIndex ? newIndex : relaySets[index]);
      // Its own keys need no relay, as their links are open.
      relaySets[oldIndex] = oldIndex;
      relay.closeRelayedQueues();
    }
  }

  private void refreshHomes(ReplicaSetQueues set, long nowNanos) {
    // A set that no caller uses has only relayed traffic.
    set.tracker.refresh(
        nowNanos,
        Objects.requireNonNullElse(paths.findPath(set.getSetIndex()), PathPolicy.Path.RELAYED));
  }

  /**
   * Probes the connected homes of this node's idle sets that are not known to vote, so that its
   * first forwarded request takes no extra round trip. It opens no link.
   */
  private void confirmIdleOwnSets(Ring current) {
    for (ReplicaSet replicaSet : current.findReplicaSets(localDiskId)) {
      ReplicaSetQueues set = getOrCreateSet(replicaSet.index());
      if (!activeSets.contains(set)) {
        set.tracker.homes.refresh(scheduler.getNanos(), 0);
      }
    }
  }

  private void endPeriod() {
    if (environment.isNode() && updateRing()) {
      confirmIdleOwnSets(Objects.requireNonNull(ring));
    }
    List<HomeTracker> trackers = listSets().stream().map(set -> set.tracker).toList();
    paths.endPeriod(trackers.stream().anyMatch(it -> it.homes.isUplinkCongested()));
    balancer.leaveSlowHomes(trackers.stream().map(it -> it.preference).toList());
    // An idle sender still tells a home about the copies that it missed.
    trackers.forEach(it -> it.homes.reportGaps(scheduler.getNanos()));
    columnPeers.forEach(peer -> environment.links().openLink(peer.diskId()));
    RandomGenerator random = environment.random();
    if (!environment.isNode() && random.nextInt(MEAN_PERIODS_PER_COMPARISON) == 0) {
      scheduler.schedule(random.nextLong(PathPolicy.PERIOD_NANOS), this::probeRacks);
    }
  }

  private void probeRacks() {
    List<HomeTracker> trackers =
        activeSets.stream().map(set -> set.tracker).filter(it -> !it.isDirect()).toList();
    trackers.forEach(it -> it.homes.probeAll(scheduler.getNanos()));
    scheduler.schedule(
        PROBE_WAIT_NANOS,
        () -> {
          Map<HomeBalancer.Preference, int[]> senderCounts = new LinkedHashMap<>();
          trackers.stream()
              .filter(it -> it.homes.getConfirmedMask() == ReplicaSet.OLD_HOME_MASK)
              .forEach(it -> senderCounts.put(it.preference, it.homes.getSenderCounts()));
          balancer.selectRack(senderCounts);
        });
  }
}
