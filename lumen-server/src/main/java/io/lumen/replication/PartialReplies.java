package io.lumen.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.network.Scheduler;
import io.lumen.peer.Call;
import io.lumen.protocol.ByteSink;
import io.lumen.routing.ForwardedAnswer;
import io.lumen.routing.Router;
import java.util.ArrayList;
import java.util.List;

/**
 * Sends the results that a relayed frame has so far, if it is late, so that none waits for a
 * stalled replica set. Such a reply also shows the sender that the relay itself is not stalled, and
 * frees the frame's credit. A saturated relay sends none without results, so that its senders slow
 * down or leave it.
 *
 * <p>A forwarded frame gets one only if some of its records are finished, or if it is very late
 * without congestion. Both happen when a record has no quorum with room. Otherwise the frame's
 * credit is what slows the sender down.
 */
final class PartialReplies {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(25);

  /** Each partial reply may cost a packet, so a frame of the usual latency must not get one. */
  private static final long MIN_INTERVAL_NANOS = 3 * TICK_NANOS;

  /** Shorter than the silence after which a sender takes a node for unreachable. */
  private static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  private static final long MAX_CREDIT_HOLD_NANOS = 2 * MAX_INTERVAL_NANOS;

  private final Scheduler scheduler;
  private final Router router;
  private final List<OpenCall> openCalls = new ArrayList<>();

  private static final class OpenCall {
    final Call call;
    final ForwardedAnswer answer;
    final boolean isRelayed;
    long intervalStartNanos;
    boolean hasReplied;

    OpenCall(Call call, ForwardedAnswer answer, boolean isRelayed, long nowNanos) {
      this.call = call;
      this.answer = answer;
      this.isRelayed = isRelayed;
      intervalStartNanos = nowNanos;
    }
  }

  PartialReplies(Scheduler scheduler, Router router) {
    this.router = router;
    this.scheduler = scheduler;
  }

  void addCall(Call call, ForwardedAnswer answer, boolean isRelayed) {
    if (openCalls.isEmpty()) {
      scheduler.schedule(TICK_NANOS, this::sendDueReplies);
    }
    openCalls.add(new OpenCall(call, answer, isRelayed, scheduler.getNanos()));
  }

  private void sendDueReplies() {
    long nowNanos = scheduler.getNanos();
    openCalls.removeIf(open -> open.answer.isComplete());
    for (OpenCall open : openCalls) {
      if (isReplyDue(open, nowNanos - open.intervalStartNanos)) {
        open.intervalStartNanos = nowNanos;
        open.hasReplied = true;
        ByteSink body = open.answer.takeResults();
        open.call.answerPart(body.toBuffer());
        body.release();
      }
    }
    if (!openCalls.isEmpty()) {
      scheduler.schedule(TICK_NANOS, this::sendDueReplies);
    }
  }

  private boolean isReplyDue(OpenCall open, long elapsedNanos) {
    if (open.answer.hasNewResults()
        || (open.isRelayed && !open.hasReplied && !router.isSaturated())) {
      return elapsedNanos >= MIN_INTERVAL_NANOS;
    }
    return open.hasReplied
        ? elapsedNanos >= MAX_INTERVAL_NANOS
        : elapsedNanos >= MAX_CREDIT_HOLD_NANOS && !router.isCongested();
  }
}
