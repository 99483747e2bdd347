package io.lumen.outage;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import io.lumen.routing.Router;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * One pass over the silent keys of all replica sets in parallel. It summarizes each partition, and
 * lists only those for which its visitor needs more.
 */
final class SilentPass {
  /** While a home's reply is in flight, it works on the other request. */
  private static final int LANES_PER_SET = 2;

  private static final int MAX_LISTINGS_PER_LANE = 8;
  private static final int PAGE_KEYS = 5000;

  /** One request lists this many keys, so a joined range takes one round trip. */
  private static final int MAX_JOINED_KEYS = 2000;

  /** The objects of one partition in the summaries of three homes. */
  private static final int SUMMARY_BYTES_PER_PARTITION = 400;

  /** The longest key is in the lists of three homes, and in the page. */
  private static final int LISTING_BYTES_PER_KEY =
      4 * (Records.HEADER_BYTES + Limits.MAX_KEY_BYTES);

  /** The keys of a range may have changed since its summary. */
  private static final int MIN_PAGE_KEYS = 32;

  interface Visitor {
    /** Takes what the summary has, and returns which of its partitions must be listed. */
    IntPredicate visitSummary(SilentSummary summary);

    /** Returns the receiver of the pages of {@code range}, which may include other partitions. */
    PageVisitor startListing(PartitionRange range);

    /** The pass goes on with the next range, unless this throws. */
    void visitFailure(PartitionRange range, LumenException failure);
  }

  interface PageVisitor {
    void visitPage(RecordList versions, boolean isLast);
  }

  private final Router router;
  private final SilentQuery query;
  private final Visitor visitor;
  private final CompletableFuture<Void> result = new CompletableFuture<>();

  private SilentPass(Router router, SilentQuery query, Visitor visitor) {
    this.router = router;
    this.query = query;
    this.visitor = visitor;
  }

  /** The future fails, and the pass ends, as soon as the visitor throws. */
  static CompletableFuture<Void> start(Router router, SilentQuery query, Visitor visitor) {
    Ring ring = router.getEnvironment().directory().getRing();
    if (ring == null) {
      return CompletableFuture.failedFuture(new LumenException(Outcome.UNAVAILABLE));
    }
    return new SilentPass(router, query, visitor).startLanes(ring);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The result carries any failure.
  private CompletableFuture<Void> startLanes(Ring ring) {
    List<CompletableFuture<Void>> lanes = new ArrayList<>();
    for (ReplicaSet set : ring.getReplicaSets()) {
      var ranges = new ArrayDeque<PartitionRange>();
      set.ranges().forEach(range -> ranges.addAll(range.split(LANES_PER_SET)));
      lanes.add(runLanes(ranges, LANES_PER_SET, this::summarizeRange));
    }
    CompletableFuture.allOf(lanes.toArray(CompletableFuture[]::new)).thenAccept(result::complete);
    return result;
  }

  private CompletableFuture<Void> runLanes(
      Queue<PartitionRange> ranges,
      int laneCount,
      Function<PartitionRange, CompletableFuture<Void>> task) {
    return CompletableFuture.allOf(
        IntStream.range(0, laneCount)
            .mapToObj(unused -> runLane(ranges, task))
            .toArray(CompletableFuture[]::new));
  }

  /** A task can complete at once, so the next one starts in a later turn, with an empty stack. */
  private CompletableFuture<Void> runLane(
      Queue<PartitionRange> ranges, Function<PartitionRange, CompletableFuture<Void>> task) {
    PartitionRange range = ranges.poll();
    if (range == null || result.isDone()) {
      return CompletableFuture.allOf();
    }
    return task.apply(range)
        .whenComplete(
            (unused, failure) -> {
              if (failure != null) {
                result.completeExceptionally(LumenException.unwrap(failure));
              }
            })
        .thenComposeAsync(
            unused -> runLane(ranges, task), router.getEnvironment().scheduler()::execute);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The last stage composes the nested future.
  private CompletableFuture<Void> summarizeRange(PartitionRange range) {
    return router
        .getListingSemaphore()
        .runTask(
            () -> SilentSummary.request(router, range, query),
            () -> (long) range.getSize() * SUMMARY_BYTES_PER_PARTITION)
        .handle(
            (summary, failure) ->
                failure != null ? reportFailure(range, failure) : continueAfter(summary, range))
        .thenCompose(Function.identity());
  }

  private CompletableFuture<Void> continueAfter(SilentSummary summary, PartitionRange range) {
    if (result.isDone()) {
      return CompletableFuture.allOf();
    }
    PartitionRange covered = summary.getRange();
    List<PartitionRange> runs = PartitionRuns.findRuns(covered, visitor.visitSummary(summary));
    // Scattered changes would otherwise take one round trip for every few partitions.
    var listedRanges =
        new ArrayDeque<>(
            runs.size() <= MAX_LISTINGS_PER_LANE
                ? runs
                : PartitionRuns.joinRuns(runs, summary::estimateKeyCount, MAX_JOINED_KEYS));
    Map<PartitionRange, Integer> pageKeyCounts = new HashMap<>();
    for (PartitionRange listed : listedRanges) {
      long keyCount =
          IntStream.rangeClosed(listed.first(), listed.last())
              .mapToLong(summary::estimateKeyCount)
              .sum();
      pageKeyCounts.put(listed, (int) Math.min(keyCount + keyCount / 4 + MIN_PAGE_KEYS, PAGE_KEYS));
    }
    return runLanes(
            listedRanges,
            MAX_LISTINGS_PER_LANE,
            listed -> listRange(listed, pageKeyCounts.getOrDefault(listed, PAGE_KEYS)))
        .thenCompose(
            unused ->
                covered.last() == range.last()
                    ? CompletableFuture.allOf()
                    : summarizeRange(new PartitionRange(covered.last() + 1, range.last())));
  }

  private CompletableFuture<Void> listRange(PartitionRange range, int pageKeyCount) {
    return listPages(range, range.getStartPosition(), pageKeyCount, visitor.startListing(range))
        .exceptionallyCompose(failure -> reportFailure(range, failure));
  }

  private CompletableFuture<Void> listPages(
      PartitionRange range, long cursor, int keyCount, PageVisitor pages) {
    return router
        .getListingSemaphore()
        .runTask(
            () -> router.getLifeCycle().scanSilent(cursor, range, keyCount, query.filter()),
            () -> (long) keyCount * LISTING_BYTES_PER_KEY)
        .thenCompose(
            page -> {
              pages.visitPage(page.records(), page.cursor() == 0);
              return page.cursor() == 0 || result.isDone()
                  ? CompletableFuture.allOf()
                  : listPages(range, page.cursor(), PAGE_KEYS, pages);
            });
  }

  private CompletableFuture<Void> reportFailure(PartitionRange range, Throwable failure) {
    if (LumenException.unwrap(failure) instanceof LumenException e) {
      visitor.visitFailure(range, e);
      return CompletableFuture.allOf();
    }
    return CompletableFuture.failedFuture(failure);
  }
}
