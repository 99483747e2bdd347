package io.lumen.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.network.Link;
import io.lumen.network.ReplyHandler;
import io.lumen.protocol.Fence;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.TrafficClass;
import io.lumen.quorum.HomeGroup;
import io.lumen.quorum.ReadRound;
import io.lumen.quorum.Round;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Work for the homes of one replica set, and the state of its attempts.
 *
 * <p>Invariant: it fails with UNAVAILABLE or OVERLOADED only if no attempt is open and none may
 * have been applied.
 */
abstract class Operation {
  /** An attempt that has taken this long has met a stall, whatever the usual latency. */
  static final long STALL_NANOS = MILLISECONDS.toNanos(1000);

  private static final long MIN_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(10);
  private static final long MAX_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(500);

  /** Learns from the attempts, after the operation has. */
  interface Listener {
    void onAttemptEnded(Operation operation, Attempt attempt, Round.Result result);

    /** A home could not serve a forwarded request. */
    void onHomeRefused(Route route);

    void onForbidden(String reason);

    /** One record of {@code operation} has ended as UNAVAILABLE, OVERLOADED or TIMEOUT. */
    void onRecordFailed(Operation operation, Outcome outcome);
  }

  final OperationKind kind;
  final Destination destination;
  final long startNanos;

  final Listener listener;
  private long deadlineNanos;
  private OperationState state = OperationState.READY;

  /** The outcome if it fails with no open attempt: UNAVAILABLE, then OVERLOADED, then TIMEOUT. */
  private Outcome failure = Outcome.UNAVAILABLE;

  private @Nullable Attempt lastAttempt;
  private int openAttemptCount;
  private int openForwardMask;

  /** The homes that it was forwarded to since they were last all tried. */
  private int triedMask;

  private long retryNanos;
  private long retryDelayNanos;
  private boolean isDisputed;

  Operation(
      OperationKind kind,
      Destination destination,
      Listener listener,
      long startNanos,
      long deadlineNanos) {
    this.kind = kind;
    this.destination = destination;
    this.listener = listener;
    this.startNanos = startNanos;
    this.deadlineNanos = deadlineNanos;
    retryNanos = startNanos;
  }

  /** Sends whatever has no answer yet. A direct attempt asks the homes of {@code homeMask}. */
  abstract Attempt sendAttempt(Route route, int homeMask, long nowNanos);

  /** Ends whatever has no answer yet with a failure. */
  abstract void failRemainder(Outcome outcome);

  /** Ends the operation, and submits whatever has no answer yet again. */
  abstract void resubmitRemainder(Request.Sink sink);

  /** Returns the size of whatever has no answer yet. */
  abstract int getByteCount();

  /** Returns the number of records or keys that have no answer yet. */
  abstract int getRecordCount();

  /** Returns whether this node serves some of the remaining records as a relay. */
  boolean hasRelayedRecords() {
    return false;
  }

  /** Fails those records, with an outcome that makes their sender try the homes. */
  void failRelayedRecords() {}

  /** Sets {@link Request#isForbidden} for the remaining records. */
  void markRequestsForbidden() {}

  final void send(Route route, int homeMask, long nowNanos) {
    lastAttempt = sendAttempt(route, homeMask, nowNanos);
    retryNanos = nowNanos + retryDelayNanos;
    if (state == OperationState.READY) {
      transitionTo(OperationState.SENT);
      retryDelayNanos = Math.max(MIN_RETRY_DELAY_NANOS, retryDelayNanos);
    } else {
      retryDelayNanos = Math.min(retryDelayNanos * 3 / 2, MAX_RETRY_DELAY_NANOS);
    }
  }

  final void forward(int homeIndex, ByteBuffer body, ReplyHandler handler) {
    HomeGroup homes = destination.homes();
    Fence fence = homes.getReplicaSet().fence();
    homes
        .getLink(homeIndex)
        .sendPaced(
            destination.pacer(), kind.getFrameType(false), fence, deadlineNanos, body, handler);
  }

  /** Returns about how many bytes an attempt moves, those of a read's result included. */
  final int getCostBytes() {
    return getByteCount()
        + (kind.isWrite() ? 0 : getRecordCount() * Request.Read.TYPICAL_RECORD_BYTES);
  }

  final OperationState getState() {
    return state;
  }

  final void transitionTo(OperationState next) {
    state = state.transitionTo(next);
  }

  final boolean isDone() {
    return state == OperationState.DONE;
  }

  /** Returns whether the next attempt would be a hedge or a retry. */
  final boolean isResend() {
    return state != OperationState.READY;
  }

  /** Returns whether an attempt has ended as {@link Round.Result#DISPUTED}. */
  final boolean isDisputed() {
    return isDisputed;
  }

  final boolean isRetryDue(long nowNanos) {
    return state == OperationState.READY || nowNanos - retryNanos >= 0;
  }

  final @Nullable Attempt getLastAttempt() {
    return lastAttempt;
  }

  final int getTriedMask() {
    return triedMask;
  }

  final long getDeadlineNanos() {
    return deadlineNanos;
  }

  final long getTimeoutNanos() {
    return deadlineNanos - startNanos;
  }

  final void extendDeadline(long otherDeadlineNanos) {
    deadlineNanos += Math.max(0, otherDeadlineNanos - deadlineNanos);
  }

  final boolean hasOpenAttempt() {
    return openAttemptCount > 0;
  }

