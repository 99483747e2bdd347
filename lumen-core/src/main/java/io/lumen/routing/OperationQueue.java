package io.lumen.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.network.DecayingSum;
import io.lumen.network.Link;
import io.lumen.network.SendWindow;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Outcome;
import io.lumen.quorum.Failure;
import io.lumen.quorum.HomeGroup;
import io.lumen.quorum.ReadRound;
import io.lumen.quorum.RequestMetrics;
import io.lumen.quorum.Round;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The operations of one kind for one replica set, from their submission to their answer. It decides
 * when each is sent, hedged, retried and failed; {@link RoutePolicy} decides where it goes. A burst
 * waits here until there is credit for it, and is refused unsent once it cannot meet its deadline.
 *
 * <p>Invariant: writes are first sent in the order of their submission. They may arrive in another,
 * which {@link WriteChain} allows for.
 */
final class OperationQueue implements Operation.Listener, Backlog.Queue {
  /** A relayed record that has no route after this part of its timeout is sent to its homes. */
  private static final int RELAY_TIMEOUT_PERCENT = 40;

  /** Twice the round trips of a forwarded request. */
  private static final int ROUND_TRIPS_PER_LATE_ATTEMPT = 4;

  /** The frames that a coordinator's credit is divided into, so that their hops overlap. */
  private static final int PIPELINED_FRAME_COUNT = 4;

  /** A burst waits for less, while the credit of homes with spare capacity grows. */
  private static final long MIN_REPORTED_WAIT_NANOS = MILLISECONDS.toNanos(100);

  private static final long UNPACED_LATENCY_NANOS = MILLISECONDS.toNanos(100);
  private static final int TIMEOUT_PER_MAX_SEND_INTERVAL = 10;

  private final OperationKind kind;
  private final Destination destination;
  private final HomeGroup homes;
  private final ReplicaSetState state;
  private final Backlog backlog;
  private final QueueEnvironment environment;
  private final LatencyEstimator latencies;
  private final LatencyEstimator usualLatencies;
  private final UnsentBatches unsent;
  private final ArrayDeque<Operation> startedOperations = new ArrayDeque<>();
  private final DecayingSum answeredBytes;
  private final ResendBudget.Account budget;

  /** What this queue has forwarded to each old home, which is its only kind of coordinator. */
  private final List<SendWindow.Share> shares =
      Stream.generate(SendWindow.Share::new).limit(Ring.RACK_COUNT).toList();

  private Route lastRoute = Route.None.INSTANCE;
  private long lastProcessNanos;
  private long lastSendNanos;
  private long lastCreditWaitNanos;

  /** The latest send time of an attempt that has succeeded. */
  private long answeredSendNanos;

  /** The age of the oldest later attempt. An earlier one is late for a cause of its own. */
  private long oldestWaitNanos;

  /** When a batch was last refused because it had waited too long for credit. */
  private long lastExpiryNanos;

  /** Whether a started operation needs another attempt before the next tick. */
  private boolean hasDueOperation;

  /** Whether the latest completed read needed a write-back. A node assumes so before its first. */
  private boolean expectsWriteBack;

  OperationQueue(
      OperationKind kind,
      Destination destination,
      ReplicaSetState state,
      QueueEnvironment environment) {
    this.kind = kind;
    this.destination = destination;
    this.state = state;
    this.environment = environment;
    homes = destination.homes();
    expectsWriteBack = destination.coordinator().mayWriteBack();
    backlog = environment.getBacklog(kind.isWrite());
    unsent = new UnsentBatches(kind, destination, this);
    lastProcessNanos = environment.scheduler().getNanos();
    latencies = new LatencyEstimator(lastProcessNanos);
    usualLatencies = environment.usualLatencies().apply(kind);
    answeredBytes = new DecayingSum(lastProcessNanos);
    budget = environment.budget().new Account(lastProcessNanos);
    lastSendNanos = lastProcessNanos - environment.config().timeoutNanos();
    lastCreditWaitNanos = lastSendNanos - environment.config().timeoutNanos();
    lastExpiryNanos = lastCreditWaitNanos;
    answeredSendNanos = lastSendNanos;
  }

