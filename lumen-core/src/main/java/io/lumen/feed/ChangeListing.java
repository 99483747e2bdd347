package io.lumen.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.client.LumenException;
import io.lumen.network.Link;
import io.lumen.network.RemoteRun;
import io.lumen.network.Scheduler;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Positions;
import io.lumen.protocol.Status;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import io.lumen.routing.RouterEnvironment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gets the changes at a cursor's position from a quorum of its homes, one of which sends the
 * values.
 *
 * <p>It asks the other homes too, and waits briefly for them. Otherwise their commits in the cursor
 * would age, and the first failure would repeat everything since then.
 */
final class ChangeListing {
  private static final long ATTEMPT_TIMEOUT_NANOS = SECONDS.toNanos(1);

  /**
   * The first attempt waits twice this long for the last home, which covers its queue of listings.
   * An omitted home lists the interval again in the next round, and each of those keys is read.
   */
  private static final long MIN_GRACE_NANOS = MILLISECONDS.toNanos(50);

  private static final long MAX_SILENCE_NANOS = MILLISECONDS.toNanos(250);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(20);

  /** The lists of a quorum of {@code replicaSet}. The first has the values. */
  record Result(ReplicaSet replicaSet, List<ChangeList> lists) {}

  private final RouterEnvironment environment;
  private final Scheduler scheduler;
  private final FeedCursor cursor;
  private final FeedFilter filter;
  private final int maxCount;
  private final long deadlineNanos;
  private final CompletableFuture<Result> result = new CompletableFuture<>();
  private int attemptCount;

  private ChangeListing(
      RouterEnvironment environment,
      FeedCursor cursor,
      FeedFilter filter,
      int maxCount,
      long deadlineNanos) {
    this.environment = environment;
    scheduler = environment.scheduler();
    this.cursor = cursor;
    this.filter = filter;
    this.maxCount = maxCount;
    this.deadlineNanos = deadlineNanos;
  }

  static CompletableFuture<Result> start(
      RouterEnvironment environment,
      FeedCursor cursor,
      FeedFilter filter,
      int maxCount,
      long deadlineNanos) {
    var listing = new ChangeListing(environment, cursor, filter, maxCount, deadlineNanos);
    listing.startAttempt();
    return listing.result;
  }

  private void startAttempt() {
    Ring ring = environment.directory().getRing();
    if (scheduler.getNanos() - deadlineNanos >= 0) {
      result.completeExceptionally(new LumenException(Outcome.TIMEOUT));
    } else if (ring == null || ring.getEpoch() < cursor.getEpoch()) {
      environment.directory().requestRefresh(null);
      scheduler.schedule(RETRY_DELAY_NANOS, this::startAttempt);
    } else {
      new Attempt(ring).sendRequests();
    }
  }

  private final class Attempt {

    private final ReplicaSet set;
    private final long startNanos = scheduler.getNanos();
    private final List<ChangeList> lists = new ArrayList<>();
    private final Map<Integer, RemoteRun> votersByHomeIndex = new HashMap<>();
    private int pendingMask;
    private int repliedMask;
    private boolean isEnded;

    Attempt(Ring ring) {

      set = ring.getReplicaSet(Positions.getPartition(cursor.getPosition()));
    }

    void sendRequests() {
      int partition = Positions.getPartition(cursor.getPosition());
      long rangeEnd =
          set.ranges().stream()
              .filter(it -> it.last() >= partition)
              .findFirst()
              .orElseThrow()
              .getEndPosition();
      long to = Math.min(rangeEnd, cursor.getIntervalEnd());
      int responsiveMask = findResponsiveHomes();
      pendingMask =
          set.isQuorum(responsiveMask) && attemptCount == 0
              ? responsiveMask
              : (1 << set.homes().size()) - 1;
      int valueHomeIndex =
          selectValueHome(set.isQuorum(responsiveMask) ? responsiveMask : pendingMask);
      for (int homeIndex = 0; homeIndex < set.homes().size(); homeIndex++) {
        long diskId = set.homes().get(homeIndex).diskId();
        if ((pendingMask & 1 << homeIndex) != 0) {
          sendRequest(
              homeIndex,
              new ChangeRequest(
                  cursor.getPosition(),
                  to,
                  cursor.getCommitsByDisk().getOrDefault(diskId, 0L),
                  maxCount,
                  homeIndex == valueHomeIndex,
                  filter.pattern()));
        }
      }
      attemptCount++;
      scheduler.schedule(ATTEMPT_TIMEOUT_NANOS * attemptCount, this::end);
    }

