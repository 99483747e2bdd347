package io.lumen.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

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
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

  private static final int TICKS_PER_TIME_SCALE = 4;

  private final RouterEnvironment environment;
  private final Scheduler scheduler;
  private final QueueEnvironment queueEnvironment;
  private final Coordinator coordinator;
  private final PathPolicy paths;
  private final Relays relays;
  private final BodyBuffer bodyBuffer = new BodyBuffer();

  /** Spreads the clients over the racks. */
  private final int rackOffset;

  private final List<ReplicaSetQueues> activeSets = new ArrayList<>();
  private final Runnable tickTask = this::tick;

  /** Indexed by replica set. */
  private @Nullable ReplicaSetQueues[] sets = new ReplicaSetQueues[0];

  private @Nullable Ring ring;
  private long localDiskId;
  private @Nullable String refusalReason;
  private long lastFlushNanos;
  private boolean isTickScheduled;
  private boolean hasOpenedRelayLinks;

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
    rackOffset = environment.random().nextInt(Ring.RACK_COUNT);
    relays = new Relays(environment, config);
    Map<OperationKind, LatencyEstimator> latencies = new EnumMap<>(OperationKind.class);
    queueEnvironment =
        new QueueEnvironment(
            scheduler,
            environment.directory(),
            environment.metrics(),
            config,
            new ResendBudget(lastFlushNanos),
            kind -> latencies.computeIfAbsent(kind, unused -> new LatencyEstimator(lastFlushNanos)),
            index -> relays.tryBypass(index, scheduler.getNanos()),
            () -> mayCoordinate(config),
            new Backlog(config.maxPendingBytes(), config.timeoutNanos(), lastFlushNanos),
            new Backlog(config.maxPendingBytes(), config.timeoutNanos(), lastFlushNanos),
            this::resubmitRecord,
            reason -> refusalReason = reason);
    paths = new PathPolicy(config, environment.directory()::getMaxClientCount);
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
    relays.adoptRing(newRing, localDiskId);
    paths.adoptRing(newRing, localDiskId);
    List<ReplicaSetQueues> oldSets = listSets();
    List<ReplicaSetQueues> changedSets = new ArrayList<>();
    sets = new ReplicaSetQueues[newRing.getReplicaSets().size()];
    for (ReplicaSetQueues set : oldSets) {
      if (set.state.homes.tryAdopt(newRing, localDiskId)) {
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
        && set.getQueue(OperationKind.WRITE).mustShed();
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
    int nextIndex = usesRelay ? relays.getRelaySet(setIndex) : setIndex;
    addRecord(request, index, nextIndex, nextIndex != setIndex);
  }

  /**
   * Returns whether a set that has left the relayed path still uses its relay, and then opens its
   * links. Otherwise all traffic would wait for those handshakes.
   */
  private boolean tryKeepRelay(int setIndex, boolean isWrite) {
    ReplicaSetQueues set = sets[setIndex];
    if (set != null && set.state.hasReachedHome()) {
      return false;
    }
    activateSet(setIndex);
    ReplicaSetQueues relay = sets[relays.getRelaySet(setIndex)];
    return relay != null
        && relay.state.hasReachedHome()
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

  /** A ring with one replica set needs no hash of the key. */
  int getSetIndex(RecordList records, int index) {
    return sets.length == 1
        ? 0
        : getSetIndex(Records.computePartition(records.getBuffer(), records.getOffset(index)));
  }

  /** Returns whether a ring change is replacing a home of the record at {@code index}. */
  boolean isMoving(RecordList records, int index) {
    return Objects.requireNonNull(ring)
        .getReplicaSets()
        .get(getSetIndex(records, index))
        .isMoving();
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
      scheduleTick(0);
    }
    return set;
  }

  private ReplicaSetQueues createSet(Ring current, int setIndex) {
    Pacer pacer = environment.pacer();
    ReplicaSet replicaSet = current.getReplicaSets().get(setIndex);
    var homes = new HomeGroup(scheduler, environment.links(), replicaSet, localDiskId, pacer);
    Member self = current.findMember(localDiskId);
    // A node forwards within its own rack, so that requests and replies share their packets.
    int preferredIndex = self == null ? rackOffset : current.getRacks().indexOf(self.rack());
    preferredIndex = homes.getLocalIndex() >= 0 ? homes.getLocalIndex() : preferredIndex;
    var linkPlan =
        new LinkPlan(
            homes, preferredIndex, isDirect(setIndex), environment, queueEnvironment.config());
    return new ReplicaSetQueues(
        new Destination(homes, environment.directory(), coordinator, pacer, bodyBuffer),
        new ReplicaSetState(homes, preferredIndex, linkPlan, environment),
        queueEnvironment);
  }

  /** Under general overload, direct writes would need links to all nodes, and gain little. */
  private boolean mayCoordinate(RouterConfig config) {
    return (environment.isNode() || config.maxDirectLinks() > 0)
        && !paths.isUplinkLimited()
        && getBacklog(true).hasFewWaitingQueues();
  }

  /** Sends the open batches. */
  void flush() {
    lastFlushNanos = scheduler.getNanos();
    processQueues(false, lastFlushNanos);
  }

  private void scheduleTick(long delayNanos) {
    if (!isTickScheduled && !activeSets.isEmpty()) {
      isTickScheduled = true;
      long minNanos = Math.max(MIN_TICK_NANOS, environment.pacer().getIntervalNanos());
      scheduler.schedule(Math.min(Math.max(delayNanos, minNanos), MAX_TICK_NANOS), tickTask);
    }
  }

  private void tick() {
    long nowNanos = scheduler.getNanos();
    relays.replaceLateRelays(activeSets, sets, nowNanos);
    processQueues(true, nowNanos);
    long scaleNanos = Long.MAX_VALUE;
    for (ReplicaSetQueues set : activeSets) {
      scaleNanos = Math.min(scaleNanos, set.getTimeScaleNanos());
    }
    isTickScheduled = false;
    scheduleTick(scaleNanos / TICKS_PER_TIME_SCALE);
  }

  /** Only a tick visits the sets that have nothing to send. */
  private void processQueues(boolean isTick, long nowNanos) {
    updateRing();
    queueEnvironment.budget().update(nowNanos);
    activeSets.removeIf(
        set -> {
          if (!isTick && !set.hasDueWork(nowNanos)) {
            return false;
          }
          refreshHomes(set, nowNanos);
          return !set.processOperations(lastFlushNanos, nowNanos);
        });
    queueEnvironment.writeBacklog().update(nowNanos);
    queueEnvironment.readBacklog().update(nowNanos);
  }

  private void refreshHomes(ReplicaSetQueues set, long nowNanos) {
    set.state.refresh(isDirect(set.getSetIndex()), nowNanos);
  }

  private boolean isDirect(int setIndex) {
    return paths.findPath(setIndex) == PathPolicy.Path.DIRECT;
  }

  /**
   * Probes the connected homes of this node's idle sets that are not known to vote, so that its
   * first forwarded request takes no extra round trip. It connects only to itself.
   */
  private void confirmIdleOwnSets(Ring current) {
    for (ReplicaSet replicaSet : current.findReplicaSets(localDiskId)) {
      ReplicaSetQueues set = getOrCreateSet(replicaSet.index());
      if (!activeSets.contains(set)) {
        set.state.homes.refresh(scheduler.getNanos(), 1 << replicaSet.findHome(localDiskId));
      }
    }
  }

  private void endPeriod() {
    if (environment.isNode()
        && updateRing()
        && environment.links().openLink(localDiskId).isEstablished()) {
      confirmIdleOwnSets(Objects.requireNonNull(ring));
    }
    List<HomeGroup> groups = listSets().stream().map(set -> set.state.homes).toList();
    paths.endPeriod(groups.stream().anyMatch(HomeGroup::isUplinkCongested));
    // An idle sender still tells a home about the copies that it missed.
    for (HomeGroup homes : groups) {
      homes.reportMissedCopies(
          homes.getAllMask(), 2 * HomeGroup.REPORT_INTERVAL_NANOS, scheduler.getNanos());
    }
    relays.openColumnLinks();
    openLinksOfIdleClient();
  }

  /**
   * Connects a TLS client that has sent nothing to its relays, once. Its first records need those
   * links, and the handshakes of many new clients would take most of their timeout.
   */
  private void openLinksOfIdleClient() {
    int clientCount = environment.directory().getMaxClientCount();
    if (!hasOpenedRelayLinks
        && clientCount >= queueEnvironment.config().minDeferralClientCount()
        && updateRing()
        && paths.hasRelays()) {
      hasOpenedRelayLinks = true;
      if (listSets().isEmpty()) {
        relays.openRelayLinks(Objects.requireNonNull(ring), rackOffset);
      }
    }
  }
}
