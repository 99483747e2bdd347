package io.lumen.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.network.DecayingSum;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Outcome;
import io.lumen.quorum.HomeGroup;
import io.lumen.quorum.RequestMetrics;
import io.lumen.quorum.Round;
import java.util.ArrayDeque;
import java.util.Objects;

/**
 * The operations of one kind for one replica set, from their submission to their answer. It decides
 * when each is sent, hedged, retried and given up. A burst waits here, until there is credit for
 * it.
 *
 * <p>Invariant: writes are first sent in the order of their submission, and take a new route only
 * when the earlier ones are complete, are on that route too, or have met a failure or a stall.
 */
final class OperationQueue implements Operation.Listener, Backlog.Queue {
  /** Longer than a saturated replica set takes to answer what it has granted credit for. */
  private static final long OVERLOAD_HEDGE_DELAY_NANOS = SECONDS.toNanos(2);

  /** Until a burst has waited this part of the timeout, the rate says little about the capacity. */
  private static final int SHED_TIMEOUT_PERCENT = 45;

  private static final long RATE_TIME_CONSTANT_NANOS = SECONDS.toNanos(1);

  private static final long COALESCING_LATENCY_NANOS = MILLISECONDS.toNanos(100);
  private static final int READ_SPACING_PER_EXCESS_LATENCY = 2;
  private static final int TIMEOUT_PER_MAX_READ_SPACING = 5;

  private final OperationKind kind;
  private final Destination destination;
  private final HomeTracker tracker;
  private final Backlog backlog;
  private final QueueEnvironment environment;
  private final LatencyEstimator latencies = new LatencyEstimator();
  private final SustainedLatency sustainedLatency;
  private final RouteSelector routes;
  private final CreditGate credit;
  private final HoldPolicy holds;
  private final UnsentBatches unsent;
  private final ArrayDeque<Operation> startedOperations = new ArrayDeque<>();
  private final DecayingSum answeredBytes;
  private final ResendBudget.Account budget;
  private int writeRoute = RouteSelector.NO_ROUTE;
  private long lastProcessNanos;
  private long lastSendNanos;

  /** When a batch was last refused because it had waited too long for credit. */
  private long lastExpiryNanos;

  OperationQueue(
      OperationKind kind,
      Destination destination,
      HomeTracker tracker,
      QueueEnvironment environment) {
    this.kind = kind;
    this.destination = destination;
    this.tracker = tracker;
    this.environment = environment;
    backlog = environment.getBacklog(kind.isWrite());
    routes = new RouteSelector(kind, tracker, latencies);
    holds = new HoldPolicy(destination.homes(), routes, environment.bypassPermits());
    unsent = new UnsentBatches(kind, destination, this);
    lastProcessNanos = environment.scheduler().getNanos();
    sustainedLatency = new SustainedLatency(lastProcessNanos);
    answeredBytes = new DecayingSum(lastProcessNanos);
    budget = environment.budget().new Account(lastProcessNanos);
    lastSendNanos = lastProcessNanos - Backlog.RECENT_NANOS;
    long initialWaitNanos = lastSendNanos - 2 * environment.config().timeoutNanos();
    lastExpiryNanos = initialWaitNanos;
    credit = new CreditGate(kind, destination, routes, backlog, initialWaitNanos);
  }

  /** Adds or refuses one record, and returns whether that has filled a batch. */
  boolean addRecord(Request request, int index) {
    if (mustShed() || mustShedAfterExpiry()) {
      request.finishRecord(index, Outcome.OVERLOADED);
      return false;
    }
    return unsent.addRecord(request, index);
  }

  /** A late relay says nothing about a record's homes, and is replaced instead. */
  private boolean mustShed() {
    return backlog.mustShed(this, unsent.getByteCount(), lastProcessNanos)
        && !kind.isRelayed()
        && lastProcessNanos - unsent.getFirst().startNanos
            > environment.config().timeoutNanos() * SHED_TIMEOUT_PERCENT / 100;
  }

  /**
   * A fast producer fills the memory at once, so its records also expire at once, and the age of
   * the queue starts at 0 again. The expiry itself shows that the set is too slow.
   */
  boolean mustShedAfterExpiry() {
    return lastProcessNanos - lastExpiryNanos < environment.config().timeoutNanos()
        && !kind.isRelayed()
        && isWaiting(environment.scheduler().getNanos())
        && backlog.mustShedAfterExpiry(this, unsent.getByteCount(), lastProcessNanos);
  }

  private boolean hasStandingQueue() {
    return lastProcessNanos - unsent.getFirst().startNanos > RATE_TIME_CONSTANT_NANOS;
  }