  /** Adds or refuses one record, and returns whether that has filled a batch. */
  boolean addRecord(Request request, int index) {
    if (mustShed()) {
      recordFailure(Outcome.OVERLOADED, Failure.Stage.SHED, null);
      request.finishRecord(index, Outcome.OVERLOADED);
      return false;
    }
    return unsent.addRecord(request, index);
  }

  /**
   * Returns whether to refuse new records: one has expired unsent within the last timeout, and the
   * queue exceeds its share of the memory. Always false for a relay's queue, which is replaced.
   */
  boolean mustShed() {
    return lastProcessNanos - lastExpiryNanos < environment.config().timeoutNanos()
        && !kind.isRelayed()
        && isWaiting(environment.scheduler().getNanos())
        && backlog.mustShed(this, unsent.getByteCount(), lastProcessNanos);
  }

  void addListing(KeyListing listing) {
    state.linkPlan.requireAllHomes();
    startedOperations.add(listing);
    hasDueOperation = true;
  }

  boolean hasDueOperation() {
    return hasDueOperation;
  }

  long getUnsentBytes() {
    return unsent.getByteCount();
  }

  /** Returns for how long a batch has waited since this queue's last send. There must be one. */
  long getUnsentWaitNanos(long nowNanos) {
    return Math.min(nowNanos - unsent.getFirst().startNanos, nowNanos - lastSendNanos);
  }

  long getLastSendNanos() {
    return lastSendNanos;
  }

  /**
   * Returns the time between two small packets: what the present route grants, or half of the
   * excess latency. A node that is short of CPU spends it on frames, however few senders it has.
   */
  long getSendIntervalNanos() {
    long intervalNanos = state.getSendIntervalNanos(lastRoute);
    if (intervalNanos > 0 && lastRoute instanceof Route.Forwarded && !unsent.isEmpty()) {
      // A home that the queue has just left must not delay the first batch for another.
      Route route = createPolicy(unsent.getFirst(), false, lastProcessNanos).selectRoute();
      intervalNanos =
          route.isNone()
              ? intervalNanos
              : Math.min(intervalNanos, state.getSendIntervalNanos(route));
    }
    if (oldestWaitNanos <= UNPACED_LATENCY_NANOS) {
      return intervalNanos;
    }
    long excessNanos = oldestWaitNanos - Math.max(UNPACED_LATENCY_NANOS, getMinLateNanos());
    long maxNanos = environment.config().timeoutNanos() / TIMEOUT_PER_MAX_SEND_INTERVAL;
    return Math.max(intervalNanos, Math.min(excessNanos / 2, maxNanos));
  }

  long getSustainedLatencyNanos() {
    return latencies.getSustainedNanos();
  }

  /**
   * Hedges, retries and expires operations, and sends the waiting batches if {@code maySend} and
   * the first was opened by {@code flushNanos}. Returns whether any operation remains.
   */
  boolean processOperations(boolean maySend, long flushNanos, long nowNanos) {
    lastProcessNanos = nowNanos;
    hasDueOperation = false;
    oldestWaitNanos = 0;
    if (hasStandingQueue()) {
      state.recordSaturation(nowNanos);
    }
    checkLateHomes(nowNanos);
    for (int remaining = startedOperations.size(); remaining > 0; remaining--) {
      Operation operation = startedOperations.remove();
      if (!operation.isDone()) {
        Operation.Attempt attempt = operation.getLastAttempt();
        if (attempt != null && attempt.sendNanos - answeredSendNanos > 0) {
          oldestWaitNanos = Math.max(oldestWaitNanos, nowNanos - attempt.sendNanos);
        }
        resendIfDue(operation, nowNanos);
        startedOperations.add(operation);
      }
    }
    if (maySend && !unsent.isEmpty() && unsent.getFirst().startNanos - flushNanos <= 0) {
      sendBatches(nowNanos);
    }
    return !startedOperations.isEmpty() || !unsent.isEmpty();
  }

