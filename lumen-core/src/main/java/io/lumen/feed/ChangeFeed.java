package io.lumen.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.client.ChangePage;
import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Outcome;
import io.lumen.ring.Ring;
import io.lumen.routing.ReadResult;
import io.lumen.routing.Router;
import io.lumen.routing.RouterEnvironment;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Reads one page of the change feed, on a router's thread. The cursor is all the state that a
 * consumer has. See journal/decisions/change-feed.md.
 */
public final class ChangeFeed {
  /** A page ends with the listing that brings it to this size. */
  private static final int TARGET_PAGE_BYTES = 1 << 20;

  /** A page starts no further listing after this time, or after a tenth of its timeout. */
  private static final long MAX_PAGE_NANOS = MILLISECONDS.toNanos(500);

  private static final int TIMEOUT_PER_PAGE_TIME = 10;

  private final Router router;
  private final RouterEnvironment environment;
  private final FeedFilter filter;
  private final String requestCursor;
  private final Ring firstRing;
  private final FeedCursor cursor;
  private final int count;
  private final long startNanos;
  private final long deadlineNanos;
  private final RecordList page = new RecordList();

  private ChangeFeed(Router router, FeedFilter filter, String requestCursor, Ring ring, int count) {
    this.router = router;
    environment = router.getEnvironment();
    this.filter = filter;
    this.requestCursor = requestCursor;
    firstRing = ring;
    cursor = FeedCursor.parse(requestCursor, filter, ring);
    this.count = Math.min(count, Limits.MAX_REQUEST_RECORDS);
    startNanos = environment.scheduler().getNanos();
    deadlineNanos = startNanos + router.getTimeoutNanos();
  }

  /**
   * Reads about {@code count} changes. The future fails with {@link LumenException} or {@link
   * RecoveredException}; after the former, the same cursor is still valid.
   *
   * @throws IllegalArgumentException if the cursor is invalid or belongs to another filter, or
   *     {@code count} is not positive
   */
  public static CompletableFuture<ChangePage> readPage(
      Router router, String cursor, FeedFilter filter, int count) {
    Ring ring = router.getEnvironment().directory().getRing();
    if (count < 1) {
      throw new IllegalArgumentException("count must be positive, but is " + count);
    } else if (ring == null) {
      return CompletableFuture.failedFuture(new LumenException(Outcome.UNAVAILABLE));
    }
    return new ChangeFeed(router, filter, cursor, ring, count).listChanges();
  }

  private CompletableFuture<ChangePage> listChanges() {
    int maxCount = Math.min(count - page.size(), ChangeRequest.MAX_COUNT);
    return ChangeListing.start(environment, cursor, filter, maxCount, deadlineNanos)
        .thenCompose(this::addListing);
  }

  private CompletableFuture<ChangePage> addListing(ChangeListing.Result listing) {
    var merger = new ChangeMerger(listing);
    RecordList disputedKeys = merger.addAgreedRecords(page);
    return router
        .readUntil(disputedKeys, deadlineNanos)
        .thenApply(ReadResult::getVersionsOrThrow)
        .thenCompose(
            read -> {
              merger.addReadRecords(read, page);
              read.release();
              checkRecovery();
              return continueAfter(
                  cursor.advance(
                      merger.getEnd(),
                      merger.computeCommits(cursor.getCommitsByDisk()),
                      merger.isFull()));
            });
  }

  /**
   * The ring is at least that of the read. A recovery discards this page, so the consumer continues
   * from the cursor that it has sent.
   */
  private void checkRecovery() {
    Ring ring = Objects.requireNonNull(environment.directory().getRing());
    if (ring.getEpoch() != cursor.getEpoch()) {
      FeedCursor.parse(requestCursor, filter, firstRing).moveToRing(ring);
      cursor.moveToRing(ring);
    }
  }

  private CompletableFuture<ChangePage> continueAfter(boolean isRoundEnded) {
    boolean isComplete =
        isRoundEnded
            || page.size() >= count
            || page.getByteCount() >= TARGET_PAGE_BYTES
            || environment.scheduler().getNanos() - startNanos
                >= Math.min(MAX_PAGE_NANOS, router.getTimeoutNanos() / TIMEOUT_PER_PAGE_TIME);
    return isComplete
        ? CompletableFuture.completedFuture(new ChangePage(page, cursor.format(), isRoundEnded))
        : listChanges();
  }
}
