package io.lumen.mirror;

import io.lumen.client.ChangePage;
import io.lumen.client.RecordList;
import io.lumen.feed.ChangeRequest;
import io.lumen.network.PageWindow;
import io.lumen.routing.RouterConfig;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a range of the feed requests a page, and of how many records. Thread-safe.
 *
 * <p>Invariant: the expected bytes of the pages in flight fit in one {@link PageWindow}. If that
 * has less than one record for each range, the ranges take turns.
 */
public final class PageAdmission {
  /** A link of 1 Mbit/s delivers it within a page's timeout. */
  private static final int MIN_WINDOW_BYTES = 512 << 10;

  /** A home ends its list at this size. */
  static final int MAX_PAGE_BYTES = 512 << 10;

  /** Leaves a page most of its timeout, and allows two round trips of almost 1 s. */
  private static final long TARGET_PAGE_NANOS = RouterConfig.DEFAULT.timeoutNanos() * 2 / 5;

  private final PageWindow window = new PageWindow(MIN_WINDOW_BYTES, TARGET_PAGE_NANOS);
  private final Queue<CompletableFuture<Permit>> waitingRequests = new ArrayDeque<>();
  private int inFlightCount;

  /** It rises at once and falls gradually, because too low an estimate costs timeouts. */
  private int recordBytes = 16 << 10;

  /** One page of at most {@code recordCount} records, among {@code concurrency} in flight. */
  public record Permit(int recordCount, int expectedBytes, int concurrency) {}

  /** The caller must {@link #releasePermit}. */
  public CompletableFuture<Permit> acquirePermit() {
    var permit = new CompletableFuture<Permit>();
    synchronized (this) {
      waitingRequests.add(permit);
    }
    grantPermits();
    return permit;
  }

  /** {@code page} is null if its request has failed. */
  public void releasePermit(Permit permit, @Nullable ChangePage page, long latencyNanos) {
    synchronized (this) {
      inFlightCount--;
      boolean isLimited = page != null && (!page.isRoundEnded() || !waitingRequests.isEmpty());
      window.recordPage(permit.concurrency(), permit.expectedBytes(), isLimited, latencyNanos);
      RecordList records = page == null ? null : page.records();
      if (records != null && records.size() > 0) {
        int meanBytes = records.getByteCount() / records.size();
        recordBytes = Math.max(meanBytes, (3 * recordBytes + meanBytes) / 4);
      }
    }
    grantPermits();
  }

  private void grantPermits() {
    List<CompletableFuture<Permit>> granted = new ArrayList<>();
    Permit permit;
    synchronized (this) {
      permit = createPermit();
      for (; inFlightCount < permit.concurrency() && !waitingRequests.isEmpty(); inFlightCount++) {
        granted.add(waitingRequests.remove());
      }
    }
    granted.forEach(it -> it.complete(permit));
  }

  private Permit createPermit() {
    int windowBytes = window.getPageSize(1, Integer.MAX_VALUE);
    int concurrency = Math.clamp(windowBytes / recordBytes, 1, FeedProgress.PART_COUNT);
    int pageBytes = window.getPageSize(concurrency, MAX_PAGE_BYTES);
    int recordCount = Math.clamp(pageBytes / recordBytes, 1, ChangeRequest.MAX_COUNT);
    return new Permit(recordCount, recordCount * recordBytes, concurrency);
  }
}