  /**
   * Lets {@link RoutePolicy} compare the homes. The limit follows the latency of all replica sets,
   * because that of this queue adapts to a home that is steadily slow.
   */
  private void checkLateHomes(long nowNanos) {
    if (kind == OperationKind.LISTING || lastRoute.isNone()) {
      return;
    }
    boolean isDirect = lastRoute.isDirect();
    long lateNanos = Math.max(usualLatencies.getHedgeDelayNanos(isDirect), getMinLateNanos());
    for (int index = 0; index < homes.getHomeCount(); index++) {
      if (homes.getPeer(index).checkLateness(kind.getTrafficClass(isDirect), lateNanos, nowNanos)
          && latencies.hasConverged(lastRoute)) {
        state.linkPlan.requestAllHomes(false, nowNanos);
      }
    }
  }

  /** Hands all operations back, in order, because the homes have changed. */
  void close() {
    backlog.removeQueue(this);
    while (!unsent.isEmpty()) {
      startedOperations.add(unsent.removeFirst(Integer.MAX_VALUE));
    }
    startedOperations.stream()
        .filter(it -> !it.isDone())
        .forEach(it -> it.resubmitRemainder(environment.resubmitter()));
  }

  /** Sends or fails the waiting batches, up to the first that must wait further. */
  void sendBatches(long nowNanos) {
    long waitingBytes = unsent.getByteCount();
    while (!unsent.isEmpty()) {
      Batch first = unsent.getFirst();
      if (first.hasOnlyForbiddenRequests()) {
        unsent.removeFirst(Integer.MAX_VALUE).fail();
        continue;
      }
      RoutePolicy policy = createPolicy(first, false, nowNanos);
      Route route = policy.selectRoute();
      if (mustAbandon(first, policy, route)) {
        lastExpiryNanos = hasWaitedForCreditSince(first.startNanos) ? nowNanos : lastExpiryNanos;
        failOrReroute(unsent.removeFirst(Integer.MAX_VALUE), route, nowNanos);
        continue;
      }
      if (kind == OperationKind.WRITE && route instanceof Route.Forwarded && hasStandingQueue()) {
        route = claimCoordinator(policy, route, waitingBytes);
      }
      int availableBytes = requestCredit(first, route, waitingBytes, nowNanos);
      if (availableBytes == 0) {
        if (kind == OperationKind.WRITE && !state.isLocal() && hasStandingQueue()) {
          state.relieveCoordinator(
              route, environment.mayCoordinate().getAsBoolean(), backlog.mayShed(), nowNanos);
        }
        return;
      }
      lastRoute = route;
      lastSendNanos = nowNanos;
      int maxBytes = hasStandingQueue() ? getPipelinedFrameBytes(route, nowNanos) : availableBytes;
      Batch batch = unsent.removeFirst(Math.min(availableBytes, maxBytes));
      startedOperations.add(batch);
      send(batch, route, nowNanos);
      // Further frames share this one's packet, so they need less credit.
      waitingBytes = Math.min(unsent.getByteCount(), UnsentBatches.CUT_TOLERANCE_BYTES);
    }
  }

  /**
   * Claims credit at {@code preferred}, and at each coordinator where other queues hold more than
   * this one. Returns the first of them that has credit, or else {@code preferred}. The writes of a
   * slow replica set can hold all the credit of a healthy node, and make that node look late.
   */
  private Route claimCoordinator(RoutePolicy policy, Route preferred, long waitingBytes) {
    for (Route.Forwarded route : policy.listCoordinators()) {
      SendWindow.Share share = shares.get(route.homeIndex());
      if (route.equals(preferred) || getWindow(route).isMostlyHeldByOthers(share)) {
        getWindow(route).claimCredit(share, policy.nowNanos());
        if (getAvailableBytes(route, waitingBytes, policy.nowNanos()) > 0) {
          return route;
        }
      }
    }
    return preferred;
  }

  private void addSharedBytes(Route route, int delta) {
    if (route instanceof Route.Forwarded forwarded) {
      shares.get(forwarded.homeIndex()).addPendingBytes(delta);
    }
  }

  private boolean hasStandingQueue() {
    return !unsent.isEmpty()
        && lastProcessNanos - unsent.getFirst().startNanos > Backlog.RECENT_NANOS;
  }

