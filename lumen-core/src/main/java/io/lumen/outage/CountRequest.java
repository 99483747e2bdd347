package io.lumen.outage;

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
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gets a count from the {@link SharedCounts} of one node. Every router picks the same one for a
 * query: a home of the partition that its encoding hashes to.
 */
public final class CountRequest {
  private static final long MIN_POLL_NANOS = SharedCounts.START_DELAY_NANOS * 3 / 4;

  /** Polling adds at most this part to the time of a count. */
  private static final int POLL_DELAY_DIVISOR = 20;

  private static final long REPLY_TIMEOUT_NANOS = SECONDS.toNanos(1);
  private static final int MAX_UNANSWERED_POLLS = 6;

  private final RouterEnvironment environment;
  private final SilentQuery query;
  private final List<Member> homes;
  private final long startNanos;
  private final CompletableFuture<PrefixCounts> result = new CompletableFuture<>();
  private final long[] ticketsByHome;
  private int homeIndex;
  private int unansweredCount;
  private int failedPassCount;
  private int pollNumber;

  private CountRequest(RouterEnvironment environment, SilentQuery query, Ring ring) {
    this.environment = environment;
    this.query = query;
    int partition =
        Math.floorMod(Arrays.hashCode(query.encode(new ByteSink()).toArray()), Partitions.COUNT);
    homes = ring.getReplicaSet(partition).homes();
    ticketsByHome = new long[homes.size()];
    Arrays.fill(ticketsByHome, SharedCounts.NO_TICKET);
    startNanos = environment.scheduler().getNanos();
  }

  /**
   * Counts the silent keys of the whole cluster, with the guarantees of a scan. The future fails
   * with {@link LumenException} if a range has no quorum, and with {@link IllegalArgumentException}
   * if there are too many prefixes.
   */
  public static CompletableFuture<PrefixCounts> countKeys(Router router, SilentQuery query) {
    Ring ring = router.getEnvironment().directory().getRing();
    if (ring == null) {
      return CountingPass.countKeys(router, query);
    }
    var request = new CountRequest(router.getEnvironment(), query, ring);
    request.sendPoll();
    return request.result;
  }

  private void sendPoll() {
    int number = pollNumber;
    ByteBuffer body = query.encode(new ByteSink().putLong(ticketsByHome[homeIndex])).toBuffer();
    environment
        .scheduler()
        .schedule(REPLY_TIMEOUT_NANOS, () -> handleReply(number, null, Outcome.TIMEOUT));
    environment
        .links()
        .call(
            homes.get(homeIndex).diskId(),
            FrameType.COUNT_SILENT,
            body,
            (unused, reply) -> handleReply(number, reply, Outcome.UNAVAILABLE));
  }

  private void handleReply(int number, @Nullable Frame reply, Outcome failure) {
    if (number != pollNumber) {
      return;
    }
    pollNumber++;
    if (reply != null && reply.status() == Status.OK) {
      unansweredCount = 0;
      handleAnswer(new ByteSource(reply.body()));
    } else if (++unansweredCount == MAX_UNANSWERED_POLLS) {
      result.completeExceptionally(new LumenException(failure));
    } else {
      pollNextHome();
    }
  }

  private void pollNextHome() {
    homeIndex = (homeIndex + 1) % homes.size();
    sendPoll();
  }

  /** A node that is cut off from its peers has no quorum, but another one may. */
  private void handleFailedPass(Outcome failure) {
    if (++failedPassCount == homes.size()) {
      result.completeExceptionally(new LumenException(failure));
    } else {
      pollNextHome();
    }
  }

  private void handleAnswer(ByteSource answer) {
    Scheduler scheduler = environment.scheduler();
    switch (answer.getEnum(SharedCounts.State.values())) {
      case PENDING -> {
        ticketsByHome[homeIndex] = answer.getLong();
        scheduler.schedule(
            Math.max(MIN_POLL_NANOS, (scheduler.getNanos() - startNanos) / POLL_DELAY_DIVISOR),
            this::sendPoll);
      }
      case COUNTED -> result.complete(PrefixCounts.decode(answer));
      case FAILED -> handleFailedPass(answer.getEnum(Outcome.values()));
      case TOO_MANY_PREFIXES -> result.completeExceptionally(PrefixCounts.createSizeFailure());
    }
  }
}
