package io.lumen.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.network.Scheduler;
import io.lumen.peer.Call;
import io.lumen.protocol.ByteSink;
import io.lumen.routing.ForwardedAnswer;
import java.util.ArrayList;
import java.util.List;

/**
 * Sends the results that a relayed frame has so far, if it is late, so that none waits for a
 * stalled replica set. Such a reply also shows the sender that the relay itself is not stalled, and
 * frees the frame's credit.
 */
final class PartialReplies {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(25);

  /** Each partial reply may cost a packet, so a frame of the usual latency must not get one. */
  private static final long MIN_INTERVAL_NANOS = 3 * TICK_NANOS;

  /** Shorter than the silence after which a sender takes a node for unreachable. */
  private static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  private final Scheduler scheduler;
  private final List<OpenCall> openCalls = new ArrayList<>();

  private static final class OpenCall {
    final Call call;
    final ForwardedAnswer answer;
    long intervalStartNanos;
    boolean hasReplied;

    OpenCall(Call call, ForwardedAnswer answer, long nowNanos) {
      this.call = call;
      this.answer = answer;
      intervalStartNanos = nowNanos;
    }
  }

  PartialReplies(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void addCall(Call call, ForwardedAnswer answer) {
    if (openCalls.isEmpty()) {
      scheduler.schedule(TICK_NANOS, this::sendDueReplies);
    }
    openCalls.add(new OpenCall(call, answer, scheduler.getNanos()));
  }

  private void sendDueReplies() {
    long nowNanos = scheduler.getNanos();
    openCalls.removeIf(open -> open.answer.isComplete());
    for (OpenCall open : openCalls) {
      boolean hasNews = !open.hasReplied || open.answer.hasNewResults();
      if (nowNanos - open.intervalStartNanos
          >= (hasNews ? MIN_INTERVAL_NANOS : MAX_INTERVAL_NANOS)) {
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
}