    /** A link that is still connecting counts, because it may only be new. */
    private int findResponsiveHomes() {
      int mask = 0;
      for (int homeIndex = 0; homeIndex < set.homes().size(); homeIndex++) {
        Link link = environment.links().openLink(set.homes().get(homeIndex).diskId());
        mask |=
            (link.isEstablished()
                    ? link.getSilenceNanos(startNanos) < MAX_SILENCE_NANOS
                    : link.isOpening(startNanos))
                ? 1 << homeIndex
                : 0;
      }
      return mask;
    }

    /** Spreads the values over the old homes, and takes another one in each attempt. */
    private int selectValueHome(int mask) {
      int[] homeIndexes =
          IntStream.range(0, Ring.RACK_COUNT).filter(it -> (mask & 1 << it) != 0).toArray();
      return homeIndexes[
          (Positions.getPartition(cursor.getPosition()) + attemptCount) % homeIndexes.length];
    }

    private void sendRequest(int homeIndex, ChangeRequest request) {
      Link link = environment.links().getLink(set.homes().get(homeIndex).diskId());
      Consumer<Boolean> sender =
          isEstablished -> {
            if (isEstablished) {
              link.send(
                  FrameType.LIST_CHANGES,
                  set.fence(),
                  request.encode(),
                  (unused, reply) -> handleReply(link, homeIndex, request, reply));
            } else {
              handleReply(link, homeIndex, request, null);
            }
          };
      if (link.isEstablished()) {
        sender.accept(true);
      } else {
        environment.links().deferCall(link, 0, sender);
      }
    }

    private void handleReply(
        Link link, int homeIndex, ChangeRequest request, @Nullable Frame reply) {
      if (isEnded) {
        return;
      }
      boolean hadQuorum = set.isQuorum(repliedMask);
      pendingMask &= ~(1 << homeIndex);
      if (reply != null && reply.status() == Status.OK) {
        lists.add(
            request.hasValues() ? 0 : lists.size(),
            ChangeList.decode(homeIndex, request, reply.body()));
        repliedMask |= 1 << homeIndex;
        votersByHomeIndex.put(homeIndex, link.getRemoteRun());
      }
      if (pendingMask == 0) {
        end();
      } else if (!hadQuorum && set.isQuorum(repliedMask)) {
        scheduler.schedule(
            Math.max(MIN_GRACE_NANOS << attemptCount, scheduler.getNanos() - startNanos),
            this::end);
      }
    }

    private void end() {
      if (isEnded) {
        return;
      }
      isEnded = true;
      discardListsOfOtherRuns();
      if (!lists.isEmpty() && lists.get(0).hasValues() && isQuorum()) {
        scheduler.execute(() -> result.complete(new Result(set, lists)));
      } else {
        scheduler.schedule(RETRY_DELAY_NANOS, ChangeListing.this::startAttempt);
      }
    }

    /** See {@link io.lumen.quorum.Round}: such a home's disk may have been rolled back. */
    private void discardListsOfOtherRuns() {
      votersByHomeIndex.forEach(
          (homeIndex, voter) -> {
            if (votersByHomeIndex.values().stream()
                .anyMatch(it -> it.hasAdmittedOtherRunOf(voter))) {
              lists.removeIf(list -> list.homeIndex() == homeIndex);
              repliedMask &= ~(1 << homeIndex);
            }
          });
    }

    private boolean isQuorum() {
      return set.isQuorum(repliedMask);
    }
  }
}
