package io.lumen.status;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.membership.NodeInfo;
import io.lumen.membership.Problem;
import io.lumen.network.Scheduler;
import io.lumen.protocol.StopPreparation;
import io.lumen.protocol.StopPreparation.Reply;
import io.lumen.protocol.StopPreparation.State;
import io.lumen.ring.ReplicaSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Has the remaining full homes of one replica set fetch what they lack from its stopping homes, and
 * tells which of them can then take every write that succeeds now.
 */
final class FullHomeCheck {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  /** Shorter than the timeout of the operator's request, which is repeated for a longer pull. */
  private static final int MAX_POLL_COUNT = 30;

  private final StatusSource source;
  private final ClusterHealth health;
  private final StopPreparation request;
  private final List<NodeInfo> homes;

  /** The latest reply of each home; one that has refused the request has none. */
  private final Map<Long, Reply> repliesByDiskId = new HashMap<>();

  /** {@code homes} are the old voters of {@code set}, of which {@code stoppingDiskIds} stop. */
  FullHomeCheck(
      StatusSource source,
      ClusterHealth health,
      long checkId,
      ReplicaSet set,
      List<NodeInfo> homes,
      List<Long> stoppingDiskIds) {
    this.source = source;
    this.health = health;
    this.homes = homes;
    request = new StopPreparation(checkId, set.ranges().getFirst().first(), stoppingDiskIds);
  }

  /** Calls {@code completion} once, on the event loop, also if a pull is still running. */
  void pollHomes(Runnable completion) {
    pollHomes(MAX_POLL_COUNT, completion);
  }

  private void pollHomes(int remainingCount, Runnable completion) {
    List<NodeInfo> unfinishedHomes =
        homes.stream().filter(home -> findReply(home) == null || isRunning(home)).toList();
    if (unfinishedHomes.isEmpty() || remainingCount == 0) {
      completion.run();
      return;
    }
    unfinishedHomes.forEach(this::sendRequest);
    Scheduler scheduler = source.getClusterMonitor().getScheduler();
    scheduler.schedule(POLL_INTERVAL_NANOS, () -> pollHomes(remainingCount - 1, completion));
  }

  private void sendRequest(NodeInfo home) {
    boolean mustPull =
        !health.acceptsNewKeys(home) && !request.sourceDiskIds().contains(home.diskId());
    source.prepareStop(
        home.diskId(),
        mustPull ? request : new StopPreparation(request.checkId(), request.partition(), List.of()),
        reply -> repliesByDiskId.put(home.diskId(), reply));
  }

  /** Returns whether a repetition of the check may find a pull complete. */
  boolean isRunning() {
    return homes.stream().anyMatch(this::isRunning);
  }

  private boolean isRunning(NodeInfo home) {
    Reply reply = findReply(home);
    return reply != null && reply.state() == State.RUNNING;
  }

  private @Nullable Reply findReply(NodeInfo home) {
    return repliesByDiskId.get(home.diskId());
  }

  /** Returns why {@code fullHome} cannot replace a stopped home, or null if it can. */
  @Nullable String findBlockingReason(NodeInfo fullHome) {
    Reply reply = findReply(fullHome);
    if (reply == null) {
      return "it is full, and whether it lacks keys is unknown: it did not answer";
    }
    return switch (reply.state()) {
      case RUNNING -> "it is full, and still fetching the records that it lacks";
      case FAILED -> "it is full, and cannot fetch the records that it lacks from a stopping home";
      case DISK_FULL ->
          "its memory or its disk has no space for records that a stopping home holds, so their overwrites would fail; give it more first";
      case COMPLETE -> aloneRefusesLargerValues(fullHome) ? describeLargerValues(fullHome) : null;
    };
  }

  private boolean aloneRefusesLargerValues(NodeInfo fullHome) {
    return homes.stream().filter(this::mayRefuseLargerValues).toList().equals(List.of(fullHome));
  }

  private boolean mayRefuseLargerValues(NodeInfo home) {
    Reply reply = findReply(home);
    return reply != null && reply.mayRefuseLargerValues();
  }

  private static String describeLargerValues(NodeInfo home) {
    return "it is full and may refuse larger values that the other homes take; "
        + (home.problems().contains(Problem.DISK_FULL)
            ? "free space on its disk first"
            : "restart it first, with a higher --memory-limit");
  }
}