  final boolean mayHaveApplied() {
    return failure == Outcome.TIMEOUT || hasOpenAttempt();
  }

  /** The same, for the attempts other than the one that is delivering an answer. */
  final boolean mayOtherAttemptHaveApplied() {
    return failure == Outcome.TIMEOUT || hasOtherOpenAttempt();
  }

  final boolean hasOtherOpenAttempt() {
    return openAttemptCount > 1;
  }

  /**
   * Lets the next attempts go to the homes that were tried, except those that still owe a reply.
   */
  final void forgetRefusals() {
    triedMask = openForwardMask;
    if (state == OperationState.RETRYABLE) {
      transitionTo(OperationState.SENT);
    }
  }

  /** Lack of capacity has delayed or refused it. */
  final void recordOverload() {
    failure = failure == Outcome.UNAVAILABLE ? Outcome.OVERLOADED : failure;
  }

  /** An attempt may have changed a home without a quorum. */
  final void recordUnknownEffect() {
    failure = kind.isWrite() ? Outcome.TIMEOUT : failure;
  }

  final void fail() {
    failRemainder(hasOpenAttempt() ? Outcome.TIMEOUT : failure);
    transitionTo(OperationState.DONE);
  }

  /** One round of the local coordinator, or one forwarded request. */
  abstract class Attempt implements Round.Listener {
    final Route route;
    final long sendNanos;
    final int byteCount = getByteCount();
    final int costBytes = getCostBytes();

    /** Null if forwarded. */
    @Nullable Round round;

    private boolean isOpen = true;
    private long partialReplyDelayNanos = -1;

    Attempt(Route route, long sendNanos) {
      this.route = route;
      this.sendNanos = sendNanos;
      openAttemptCount++;
      openForwardMask |= route.getHomeMask();
      triedMask |= route.getHomeMask();
    }

    /** Returns whether it is open, and the homes that it waits for could complete it. */
    final boolean canSucceed() {
      return isOpen
          && (round == null
              ? (route.getHomeMask() & destination.homes().getVotingMask()) != 0
              : round.canSucceed());
    }

    /** Returns whether the connections that it needed were dead, and have been replaced. */
    final boolean wasLost() {
      HomeGroup homes = destination.homes();
      int mask = homes.findMask(peer -> peer.getLink().hasReplacedDeadConnectionSince(sendNanos));
      return route.isDirect() ? homes.isQuorum(mask) : (mask & route.getHomeMask()) != 0;
    }

    /**
     * Returns the age that decides a hedge. All that was forwarded to one home counts as equally
     * old, so it is hedged in order. So do all reads that wait for a silent home.
     */
    final long getWaitedNanos(long nowNanos) {
      HomeGroup homes = destination.homes();
      if (route instanceof Route.Forwarded forwarded && !isPartlyAnswered()) {
        return homes
            .getLink(forwarded.homeIndex())
            .getOldestRequestAgeNanos(kind.getTrafficClass(false), nowNanos);
      }
      long waitedNanos = nowNanos - sendNanos;
      int awaitedMask = round instanceof ReadRound ? round.getPendingMask() : 0;
      for (; awaitedMask != 0; awaitedMask &= awaitedMask - 1) {
        Link link = homes.getLink(Integer.numberOfTrailingZeros(awaitedMask));
        long readAgeNanos = link.getOldestRequestAgeNanos(TrafficClass.REPLICA_READ, nowNanos);
        waitedNanos = Math.max(waitedNanos, Math.min(readAgeNanos, link.getSilenceNanos(nowNanos)));
      }
      return waitedNanos;
    }

    /** Returns whether a node has answered a part, and so is itself waiting for the rest. */
    final boolean isPartlyAnswered() {
      return partialReplyDelayNanos >= 0;
    }

    final boolean isStalled(long nowNanos) {
      return nowNanos - sendNanos > STALL_NANOS;
    }

    final void recordPartialReply(long nowNanos) {
      partialReplyDelayNanos = isPartlyAnswered() ? partialReplyDelayNanos : nowNanos - sendNanos;
    }

    /** Returns the time to the first reply, for an attempt that ends at {@code nowNanos}. */
    final long getFirstReplyDelayNanos(long nowNanos) {
      return isPartlyAnswered() ? partialReplyDelayNanos : nowNanos - sendNanos;
    }

    @Override
    public void onEnd(Round.Result result) {
      isOpen = false;
      openAttemptCount--;
      openForwardMask &= ~route.getHomeMask();
      switch (result) {
        case COMPLETE, REJECTED -> {}
        case DISPUTED -> {
          isDisputed = true;
          recordUnknownEffect();
          continueOperation();
        }
        case OVERLOADED -> {
          recordOverload();
          transitionTo(OperationState.RETRYABLE);
        }
        case INDETERMINATE -> {
          recordUnknownEffect();
          transitionTo(OperationState.RETRYABLE);
        }
      }
      listener.onAttemptEnded(Operation.this, this, result);
    }

    /** This attempt has done its part, and another must follow. */
    final void continueOperation() {
      transitionTo(OperationState.READY);
      triedMask &= ~route.getHomeMask();
    }

    final void reportRefusal() {
      listener.onHomeRefused(route);
    }

    @Override
    public final void onForbidden(String reason) {
      transitionTo(OperationState.FORBIDDEN);
      markRequestsForbidden();
      listener.onForbidden(reason);
    }
  }
}