  private RoutePolicy createPolicy(Operation operation, boolean isDirect, long nowNanos) {
    return state.createPolicy(operation, getLateNanos(isDirect), nowNanos);
  }

  private long getLateNanos(boolean isDirect) {
    return Math.max(latencies.getHedgeDelayNanos(isDirect), getMinLateNanos());
  }

  /** Returns the delay that the distance to the nearest connected home explains. */
  private long getMinLateNanos() {
    long minNanos = Long.MAX_VALUE;
    for (int index = 0; index < homes.getHomeCount(); index++) {
      Link link = homes.getLink(index);
      minNanos = link.isEstablished() ? Math.min(minNanos, link.getMinRoundTripNanos()) : minNanos;
    }
    return minNanos == Long.MAX_VALUE ? 0 : ROUND_TRIPS_PER_LATE_ATTEMPT * minNanos;
  }

  private void resendIfDue(Operation operation, long nowNanos) {
    Operation.Attempt attempt = operation.getLastAttempt();
    OperationState operationState = operation.getState();
    if (nowNanos - operation.getDeadlineNanos() >= 0
        || (operationState == OperationState.FORBIDDEN && !operation.mayHaveApplied())) {
      operation.fail();
    } else if (operationState == OperationState.FORBIDDEN) {
      return;
    } else if (attempt != null && attempt.canSucceed()) {
      if (isLate(attempt, nowNanos) && !isLateByOverload(attempt, nowNanos)) {
        hedge(operation, attempt, nowNanos);
      }
    } else if (operationState == OperationState.BYPASSING) {
      // Open attempts are awaited for a while, so that a refusal stays certain.
      if (operation.hasOpenAttempt() && !hasRelayTimedOut(operation, nowNanos)) {
        return;
      } else if (environment.relayBypass().test(homes.getReplicaSet().index())) {
        leaveRelayPath(operation);
      } else {
        operation.transitionTo(OperationState.SENT);
      }
    } else if (operation.isRetryDue(nowNanos)) {
      RoutePolicy policy = createPolicy(operation, false, nowNanos);
      Route route = policy.selectRoute();
      if (mustAbandon(operation, policy, route)) {
        failOrReroute(operation, route, nowNanos);
      } else if (requestCredit(operation, route, 1, nowNanos) > 0
          && tryTakeBudget(operation, nowNanos)) {
        send(operation, route, nowNanos);
      }
    }
  }

  /**
   * Returns whether the attempt has exceeded the hedge delay. A node that has answered in part is
   * waiting for other nodes, so it is late only once that has become a stall.
   */
  private boolean isLate(Operation.Attempt attempt, long nowNanos) {
    return attempt.isPartlyAnswered()
        ? attempt.isStalled(nowNanos)
        : attempt.getWaitedNanos(nowNanos) > getLateNanos(attempt.route.isDirect());
  }

  /**
   * Returns whether an attempt is probably late because its replica set is saturated. A hedge would
   * then only add to the load of every home.
   */
  private boolean isLateByOverload(Operation.Attempt attempt, long nowNanos) {
    boolean lacksQuorumCredit =
        kind.isWrite() && attempt.route.isDirect() && hasWaitedForCreditSince(attempt.sendNanos);
    return (lacksQuorumCredit || state.isSaturated(nowNanos))
        && nowNanos - attempt.sendNanos < LatencyEstimator.MAX_HEDGE_DELAY_NANOS;
  }

  private void hedge(Operation operation, Operation.Attempt attempt, long nowNanos) {
    // Handshakes with further homes would only add to the load of nodes that have just started.
    if (latencies.hasConverged(attempt.route) || attempt.isStalled(nowNanos)) {
      state.linkPlan.requestAllHomes(false, nowNanos);
    }
    Route route =
        createPolicy(operation, attempt.route.isDirect(), nowNanos)
            .selectHedgeRoute(attempt, attempt.getWaitedNanos(nowNanos));
    if (route.isNone()) {
      // A saturated relay is replaced as a whole.
      if (attempt.isStalled(nowNanos)
          && tryLeaveRelayPath(operation, !state.isSaturated(nowNanos), nowNanos)) {
        leaveRelayPath(operation);
      }
    } else if (getAvailableBytes(route, 1, nowNanos) > 0 && tryTakeBudget(operation, nowNanos)) {
      environment
          .metrics()
          .recordEvents(RequestMetrics.Event.HEDGED_READ, kind.isWrite() ? 0 : 1, 0);
      send(operation, route, nowNanos);
    }
  }

