package io.lumen.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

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
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gets the changes at a cursor's position from a quorum of its homes, one of which sends the
 * values.
 *
 * <p>It asks the other homes too, and waits briefly for them. Otherwise their commits in the cursor
 * would age, and the first failure would repeat everything since then.
 *
 * <p>Invariant: an attempt can succeed until the deadline. Another one begins only if no reply is
 * pending on a link that receives data, and once near the deadline, for a home whose disk hangs.
 */
final class ChangeListing {
  /**
   * The wait for the last home covers its queue of listings. An omitted home lists the interval
   * again in the next round, and each of those keys is read.
   */
  private static final long MIN_GRACE_NANOS = MILLISECONDS.toNanos(100);

  /**
   * The same while its link receives data, behind which the list may be queued. A home that lags by
   * more is not asked.
   */
  private static final long RECEIVING_GRACE_NANOS = MILLISECONDS.toNanos(1500);

  private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  /** The lists of a quorum of {@code replicaSet}. The first has the values. */
  record Result(ReplicaSet replicaSet, List<ChangeList> lists) {}

  private final RouterEnvironment environment;
  private final Scheduler scheduler;
  private final FeedCursor cursor;
  private final FeedFilter filter;
  private final int maxCount;
  private final long deadlineNanos;

  /** Two thirds of the time to the deadline. No grace lasts longer. */
  private final long hedgeNanos;

  private final CompletableFuture<Result> result = new CompletableFuture<>();

  /** An attempt that has a result, or else the latest one. */
  private @Nullable Attempt attempt;

