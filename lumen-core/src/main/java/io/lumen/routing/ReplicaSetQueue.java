package io.lumen.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.protocol.Limits;
import io.lumen.protocol.Outcome;
import io.lumen.quorum.HomeGroup;
import io.lumen.quorum.RequestMetrics;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The operations for one replica set, from their submission to their answer. It decides when each
 * is sent, hedged, retried and given up. A burst waits here, until there is credit for it.
 *
 * <p>Invariant: writes are first sent in the order of their submission, and take a new route only
 * when the earlier ones are complete, are on that route too, or have met a failure or a stall.
 */
final class ReplicaSetQueue {
  /** A write that has taken this long has met a stall, so later ones may pass it. */
  private static final long MAX_ORDER_WAIT_NANOS = SECONDS.toNanos(1);

  /** One for writes and one for reads. Any further batch is full, and gains nothing by waiting. */
  private static final int OPEN_BATCH_COUNT = 2;

  /**
   * Under overload, nothing is sent in the last quarter of its timeout. The mean latency is not
   * enough: one of many clients completes too few frames to follow a sudden rise.
   */
  private static final int TIMEOUT_PER_MIN_SEND_MARGIN = 4;

  final HomeGroup homes;
  final LatencyEstimator latencies = new LatencyEstimator();
  final RouteSelector routes;

  /** The records and keys of the last few seconds; {@link PathPolicy} lets it decay. */
  long recentCount;

  private final Dispatcher dispatcher;
  private final ArrayDeque<Batch> unsentBatches = new ArrayDeque<>();
  private final ArrayDeque<Operation> startedOperations = new ArrayDeque<>();
  private final OpenBatch openWrites = new OpenBatch();
  private final OpenBatch openReads = new OpenBatch();
  private int writeRoute = RouteSelector.NO_ROUTE;
  private long nextSendNanos;
  private long lastCreditWaitNanos;
  private boolean hasWaitedForCredit;
  private boolean isActive;

  /** The unsent batch that takes further records of one kind. */
  private static final class OpenBatch {
    @Nullable Batch batch;
    int previousCount;

    void closeIfSame(Batch closed) {
      if (closed.equals(batch)) {
        previousCount = closed.getSlotCount();
        batch = null;
      }
    }
  }

  ReplicaSetQueue(Dispatcher dispatcher, HomeGroup homes, long standbyDelayNanos) {
    this.dispatcher = dispatcher;
    this.homes = homes;
    routes =
        new RouteSelector(
            dispatcher, homes, latencies, dispatcher.scheduler.getNanos(), standbyDelayNanos);
  }

  /** Adds one record. A batch that becomes full is sent at once, if there is credit. */
  void addRecord(Request request, int index, boolean isRelayed) {
    OpenBatch open = request instanceof Request.Write ? openWrites : openReads;
    Batch batch = open.batch;
    while (batch == null || !batch.tryAdd(request, index)) {
      batch = openBatch(open, request);
    }
    recentCount++;
    batch.isRelayed |= isRelayed;
    if (batch.isFull()) {
      open.closeIfSame(batch);
      long nowNanos = dispatcher.scheduler.getNanos();
      dispatcher.paths.assignPathsIfOutdated();
      routes.refresh(nowNanos);
      sendBatches(nowNanos);
    }
  }

  private Batch openBatch(OpenBatch open, Request first) {
    Batch batch =
        open == openWrites
            ? new WriteBatch(dispatcher, this, first, open.previousCount)
            : new ReadBatch(dispatcher, this, first, open.previousCount);
    open.batch = batch;
    unsentBatches.add(batch);
    activate();
    return batch;
  }

  void addListing(KeyListing listing) {
    routes.requireAllHomes(listing.startNanos);
    startedOperations.add(listing);
    activate();
  }

  private void activate() {
    if (!isActive) {
      isActive = true;
      dispatcher.activateQueue(this);
    }
  }

  void onAttemptEnded(Operation operation) {
    if (!operation.isDone) {
      routes.requireAllHomes(operation.startNanos);
    }
    if (!operation.isDone || !unsentBatches.isEmpty()) {
      dispatcher.pacer.requestFlush();
    }
  }

  /**
   * Hedges, retries and expires operations, and sends the waiting batches. Returns whether any
   * operation remains.
   *
   * @param flushNanos batches that were opened after this time wait for the next flush
   */
  boolean processOperations(long nowNanos, long flushNanos) {
    routes.refresh(nowNanos);
    for (int remaining = startedOperations.size(); remaining > 0; remaining--) {
      Operation operation = startedOperations.remove();
      if (!operation.isDone) {
        resendIfDue(operation, nowNanos);
        startedOperations.add(operation);
      }
    }
    if (!unsentBatches.isEmpty()
        && unsentBatches.element().startNanos - flushNanos <= 0
        && (startedOperations.isEmpty()
            || nowNanos - nextSendNanos >= 0
            || unsentBatches.size() > OPEN_BATCH_COUNT)) {
      sendBatches(nowNanos);
    }
    isActive = !startedOperations.isEmpty() || !unsentBatches.isEmpty();
    return isActive;
  }

  /** Hands all operations back to the dispatcher, in order, because the homes have changed. */
  void resubmitOperations() {
    startedOperations.addAll(unsentBatches);
    startedOperations.stream().filter(it -> !it.isDone).forEach(Operation::resubmitRemainder);
  }