  /**
   * Returns whether the operation may be sent again. A late resend to a saturated set would expire,
   * and take the capacity of another operation. What a dead connection has lost needs no budget: it
   * is seconds of traffic, and is repeated only once for each new connection.
   */
  private boolean tryTakeBudget(Operation operation, long nowNanos) {
    boolean isTooLate =
        hasStandingQueue()
            && nowNanos - operation.startNanos
                > LatencyEstimator.getMaxWaitNanos(operation.getTimeoutNanos());
    return !operation.isResend()
        || (!isTooLate
            && (Objects.requireNonNull(operation.getLastAttempt()).wasLost()
                || budget.tryTake(operation.getCostBytes(), nowNanos)));
  }

  private void send(Operation operation, Route route, long nowNanos) {
    if (operation.isResend()) {
      environment
          .metrics()
          .recordEvents(RequestMetrics.Event.RESENT, operation.getRecordCount(), 0);
    }
    int homeMask = route.isDirect() ? selectHomes(operation, nowNanos) : route.getHomeMask();
    operation.send(route, homeMask, nowNanos);
    addSharedBytes(route, Objects.requireNonNull(operation.getLastAttempt()).byteCount);
    homes.reportMissedCopies(homeMask, HomeGroup.REPORT_INTERVAL_NANOS, nowNanos);
  }

  /** A resend leaves out no home, because the first attempt may have failed for lack of it. */
  private int selectHomes(Operation operation, long nowNanos) {
    if (kind.isWrite()) {
      int writableMask = destination.coordinator().findWritableMask(homes);
      return homes.removeUnresponsiveHomesIfFull(
          operation.isResend() ? writableMask : homes.removeLaggingHomes(writableMask, nowNanos));
    }
    if (operation.isResend() || kind == OperationKind.LISTING) {
      return homes.getVotingMask();
    }
    RoutePolicy policy = createPolicy(operation, true, nowNanos);
    // Write-backs lengthen the hedge delay, and send a packet to every responsive home anyway.
    return policy.selectReadHomes() | (expectsWriteBack ? policy.findTimelyHomes() : 0);
  }

  /** Returns the available bytes of the route. If there are none, the operation waits for them. */
  private int requestCredit(Operation operation, Route route, long waitingBytes, long nowNanos) {
    int byteCount = getAvailableBytes(route, waitingBytes, nowNanos);
    // The first handshakes slow a producer as a lack of credit does.
    if (byteCount > 0 || (route.isNone() && state.hasReachedHome())) {
      return byteCount;
    }
    backlog.recordCreditWait(nowNanos);
    lastCreditWaitNanos = route.isNone() ? lastCreditWaitNanos : nowNanos;
    if (kind == OperationKind.WRITE && nowNanos - operation.startNanos >= MIN_REPORTED_WAIT_NANOS) {
      homes.recordCreditWait(
          route.isDirect() ? homes.getAllMask() : route.getHomeMask(),
          kind.getTrafficClass(route.isDirect()));
    }
    if (kind == OperationKind.WRITE && route.isDirect()) {
      homes.recordQuorumCreditWait(waitingBytes, nowNanos);
    }
    return 0;
  }

  /** Returns the bytes that the nodes on the route accept. A third home need not accept any. */
  private int getAvailableBytes(Route route, long waitingBytes, long nowNanos) {
    if (route instanceof Route.Forwarded forwarded) {
      long requiredBytes = Math.min(waitingBytes, getPipelinedFrameBytes(route, nowNanos));
      SendWindow window = getWindow(forwarded);
      return window.mustYield(shares.get(forwarded.homeIndex()), nowNanos)
          ? 0
          : window.getAvailableBytes(requiredBytes, nowNanos);
    } else if (route.isNone()) {
      return 0;
    }
    int writableMask = destination.coordinator().findWritableMask(homes);
    return homes.findQuorumCredit(writableMask, kind.getTrafficClass(true), waitingBytes, nowNanos);
  }