  private int attemptCount;
  private boolean isEnded;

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
    hedgeNanos = deadlineNanos - (deadlineNanos - scheduler.getNanos()) / 3;
  }

  static CompletableFuture<Result> start(
      RouterEnvironment environment,
      FeedCursor cursor,
      FeedFilter filter,
      int maxCount,
      long deadlineNanos) {
    var listing = new ChangeListing(environment, cursor, filter, maxCount, deadlineNanos);
    listing.checkProgress();
    return listing.result;
  }

  /** Runs periodically, because a timer for the deadline would retain the lists until then. */
  private void checkProgress() {
    long nowNanos = scheduler.getNanos();
    if (attempt != null && attempt.hasResult()) {
      attempt.completeIfDue(nowNanos);
    } else if (nowNanos - deadlineNanos >= 0) {
      isEnded = true;
      result.completeExceptionally(new LumenException(Outcome.TIMEOUT));
    } else if (attempt == null || attempt.isStalled(nowNanos)) {
      startAttempt();
    }
    if (!isEnded) {
      scheduler.schedule(CHECK_INTERVAL_NANOS, this::checkProgress);
    }
  }

  private void startAttempt() {
    Ring ring = environment.directory().getRing();
    if (ring == null || ring.getEpoch() < cursor.getEpoch()) {
      environment.directory().requestRefresh(null);
    } else {
      attempt = new Attempt(ring);
      attempt.sendRequests();
    }
  }

  private final class Attempt {
    private final ReplicaSet set;
    private final List<Link> links;
    private final long startNanos = scheduler.getNanos();
    private final List<ChangeList> lists = new ArrayList<>();
    private final Map<Integer, RemoteRun> votersByHomeIndex = new HashMap<>();
    private long resultNanos;
    private int pendingMask;
    private int repliedMask;

    Attempt(Ring ring) {
      set = ring.getReplicaSet(Positions.getPartition(cursor.getPosition()));
      links = set.homes().stream().map(it -> environment.links().openLink(it.diskId())).toList();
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
      // A link that is still connecting counts, because it may only be new.
      int responsiveMask = findHomes(it -> it.isReceiving(startNanos) || it.isOpening(startNanos));
      responsiveMask &= ~findLaggingHomes(responsiveMask, RECEIVING_GRACE_NANOS);
      pendingMask = set.isQuorum(responsiveMask) ? responsiveMask : (1 << links.size()) - 1;
      int valueHomeIndex = selectValueHome();
      for (int homeIndex = 0; homeIndex < links.size(); homeIndex++) {
        if ((pendingMask & 1 << homeIndex) != 0) {
          sendRequest(
              homeIndex,
              new ChangeRequest(
                  cursor.getPosition(),
                  to,
                  cursor.getCommitsByDisk().getOrDefault(links.get(homeIndex).getDiskId(), 0L),
                  maxCount,
                  homeIndex == valueHomeIndex,
                  filter.pattern()));
        }
      }
      attemptCount++;
    }

    private int findHomes(Predicate<Link> condition) {
      return IntStream.range(0, links.size())
          .map(homeIndex -> condition.test(links.get(homeIndex)) ? 1 << homeIndex : 0)
          .sum();
    }

    /**
     * Spreads the values over the old homes, and takes another one in each attempt. It omits one
     * whose link lags behind both others, which evens out their queues.
     */
    private int selectValueHome() {
      int mask = pendingMask & ~findLaggingHomes(pendingMask, MIN_GRACE_NANOS);
      int[] homeIndexes =
          IntStream.range(0, Ring.RACK_COUNT).filter(it -> (mask & 1 << it) != 0).toArray();
      return homeIndexes[
          (Positions.getPartition(cursor.getPosition()) + attemptCount) % homeIndexes.length];
    }

    /** Returns the homes that lag by over {@code marginNanos} behind a quorum of {@code mask}. */
    private int findLaggingHomes(int mask, long marginNanos) {
      return findHomes(
          link -> {
            long maxLagNanos = getLagNanos(link) - marginNanos;
            return maxLagNanos > 0
                && set.isQuorum(mask & findHomes(it -> getLagNanos(it) < maxLagNanos));
          });
    }

    private long getLagNanos(Link link) {
      return Math.max(
          link.getOldestRequestAgeNanos(startNanos), link.getConnectingNanos(startNanos));
    }

    private void sendRequest(int homeIndex, ChangeRequest request) {
      Link link = links.get(homeIndex);
      Consumer<Boolean> sender =
          isEstablished -> {
            if (isEstablished && !isEnded) {
              link.send(
                  FrameType.LIST_CHANGES,
                  set.fence(),
                  request.encode(),
                  (unused, reply) -> handleReply(homeIndex, request, reply));
            } else {
              handleReply(homeIndex, request, null);
            }
          };
      if (link.isEstablished()) {
        sender.accept(true);
      } else {
        environment.links().deferCall(link, 0, sender);
      }
    }

    private void handleReply(int homeIndex, ChangeRequest request, @Nullable Frame reply) {
      if (isEnded) {
        return;
      }
      boolean hadResult = hasResult();
      pendingMask &= ~(1 << homeIndex);
      if (reply != null && reply.status() == Status.OK) {
        lists.add(
            request.hasValues() ? 0 : lists.size(),
            ChangeList.decode(homeIndex, request, reply.body()));
        repliedMask |= 1 << homeIndex;
        votersByHomeIndex.put(homeIndex, links.get(homeIndex).getRemoteRun());
        discardListsOfOtherRuns();
      }
      if (hasResult()) {
        resultNanos = hadResult ? resultNanos : scheduler.getNanos();
        attempt = this;
        completeIfDue(scheduler.getNanos());
      }
    }

    boolean hasResult() {
      return !lists.isEmpty() && lists.get(0).hasValues() && isQuorum();
    }

    void completeIfDue(long nowNanos) {
      long graceNanos =
          (pendingMask & findHomes(it -> it.isReceiving(nowNanos))) != 0
              ? RECEIVING_GRACE_NANOS
              : MIN_GRACE_NANOS;
      if (!isEnded
          && (pendingMask == 0
              || nowNanos - hedgeNanos >= 0
              || nowNanos - resultNanos >= Math.max(graceNanos, resultNanos - startNanos))) {
        isEnded = true;
        scheduler.execute(() -> result.complete(new Result(set, lists)));
      }
    }

    boolean isStalled(long nowNanos) {
      int receivingMask = findHomes(it -> it.isReceiving(nowNanos));
      boolean isHedgeDue = nowNanos - hedgeNanos >= 0 && startNanos - hedgeNanos < 0;
      return pendingMask == 0
          || (set.isQuorum(receivingMask)
              && nowNanos - startNanos >= MIN_GRACE_NANOS
              && ((pendingMask & receivingMask) == 0 || isHedgeDue));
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
