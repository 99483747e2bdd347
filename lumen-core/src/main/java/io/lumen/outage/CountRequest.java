package io.lumen.outage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.client.LumenException;
import io.lumen.network.Scheduler;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Status;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import io.lumen.routing.Router;
import io.lumen.routing.RouterEnvironment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gets a count from the {@link SharedCounts} of one node. Every router picks the same one for a
 * query: a home of the partition that its encoding hashes to.
 *
 * <p>Invariant: a home has at most one pending poll, whose reply counts until the deadline. If its
 * link is silent, the next home is polled too, and the request stays with the first that answers.
 */
public final class CountRequest {
  /** For callers who cannot choose one. A pass that must list its partitions can take 10 s. */
  public static final Duration LONG_TIMEOUT = Duration.ofSeconds(30);

  private static final long MIN_POLL_NANOS = SharedCounts.START_DELAY_NANOS * 3 / 4;

  static final long MAX_POLL_NANOS = MILLISECONDS.toNanos(500);

  /** Polling adds at most this part to the time of a count. */
  private static final int POLL_DELAY_DIVISOR = 20;

  private static final long MAX_HEDGE_DELAY_NANOS = SECONDS.toNanos(1);
  private static final int HEDGE_DELAYS_PER_TIMEOUT = 5;
  private static final int MAX_FAILED_POLLS = 6;

  private final RouterEnvironment environment;
  private final Scheduler scheduler;
  private final SilentQuery query;
  private final List<Member> homes;
  private final long startNanos;
  private final long timeoutNanos;
  private final CompletableFuture<PrefixCounts> result = new CompletableFuture<>();
  private final long[] ticketsByHome;
  private int homeIndex;
  private int pendingMask;
  private int failedPollCount;
  private int failedPassCount;
  private Outcome deadlineOutcome = Outcome.TIMEOUT;

  /** Only the latest timer runs. */
  private int timerNumber;

  private CountRequest(
      RouterEnvironment environment, SilentQuery query, Ring ring, long timeoutNanos) {
    this.environment = environment;
    this.query = query;
    this.timeoutNanos = timeoutNanos;
    scheduler = environment.scheduler();
    int partition =
        Math.floorMod(Arrays.hashCode(query.encode(new ByteSink()).toArray()), Partitions.COUNT);
    homes = ring.getReplicaSet(partition).homes();
    ticketsByHome = new long[homes.size()];
    Arrays.fill(ticketsByHome, SharedCounts.NO_TICKET);
    startNanos = scheduler.getNanos();
  }

  /**
   * Counts the silent keys of the whole cluster, with the guarantees of a scan. The future fails
   * with {@link LumenException} if a range has no quorum or the router's timeout passes, and with
   * {@link IllegalArgumentException} if there are too many prefixes.
   */
  public static CompletableFuture<PrefixCounts> countKeys(Router router, SilentQuery query) {
    return countKeys(router, query, router.getTimeoutNanos());
  }

  static CompletableFuture<PrefixCounts> countKeys(
      Router router, SilentQuery query, long timeoutNanos) {
    Ring ring = router.getEnvironment().directory().getRing();
    if (ring == null) {
      return CountingPass.countKeys(router, query);
    }
    var request = new CountRequest(router.getEnvironment(), query, ring, timeoutNanos);
    request.sendPoll();
    return request.result;
  }

  /** Replaces the timer. At the deadline, the request fails instead of running {@code task}. */
  private void setTimer(long delayNanos, Runnable task) {
    int number = ++timerNumber;
    long remainingNanos = startNanos + timeoutNanos - scheduler.getNanos();
    Runnable action = delayNanos < remainingNanos ? task : () -> fail(deadlineOutcome);
    scheduler.schedule(
        Math.max(0, Math.min(delayNanos, remainingNanos)),
        () -> {
          if (number == timerNumber && !result.isDone()) {
            action.run();
          }
        });
  }

  private void sendPoll() {
    int index = homeIndex;
    if ((pendingMask & 1 << index) == 0) {
      pendingMask |= 1 << index;
      ByteBuffer body = query.encode(new ByteSink().putLong(ticketsByHome[index])).toBuffer();
      environment
          .links()
          .call(
              homes.get(index).diskId(),
              FrameType.COUNT_SILENT,
              body,
              (unused, reply) -> handleReply(index, reply));
    }
    setTimer(
        Math.min(MAX_HEDGE_DELAY_NANOS, timeoutNanos / HEDGE_DELAYS_PER_TIMEOUT),
        this::hedgeIfSilent);
  }

  private void hedgeIfSilent() {
    long diskId = homes.get(homeIndex).diskId();
    if (environment.links().getLink(diskId).isReceiving(scheduler.getNanos())) {
      sendPoll();
    } else {
      pollNextHome();
    }
  }

  private void pollNextHome() {
    homeIndex = (homeIndex + 1) % homes.size();
    sendPoll();
  }

  private void handleReply(int index, @Nullable Frame reply) {
    pendingMask &= ~(1 << index);
    if (result.isDone()) {
      return;
    } else if (reply != null && reply.status() == Status.OK) {
      failedPollCount = 0;
      handleAnswer(index, new ByteSource(reply.body()));
    } else if (++failedPollCount == MAX_FAILED_POLLS) {
      fail(Outcome.UNAVAILABLE);
    } else if (index == homeIndex) {
      pollNextHome();
    }
  }

  private void handleAnswer(int index, ByteSource answer) {
    switch (answer.getEnum(SharedCounts.State.values())) {
      case PENDING -> handleTicket(index, answer.getLong());
      case COUNTED -> result.complete(PrefixCounts.decode(answer));
      case FAILED -> handleFailedPass(index, answer.getEnum(Outcome.values()));
      case TOO_MANY_PREFIXES -> result.completeExceptionally(PrefixCounts.createSizeFailure());
    }
  }

  private void handleTicket(int index, long ticket) {
    ticketsByHome[index] = ticket;
    if (index == homeIndex || (pendingMask & 1 << homeIndex) != 0) {
      homeIndex = index;
      deadlineOutcome = ticket == SharedCounts.NO_TICKET ? Outcome.OVERLOADED : Outcome.TIMEOUT;
      long delayNanos = (scheduler.getNanos() - startNanos) / POLL_DELAY_DIVISOR;
      setTimer(Math.max(MIN_POLL_NANOS, Math.min(delayNanos, MAX_POLL_NANOS)), this::sendPoll);
    }
  }

  /** A node that is cut off from its peers has no quorum, but another one may. */
  private void handleFailedPass(int index, Outcome failure) {
    if (++failedPassCount == homes.size()) {
      fail(failure);
    } else if (index == homeIndex) {
      pollNextHome();
    }
  }

  private void fail(Outcome outcome) {
    result.completeExceptionally(new LumenException(outcome));
  }
}