  /**
   * Returns the largest frame of a standing queue. A coordinator replicates a frame only once it
   * has received all of it, so if one frame took all the credit, its inbound and outbound links
   * would be idle in turn.
   */
  private int getPipelinedFrameBytes(Route route, long nowNanos) {
    return kind == OperationKind.WRITE && route instanceof Route.Forwarded forwarded
        ? Math.max(
            SendWindow.EFFICIENT_PACKET_BYTES,
            getWindow(forwarded).getCreditBytes(nowNanos) / PIPELINED_FRAME_COUNT)
        : Integer.MAX_VALUE;
  }

  private SendWindow getWindow(Route.Forwarded route) {
    return homes.getLink(route.homeIndex()).getWindow(kind.getTrafficClass(false));
  }

  private boolean hasWaitedForCreditSince(long startNanos) {
    return lastCreditWaitNanos - startNanos >= 0;
  }

  private boolean mustAbandon(Operation operation, RoutePolicy policy, Route route) {
    return !canMeetDeadline(operation, route, policy.nowNanos())
        || (route.isNone() && !tryHold(operation, policy));
  }

  private boolean canMeetDeadline(Operation operation, Route route, long nowNanos) {
    long marginNanos =
        hasWaitedForCreditSince(operation.startNanos) && !operation.hasOpenAttempt()
            ? latencies.getSendMarginNanos(route, operation.getTimeoutNanos())
            : 0;
    return operation.getDeadlineNanos() - nowNanos > marginNanos;
  }

  /**
   * Returns whether an operation with no route waits for one. Suspicion alone refuses nothing: it
   * waits until the probes have failed, and to its deadline if it can no longer be refused.
   */
  private boolean tryHold(Operation operation, RoutePolicy policy) {
    environment.directory().requestRefresh(null);
    // The largest request must fit, because the first one of a router waits for its probes.
    long maxHeldBytes = environment.config().maxQueuedBytes() + Limits.MAX_REQUEST_BYTES;
    if (operation.getLastAttempt() == null && unsent.getByteCount() > maxHeldBytes) {
      operation.recordOverload();
      return false;
    } else if (tryLeaveRelayPath(operation, true, policy.nowNanos())) {
      return false;
    } else if (policy.isRoutePending()) {
      return true;
    } else if (operation.mayHaveApplied() || operation.getState() == OperationState.RETRYABLE) {
      operation.forgetRefusals();
      return true;
    }
    // One home's refusal can arrive before the others have reconnected and answered a probe.
    int triedMask = operation.getTriedMask();
    return triedMask != ReplicaSet.OLD_HOME_MASK
        && (policy.nowNanos() - operation.startNanos < HomeGroup.PROBE_ROUND_NANOS
            || (triedMask == 0 && !policy.isSettled()));
  }

  private void failOrReroute(Operation operation, Route route, long nowNanos) {
    if (!route.isNone()) {
      operation.recordOverload();
      operation.fail();
    } else if (canMeetDeadline(operation, route, nowNanos)
        && (kind.isRelayed() || operation.hasRelayedRecords())) {
      leaveRelayPath(operation);
    } else {
      operation.fail();
    }
  }

  /**
   * Returns whether a relay must fail records while their sender still has time for them, or
   * whether this sender, if {@code mayBypass}, passes over a relay that has not answered in time.
   */
  private boolean tryLeaveRelayPath(Operation operation, boolean mayBypass, long nowNanos) {
    return hasRelayTimedOut(operation, nowNanos)
        && (operation.hasRelayedRecords()
            || (mayBypass
                && kind.isRelayed()
                && environment.relayBypass().test(homes.getReplicaSet().index())));
  }

  private static boolean hasRelayTimedOut(Operation operation, long nowNanos) {
    return nowNanos - operation.startNanos
        > operation.getTimeoutNanos() * RELAY_TIMEOUT_PERCENT / 100;
  }