  void addListing(KeyListing listing) {
    tracker.requireAllHomes();
    startedOperations.add(listing);
  }

  /**
   * Hedges, retries and expires operations, and sends the waiting batches. Returns whether any
   * operation remains.
   *
   * @param flushNanos batches that were opened after this time wait for the next flush
   */
  boolean processOperations(long nowNanos, long flushNanos) {
    lastProcessNanos = nowNanos;
    if (!unsent.isEmpty() && hasStandingQueue()) {
      tracker.recordSaturation(nowNanos);
    }
    for (int remaining = startedOperations.size(); remaining > 0; remaining--) {
      Operation operation = startedOperations.remove();
      if (!operation.isDone()) {
        resendIfDue(operation, nowNanos);
        startedOperations.add(operation);
      }
    }
    if (!unsent.isEmpty() && unsent.getFirst().startNanos - flushNanos <= 0) {
      sendBatches(nowNanos);
    }
    return !startedOperations.isEmpty() || !unsent.isEmpty();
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
      int route = routes.selectRoute(first, nowNanos);
      if (mustGiveUp(first, route, nowNanos)) {
        lastExpiryNanos = credit.hasWaitedSince(first.startNanos) ? nowNanos : lastExpiryNanos;
        giveUp(unsent.removeFirst(Integer.MAX_VALUE), route, nowNanos);
        continue;
      }
      if (mustCoalesce(route, nowNanos)) {
        return;
      }
      int availableBytes = requestCredit(first, route, waitingBytes, nowNanos);
      if (kind == OperationKind.WRITE
          && route >= 0
          && route == writeRoute
          && hasStandingQueue()
          && credit.hasWaitedSince(first.startNanos)) {
        tracker.recordSaturatedCoordinator(route, nowNanos);
      }
      if (availableBytes == 0) {
        return;
      }
      if (kind.isWrite() && route != writeRoute && hasEarlierWriteOnOtherRoute(route, nowNanos)) {
        // Otherwise a slow coordinator's penalty would end before its writes do.
        tracker.extendPenalty(writeRoute, nowNanos);
        return;
      }
      writeRoute = route;
      lastSendNanos = nowNanos;
      int maxBytes =
          hasStandingQueue() ? credit.getPipelinedFrameBytes(route, nowNanos) : Integer.MAX_VALUE;
      Batch batch = unsent.removeFirst(Math.min(availableBytes, maxBytes));
      startedOperations.add(batch);
      send(batch, route, nowNanos);
      // Further frames share this one's packet, so they need less credit.
      waitingBytes = Math.min(unsent.getByteCount(), UnsentBatches.CUT_TOLERANCE_BYTES);
    }
  }

  /**
   * Credit counts bytes, but small packets can take all the CPU of the homes. So while those are
   * late, small packets are spaced.
   */
  private boolean mustCoalesce(int route, long nowNanos) {
    return route == Operation.DIRECT
        && nowNanos != lastSendNanos
        && unsent.getByteCount() < UnsentBatches.CUT_TOLERANCE_BYTES
        && !startedOperations.isEmpty()
        && nowNanos - lastSendNanos < computeSpacingNanos();
  }

  /**
   * Returns half of the excess latency. Reads are too small for credit to limit them, so they wait
   * longer. Otherwise they would keep the latency high, and the credit of the writes would decay.
   */
  private long computeSpacingNanos() {
    long excessNanos = sustainedLatency.getNanos() - COALESCING_LATENCY_NANOS;
    if (kind.isWrite() || tracker.isLocal() || excessNanos <= 0) {
      return excessNanos / 2;
    }
    long readNanos = READ_SPACING_PER_EXCESS_LATENCY * (excessNanos - routes.getMinLateNanos());
    long maxNanos = environment.config().timeoutNanos() / TIMEOUT_PER_MAX_READ_SPACING;
    return Math.max(excessNanos / 2, Math.min(readNanos, maxNanos));
  }

  private void resendIfDue(Operation operation, long nowNanos) {
    Operation.Attempt attempt = operation.getLastAttempt();
    OperationState state = operation.getState();
    if (nowNanos - operation.getDeadlineNanos() >= 0
        || (state == OperationState.FORBIDDEN && !operation.mayHaveApplied())) {
      operation.fail();
    } else if (state == OperationState.FORBIDDEN) {
      return;
    } else if (attempt != null && routes.canSucceed(attempt)) {
      if (routes.isLate(attempt, nowNanos) && !isLateByOverload(attempt, nowNanos)) {
        hedge(operation, attempt, nowNanos);
      }
    } else if (state == OperationState.BYPASSING) {
      // Open attempts are awaited for a while, so that a refusal stays certain.
      if (operation.hasOpenAttempt() && !HoldPolicy.hasRelayTimedOut(operation, nowNanos)) {
        return;
      } else if (holds.tryAcquireBypass(nowNanos)) {
        leaveRelayPath(operation);
      } else {
        operation.transitionTo(OperationState.SENT);
      }
    } else if (operation.isRetryDue(nowNanos)) {
      int route = routes.selectRoute(operation, nowNanos);
      if (mustGiveUp(operation, route, nowNanos)) {
        giveUp(operation, route, nowNanos);
      } else if (requestCredit(operation, route, 1, nowNanos) > 0
          && tryTakeBudget(operation, nowNanos)) {
        send(operation, route, nowNanos);
      }
    }
  }

  /**
   * Returns whether an attempt is probably late because its replica set is saturated. A hedge would
   * then only add to the load of every home.
   */
  private boolean isLateByOverload(Operation.Attempt attempt, long nowNanos) {
    boolean lacksQuorumCredit =
        kind.isWrite()
            && attempt.route == Operation.DIRECT
            && credit.hasWaitedSince(attempt.sendNanos);
    return (lacksQuorumCredit || tracker.isSaturated(nowNanos))
        && nowNanos - attempt.sendNanos < OVERLOAD_HEDGE_DELAY_NANOS;
  }

  private void hedge(Operation operation, Operation.Attempt attempt, long nowNanos) {
    // Handshakes with further homes would only add to the load of nodes that have just started.
    if (latencies.hasConverged(attempt.route) || attempt.isStalled(nowNanos)) {
      tracker.requestStandbyLinks();
    }
    int route = routes.selectHedgeRoute(operation, attempt, nowNanos);
    if (route == RouteSelector.NO_ROUTE) {
      // The dispatcher replaces a saturated relay as a whole.
      if (attempt.isStalled(nowNanos)
          && (HoldPolicy.mustHandBack(operation, nowNanos)
              || (!tracker.isSaturated(nowNanos) && holds.tryBypassRelay(operation, nowNanos)))) {
        leaveRelayPath(operation);
      }
    } else if (credit.getAvailableBytes(route, 1, startedOperations.isEmpty(), nowNanos) > 0
        && tryTakeBudget(operation, nowNanos)) {
      environment
          .metrics()
          .recordEvents(RequestMetrics.Event.HEDGED_READ, kind.isWrite() ? 0 : 1, 0);
      send(operation, route, nowNanos);
    }
  }

  /**
   * A late resend to a saturated set would expire, and take the capacity of another operation. What
   * a dead connection has lost needs no budget: it is seconds of traffic, and is repeated only once
   * for each new connection.
   */
  private boolean tryTakeBudget(Operation operation, long nowNanos) {
    boolean isTooLate =
        tracker.isSaturated(nowNanos)
            && !unsent.isEmpty()
            && hasStandingQueue()
            && nowNanos - operation.startNanos
                > SendMargin.getMaxWaitNanos(operation.getTimeoutNanos());
    return !operation.isResend()
        || (!isTooLate
            && (routes.wasLost(Objects.requireNonNull(operation.getLastAttempt()))
                || budget.tryTake(operation.getCostBytes(), nowNanos)));
  }

  private void send(Operation operation, int route, long nowNanos) {
    if (operation.isResend()) {
      environment
          .metrics()
          .recordEvents(RequestMetrics.Event.RESENT, operation.getRecordCount(), 0);
    }
    int homeMask = route == Operation.DIRECT ? selectHomes(operation, nowNanos) : 1 << route;
    operation.send(route, homeMask, nowNanos);
    routes.recordAttempt(Objects.requireNonNull(operation.getLastAttempt()));
    destination.homes().sendReports(homeMask, nowNanos);
  }

  /** A resend leaves out no home, because the first attempt may have failed for lack of it. */
  private int selectHomes(Operation operation, long nowNanos) {
    HomeGroup homes = destination.homes();
    if (kind.isWrite()) {
      int writableMask = destination.coordinator().findWritableMask(homes);
      return operation.isResend() ? writableMask : homes.removeLaggingHomes(writableMask, nowNanos);
    }
    return operation.isResend() || kind == OperationKind.LISTING
        ? homes.getConfirmedMask()
        : routes.selectReadHomes(nowNanos);
  }

  /** Returns the available bytes of the route. If there are none, the operation waits for them. */
  private int requestCredit(Operation operation, int route, long waitingBytes, long nowNanos) {
    if (route == RouteSelector.NO_ROUTE) {
      if (!tracker.hasReachedHome()) {
        // The first handshakes slow a producer as a lack of credit does.
        backlog.recordCreditWait(nowNanos);
      }
      return 0;
    }
    int byteCount =
        credit.getAvailableBytes(route, waitingBytes, startedOperations.isEmpty(), nowNanos);
    if (byteCount == 0) {
      credit.recordWait(operation, route, waitingBytes, nowNanos);
    }
    return byteCount;
  }

  private boolean hasEarlierWriteOnOtherRoute(int route, long nowNanos) {
    for (Operation operation : startedOperations) {
      Operation.Attempt attempt = operation.getLastAttempt();
      if (!operation.isDone()
          && attempt != null
          && attempt.route != route
          && routes.canSucceed(attempt)
          && !mayOvertake(attempt, nowNanos)) {
        return true;
      }
    }
    return false;
  }

  private boolean mayOvertake(Operation.Attempt attempt, long nowNanos) {
    return nowNanos - attempt.sendNanos >= routes.getMinLateNanos()
        && (attempt.isStalled(nowNanos)
            || attempt.isPartlyAnswered()
            || (attempt.route != Operation.DIRECT && routes.isLate(attempt, nowNanos)));
  }

  private boolean mustGiveUp(Operation operation, int route, long nowNanos) {
    return !canMeetDeadline(operation, route, nowNanos)
        || (route == RouteSelector.NO_ROUTE && !tryHold(operation, nowNanos));
  }

  private boolean canMeetDeadline(Operation operation, int route, long nowNanos) {
    long marginNanos =
        credit.hasWaitedSince(operation.startNanos) && !operation.hasOpenAttempt()
            ? SendMargin.computeNanos(
                operation.getTimeoutNanos(),
                latencies.getMeanNanos(route),
                sustainedLatency.getNanos())
            : 0;
    return operation.getDeadlineNanos() - nowNanos > marginNanos;
  }

  private boolean tryHold(Operation operation, long nowNanos) {
    environment.directory().requestRefresh(null);
    // The largest request must fit, because the first one of a router waits for its probes.
    long maxHeldBytes = environment.config().maxQueuedBytes() + Limits.MAX_REQUEST_BYTES;
    if (operation.getLastAttempt() == null && unsent.getByteCount() > maxHeldBytes) {
      operation.recordOverload();
      return false;
    }
    return holds.tryHold(operation, nowNanos);
  }

  private void giveUp(Operation operation, int route, long nowNanos) {
    if (route != RouteSelector.NO_ROUTE) {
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
    if (result == Round.Result.COMPLETE) {
      recordSuccess(attempt, environment.scheduler().getNanos());
    }
    if (!operation.isDone()) {
      tracker.requireAllHomes();
    }
    if (!operation.isDone()
        || (!unsent.isEmpty() && credit.hasWaitedSince(unsent.getFirst().startNanos))) {
      destination.pacer().expediteFlush();
    } else if (!unsent.isEmpty()) {
      destination.pacer().requestFlush();
    }
  }

  private void recordSuccess(Operation.Attempt attempt, long nowNanos) {
    answeredBytes.addAndGet(attempt.byteCount, nowNanos, RATE_TIME_CONSTANT_NANOS);
    environment.budget().recordSuccess(attempt.costBytes);
    sustainedLatency.addSample(attempt.sendNanos, attempt.getFirstReplyDelayNanos(nowNanos));
    latencies.addSample(attempt.route, attempt.getFirstReplyDelayNanos(nowNanos));

    if (kind.isWrite()) {
      // The token may have been replaced since a write was forbidden.
      environment.refusalListener().accept(null);
    }
    tracker.pacing.recordLatency(attempt.getFirstReplyDelayNanos(nowNanos));
    tracker.preference.recordLatency(attempt.route, nowNanos - attempt.sendNanos);
  }

  @Override
  public void onHomeRefused(int homeIndex) {
    tracker.recordRefusal(homeIndex, environment.scheduler().getNanos());
  }

  @Override
  public void onForbidden(String reason) {
    environment.refusalListener().accept(reason);
  }

  @Override
  public boolean isFlowing(long nowNanos) {
    return nowNanos - lastSendNanos < Backlog.RECENT_NANOS && !isWaiting(nowNanos);
  }

  @Override
  public boolean isWaiting(long nowNanos) {
    return credit.hasWaitedSince(nowNanos - Backlog.RECENT_NANOS)
        || (!unsent.isEmpty() && (hasStandingQueue() || !tracker.hasReachedHome()));
  }

  @Override
  public long predictAnsweredBytes(long durationNanos, long nowNanos) {
    long recentBytes = answeredBytes.addAndGet(0, nowNanos, RATE_TIME_CONSTANT_NANOS);
    return (long)
        ((double) recentBytes * (double) durationNanos / (double) RATE_TIME_CONSTANT_NANOS);
  }
}
