package io.lumen.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.protocol.Outcome;
import io.lumen.quorum.Round;
import org.jspecify.annotations.Nullable;

/**
 * Work for the homes of one replica set, and the state of its attempts.
 *
 * <p>Invariant: it fails with UNAVAILABLE or OVERLOADED only if no attempt is open and none may
 * have been applied.
 */
abstract class Operation {
  /** The route of an attempt that the local coordinator runs. Any other route is a home's index. */
  static final int DIRECT = -1;

  private static final long MIN_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(10);
  private static final long MAX_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(500);

  final Dispatcher dispatcher;
  final ReplicaSetQueue queue;
  final long startNanos;
  long deadlineNanos;
  boolean isDone;
  @Nullable Attempt lastAttempt;

  /** The homes that it was forwarded to since they were last all tried. */
  int triedMask;

  /** An attempt met a refusal that passes by itself. */
  boolean isRetryable;

  /** The last attempt did not fail, so the next one needs neither a delay nor budget. */
  boolean isContinuation;

  /** It has records of other replica sets, which the receiver forwards; see {@link RelayGrid}. */
  boolean isRelayed;

  boolean hasRelayFailed;
  boolean isForbidden;
  boolean isIndeterminate;
  boolean mustForward;
  long retryNanos;

  /** The outcome if every attempt is refused. */
  Outcome refusal = Outcome.UNAVAILABLE;

  private int openAttemptCount;
  private int openForwardMask;
  private long retryDelayNanos;

  Operation(Dispatcher dispatcher, ReplicaSetQueue queue, long startNanos, long deadlineNanos) {
    this.dispatcher = dispatcher;
    this.queue = queue;
    this.startNanos = startNanos;
    this.deadlineNanos = deadlineNanos;
    retryNanos = startNanos;
  }

  /** Sends whatever has no answer yet. */
  abstract Attempt sendAttempt(int route, long nowNanos);

  /** Ends whatever has no answer yet with a failure. */
  abstract void failRemainder(Outcome outcome);

  /** Submits whatever has no answer yet again, under the dispatcher's present ring. */
  abstract void resubmitRemainder();

  abstract int getByteCount();

  boolean isWrite() {
    return false;
  }

  boolean canForward() {
    return true;
  }

  final void send(int route, long nowNanos) {
    lastAttempt = sendAttempt(route, nowNanos);
    retryNanos = nowNanos + retryDelayNanos;
    if (!isContinuation) {
      retryDelayNanos =
          Math.min(Math.max(MIN_RETRY_DELAY_NANOS, retryDelayNanos * 3 / 2), MAX_RETRY_DELAY_NANOS);
    }
    isContinuation = false;
  }

  /** Returns whether the next attempt would be a hedge or a retry. */
  final boolean isResend() {
    return lastAttempt != null && !isContinuation;
  }

  /**
   * A relay that stalls has half of the time; bypassing an overloaded one would only add load. Its
   * open attempts are awaited, so that a refusal stays certain.
   */
  final boolean mustBypassRelay(long nowNanos) {
    return isRelayed
        && ((hasRelayFailed && openAttemptCount == 0)
            || (queue.latencies.isUsuallyPrompt()
                && nowNanos - startNanos > deadlineNanos - nowNanos));
  }

  final boolean mayHaveApplied() {
    return isIndeterminate || openAttemptCount > 0;
  }

  /** The same, for the attempts other than the one that is delivering an answer. */
  final boolean mayOtherAttemptHaveApplied() {
    return isIndeterminate || hasOtherOpenAttempt();
  }

  final boolean hasOtherOpenAttempt() {
    return openAttemptCount > 1;
  }

  /**
   * Lets the next attempts go to the homes that were tried, except those that still owe a reply.
   */
  final void forgetRefusals() {
    triedMask = openForwardMask;
    isRetryable = false;
  }

  final void fail() {
    failRemainder(mayHaveApplied() ? Outcome.TIMEOUT : refusal);
    isDone = true;
  }

  /** One round of the local coordinator, or one forwarded request. */
  abstract class Attempt implements Round.Listener {
    final int route;
    final long sendNanos;

    /** Null if forwarded. */
    @Nullable Round round;

    boolean isOpen = true;

    Attempt(int route, long sendNanos) {
      this.route = route;
      this.sendNanos = sendNanos;
      openAttemptCount++;
      openForwardMask |= getRouteMask();
      triedMask |= getRouteMask();
    }

    final int getRouteMask() {
      return route == DIRECT ? 0 : 1 << route;
    }

    @Override
    public void onEnd(Round.Result result) {
      isOpen = false;
      openAttemptCount--;
      openForwardMask &= ~getRouteMask();
      if (result == Round.Result.COMPLETE && isWrite()) {
        // The token may have been replaced since a write was forbidden.
        dispatcher.setRefusalReason(null);
      }
      switch (result) {
        case COMPLETE ->
            queue.routes.recordLatency(route, dispatcher.scheduler.getNanos() - sendNanos);
        case DISPUTED -> {
          mustForward = true;
          continueOperation();
        }
        case OVERLOADED -> {
          refusal = Outcome.OVERLOADED;
          isRetryable = true;
        }
        case INDETERMINATE -> {
          isIndeterminate |= isWrite();
          isRetryable = true;
        }
        case REJECTED -> {}
      }
      queue.onAttemptEnded(Operation.this);
    }

    /** This attempt has done its part, and another must follow. */
    final void continueOperation() {
      isContinuation = true;
      triedMask &= ~getRouteMask();
    }

    @Override
    public final void onForbidden(String reason) {
      isForbidden = true;
      dispatcher.setRefusalReason(reason);
    }
  }
}