  /**
   * A sender sends what its relay has not answered to the homes, whose state alone decides the
   * outcome. A relay fails what it cannot pass on, so that its sender does that.
   */
  private void leaveRelayPath(Operation operation) {
    operation.failRelayedRecords();
    operation.transitionTo(OperationState.DONE);
    // The dispatcher is iterating over its queues.
    environment.scheduler().execute(() -> operation.resubmitRemainder(environment.resubmitter()));
  }

  @Override
  public void onAttemptEnded(Operation operation, Operation.Attempt attempt, Round.Result result) {
    addSharedBytes(attempt.route, -attempt.byteCount);
    if (result == Round.Result.COMPLETE) {
      recordSuccess(attempt, environment.scheduler().getNanos());
    }
    if (!operation.isDone()) {
      state.linkPlan.requireAllHomes();
      hasDueOperation = true;
    }
    if (!operation.isDone()
        || (!unsent.isEmpty() && hasWaitedForCreditSince(unsent.getFirst().startNanos))) {
      destination.pacer().expediteFlush();
    } else if (!unsent.isEmpty()) {
      destination.pacer().requestFlush();
    }
  }

  private void recordSuccess(Operation.Attempt attempt, long nowNanos) {
    answeredSendNanos += Math.max(0, attempt.sendNanos - answeredSendNanos);
    answeredBytes.addAndGet(attempt.byteCount, nowNanos, Backlog.RECENT_NANOS);
    environment.budget().recordSuccess(attempt.costBytes);
    long latencyNanos = attempt.getFirstReplyDelayNanos(nowNanos);
    latencies.addSample(attempt.route, attempt.sendNanos, latencyNanos);
    usualLatencies.addSample(attempt.route, attempt.sendNanos, latencyNanos);
    expectsWriteBack = attempt.round instanceof ReadRound round && round.hasFoundStaleHome();
    if (kind.isWrite()) {
      // The token may have been replaced since a write was forbidden.
      environment.refusalListener().accept(null);
    }
  }

  @Override
  public void onHomeRefused(Route route) {
    if (route instanceof Route.Forwarded forwarded) {
      homes
          .getPeer(forwarded.homeIndex())
          .avoidFor(Operation.STALL_NANOS, environment.scheduler().getNanos());
    }
  }

  @Override
  public void onForbidden(String reason) {
    environment.refusalListener().accept(reason);
  }

  @Override
  public void onRecordFailed(Operation operation, Outcome outcome) {
    Operation.Attempt attempt = operation.getLastAttempt();
    if (attempt != null && attempt.route instanceof Route.Forwarded route) {
      String nodeName = homes.getReplicaSet().homes().get(route.homeIndex()).name();
      recordFailure(
          outcome, kind.isRelayed() ? Failure.Stage.RELAYED : Failure.Stage.FORWARDED, nodeName);
    } else {
      recordFailure(outcome, attempt == null ? Failure.Stage.UNSENT : Failure.Stage.DIRECT, null);
    }
  }

  private void recordFailure(Outcome outcome, Failure.Stage stage, @Nullable String nodeName) {
    int setIndex = homes.getReplicaSet().index();
    environment
        .metrics()
        .recordFailure(new Failure(kind.isWrite(), outcome, stage, setIndex, nodeName));
  }

  @Override
  public boolean isFlowing(long nowNanos) {
    return nowNanos - lastSendNanos < environment.config().timeoutNanos() && !isWaiting(nowNanos);
  }

  @Override
  public boolean isWaiting(long nowNanos) {
    return hasWaitedForCreditSince(nowNanos - Backlog.RECENT_NANOS)
        || hasStandingQueue()
        || (!unsent.isEmpty() && !state.hasReachedHome());
  }

  @Override
  public long predictAnsweredBytes(long durationNanos, long nowNanos) {
    long recentBytes = answeredBytes.addAndGet(0, nowNanos, Backlog.RECENT_NANOS);
    return (long) ((double) recentBytes * (double) durationNanos / (double) Backlog.RECENT_NANOS);
  }
}