  private void sendBatches(long nowNanos) {
    while (!unsentBatches.isEmpty() && trySend(unsentBatches.element(), nowNanos)) {
      Batch batch = unsentBatches.remove();
      openWrites.closeIfSame(batch);
      openReads.closeIfSame(batch);
      startedOperations.add(batch);
    }
  }

  private void resendIfDue(Operation operation, long nowNanos) {
    Operation.Attempt attempt = operation.lastAttempt;
    if (nowNanos - operation.deadlineNanos >= 0
        || (operation.isForbidden && !operation.mayHaveApplied())) {
      refuse(operation);
    } else if (operation.mustBypassRelay(nowNanos)
        && (operation.hasRelayFailed
            || dispatcher.budget.tryTake(operation.getByteCount(), nowNanos))) {
      dispatcher.bypassRelay(operation);
    } else if (attempt != null && attempt.isOpen && routes.canSucceed(attempt)) {
      int route = routes.selectHedgeRoute(operation, attempt, nowNanos);
      if (route != RouteSelector.NO_ROUTE
          && routes.hasCredit(route)
          && dispatcher.budget.tryTake(operation.getByteCount(), nowNanos)) {
        dispatcher.metrics.recordEvents(
            RequestMetrics.Event.HEDGED_READ, operation.isWrite() ? 0 : 1, 0);
        operation.send(route, nowNanos);
      }
    } else if (!operation.isForbidden
        && !operation.hasRelayFailed
        && (operation.isContinuation || nowNanos - operation.retryNanos >= 0)) {
      trySend(operation, nowNanos);
    }
  }

  /** Returns true if the operation was sent or has failed, and false if it must wait. */
  private boolean trySend(Operation operation, long nowNanos) {
    int route = routes.selectRoute(operation, nowNanos);
    if (!canMeetDeadline(operation, route, nowNanos)) {
      refuse(operation);
      return true;
    } else if (route == RouteSelector.NO_ROUTE) {
      return refuseUnlessHeld(operation, nowNanos);
    } else if (!routes.hasCredit(route)) {
      hasWaitedForCredit = true;
      lastCreditWaitNanos = nowNanos;
      return false;
    }
    if (operation.isResend()) {
      if (!dispatcher.budget.tryTake(operation.getByteCount(), nowNanos)) {
        return false;
      }
    } else if (operation.isWrite()) {
      if (route != writeRoute && hasEarlierWriteOnOtherRoute(route, nowNanos)) {
        return false;
      }
      writeRoute = route;
    }
    nextSendNanos = nowNanos + latencies.getSendIntervalNanos(route);
    operation.send(route, nowNanos);
    return true;
  }

  /**
   * Under overload, an operation that would expire in flight must not take the place of another.
   */
  private boolean canMeetDeadline(Operation operation, int route, long nowNanos) {
    long timeoutNanos = operation.deadlineNanos - operation.startNanos;
    long marginNanos =
        Math.max(
            timeoutNanos / TIMEOUT_PER_MIN_SEND_MARGIN,
            Math.min(2 * latencies.getHedgeDelayNanos(route), timeoutNanos / 2));
    long requiredNanos = wasDelayedByCredit(operation) ? marginNanos : 0;
    return operation.deadlineNanos - nowNanos > requiredNanos;
  }

  private boolean wasDelayedByCredit(Operation operation) {
    return hasWaitedForCredit && lastCreditWaitNanos - operation.startNanos >= 0;
  }

  private boolean hasEarlierWriteOnOtherRoute(int route, long nowNanos) {
    for (Operation operation : startedOperations) {
      Operation.Attempt attempt = operation.lastAttempt;
      if (operation.isWrite()
          && !operation.isDone
          && attempt != null
          && attempt.isOpen
          && attempt.route != route
          && nowNanos - attempt.sendNanos < MAX_ORDER_WAIT_NANOS
          && routes.canSucceed(attempt)
          && routes.isOnTime(attempt, nowNanos)) {
        return true;
      }
    }
    return false;
  }

  /** Suspicion alone refuses nothing: the operation waits, unsent, until the probes have failed. */
  private boolean refuseUnlessHeld(Operation operation, long nowNanos) {
    dispatcher.directory.requestRefresh(null);
    // The largest request must fit, because the first one of a router waits for its probes.
    long maxHeldBytes = dispatcher.config.maxQueuedBytes() + Limits.MAX_REQUEST_BYTES;
    if (operation.lastAttempt == null && countUnsentBytes() > maxHeldBytes) {
      operation.refusal = Outcome.OVERLOADED;
    } else if (routes.isRoutePending(operation, nowNanos)) {
      return false;
    } else if (operation.mayHaveApplied() || operation.isRetryable) {
      operation.forgetRefusals();
      return false;
    } else if (operation.triedMask == 0 && !routes.hasHoldExpired(operation, nowNanos)) {
      return false;
    } else if (operation.isRelayed) {
      dispatcher.bypassRelay(operation);
      return true;
    }
    refuse(operation);
    return true;
  }

  private long countUnsentBytes() {
    return unsentBatches.stream().mapToLong(Batch::getByteCount).sum();
  }

  private void refuse(Operation operation) {
    if (wasDelayedByCredit(operation)) {
      operation.refusal = Outcome.OVERLOADED;
    }
    operation.fail();
  }
}
