package io.lumen.routing;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.ValueLimits;
import io.lumen.protocol.Versions;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * One count of the keys that have a reading. It takes the count of each partition on which some
 * quorum agrees (see {@link KeySummary}), and lists the keys of the others.
 *
 * <p>Invariant: each key is counted by a version that is at least as high as every version that was
 * acknowledged before the pass began. Otherwise the pass fails.
 */
public final class KeyCountPass {
  /** The lists of a joint quorum of four homes still fit in one read request. */
  private static final int PAGE_KEYS = Limits.MAX_REQUEST_RECORDS / 5;

  private static final int LISTING_LANE_COUNT = 8;

  /**
   * The fastest quorum, and then each pair of homes, so that one outdated home costs no listing.
   */
  private static final int[] SKIPPED_HOME_MASKS = {0, 0b001, 0b010, 0b100};

  private final Router router;
  private final long deadlineNanos;

  /** By partition. That of a disputed partition is an estimate, which sizes its listing. */
  private final long[] keyCounts = new long[Partitions.COUNT];

  private final BitSet disputedPartitions = new BitSet();
  private long listedKeyCount;
  private boolean hasFailed;

  private KeyCountPass(Router router, long timeoutNanos) {
    this.router = router;
    deadlineNanos = router.getEnvironment().scheduler().getNanos() + timeoutNanos;
  }

  /**
   * Counts the keys of {@code range}, on the router's thread. The future fails with {@link
   * LumenException}. No request begins after {@code timeoutNanos}.
   */
  public static CompletableFuture<Long> countKeys(
      Router router, PartitionRange range, long timeoutNanos) {
    Ring ring = router.getEnvironment().directory().getRing();
    if (ring == null) {
      return CompletableFuture.failedFuture(new LumenException(Outcome.UNAVAILABLE));
    }
    var pass = new KeyCountPass(router, timeoutNanos);
    pass.disputedPartitions.set(range.first(), range.last() + 1);
    return pass.summarizeSets(ring)
        .thenCompose(unused -> pass.listDisputedPartitions())
        .thenApply(unused -> Arrays.stream(pass.keyCounts).sum() + pass.listedKeyCount);
  }

  static LumenException createTimeoutFailure() {
    return new LumenException(
        Outcome.TIMEOUT, "the homes have not agreed on the keys in time; count them with a scan");
  }

  private CompletableFuture<Void> summarizeSets(Ring ring) {
    List<Queue<PartitionRange>> lanes = new ArrayList<>();
    if (ring.getFeatureLevel() >= Versions.LEVEL_5) {
      for (ReplicaSet set : ring.getReplicaSets()) {
        lanes.add(new ArrayDeque<>(set.ranges()));
      }
    }
    return runLanes(lanes, range -> summarizeRange(range, 0));
  }

  /** Fails as soon as one task does. */
  @SuppressWarnings("FutureReturnValueIgnored") // The result carries any failure.
  private CompletableFuture<Void> runLanes(
      List<Queue<PartitionRange>> lanes, Function<PartitionRange, CompletableFuture<Void>> task) {
    var result = new CompletableFuture<Void>();
    CompletableFuture.allOf(
            lanes.stream()
                .map(
                    ranges ->
                        runLane(ranges, task)
                            .whenComplete(
                                (unused, failure) -> {
                                  if (failure != null) {
                                    hasFailed = true;
                                    result.completeExceptionally(failure);
                                  }
                                }))
                .toArray(CompletableFuture[]::new))
        .thenAccept(result::complete);
    return result;
  }

  /** A task can complete at once, so the next one starts in a later turn, with an empty stack. */
  private CompletableFuture<Void> runLane(
      Queue<PartitionRange> ranges, Function<PartitionRange, CompletableFuture<Void>> task) {
    PartitionRange range = ranges.poll();
    return range == null
        ? CompletableFuture.allOf()
        : task.apply(range)
            .thenComposeAsync(
                unused -> runLane(ranges, task), router.getEnvironment().scheduler()::execute);
  }

  private <C extends IntervalQuery.Collector> CompletableFuture<C> queryQuorum(
      IntervalQuery<C> query) {
    return hasFailed || router.getEnvironment().scheduler().getNanos() - deadlineNanos >= 0
        ? CompletableFuture.failedFuture(createTimeoutFailure())
        : router.queryQuorum(query);
  }

  private CompletableFuture<Void> summarizeRange(PartitionRange range, int attemptIndex) {
    int first = disputedPartitions.nextSetBit(range.first());
    int last = disputedPartitions.previousSetBit(range.last());
    if (last < range.first() || attemptIndex == SKIPPED_HOME_MASKS.length) {
      return CompletableFuture.allOf();
    }
    return queryQuorum(
            KeySummary.createQuery(
                new PartitionRange(first, last), SKIPPED_HOME_MASKS[attemptIndex]))
        .thenCompose(
            summary -> {
              for (int partition = first; partition <= summary.getRange().last(); partition++) {
                if (disputedPartitions.get(partition)) {
                  keyCounts[partition] = summary.getKeyCount(partition);
                  disputedPartitions.set(partition, !summary.isAgreed(partition));
                }
              }
              return summarizeRange(range, attemptIndex + 1);
            });
  }

  /** A listing includes the agreed partitions between disputed ones, if that saves a request. */
  private CompletableFuture<Void> listDisputedPartitions() {
    Queue<PartitionRange> ranges = new ArrayDeque<>();
    for (int first = disputedPartitions.nextSetBit(0); first >= 0; ) {
      int last = findLastListedPartition(first);
      Arrays.fill(keyCounts, first, last + 1, 0);
      ranges.add(new PartitionRange(first, last));
      first = disputedPartitions.nextSetBit(last + 1);
    }
    return runLanes(
        IntStream.range(0, LISTING_LANE_COUNT).mapToObj(unused -> ranges).toList(),
        range -> listPages(range.getStartPosition(), range.getEndPosition()));
  }

  private int findLastListedPartition(int first) {
    int end = Math.min(disputedPartitions.length(), first + Partitions.COUNT / LISTING_LANE_COUNT);
    int last = first;
    long keyCount = keyCounts[first];
    while (last + 1 < end && keyCount + keyCounts[last + 1] <= PAGE_KEYS) {
      keyCount += keyCounts[++last];
    }
    return disputedPartitions.previousSetBit(last);
  }

  private CompletableFuture<Void> listPages(long from, long to) {
    if (from == to) {
      return CompletableFuture.allOf();
    }
    return queryQuorum(KeyUnion.createQuery(from, to, PAGE_KEYS, null, null, false, false))
        .thenCompose(
            union ->
                countCandidates(union.takeCandidates())
                    .thenCompose(unused -> listPages(union.getEnd(), to)));
  }

  /** The read writes each disputed key back, so the next count needs no listing for it. */
  private CompletableFuture<Void> countCandidates(KeyUnion.Candidates candidates) {
    countReadings(candidates.agreedVersions());
    RecordList keys = candidates.disputedKeys();
    for (int index = 0; index < keys.size(); index++) {
      ValueLimits.setLimit(keys.getBuffer(), keys.getOffset(index), 1);
    }
    return router.read(keys).thenAccept(this::countReadings);
  }

  private void countReadings(RecordList versions) {
    for (int index = 0; index < versions.size(); index++) {
      listedKeyCount += versions.getVersion(index).hasReading() ? 1 : 0;
    }
    versions.release();
  }
}
