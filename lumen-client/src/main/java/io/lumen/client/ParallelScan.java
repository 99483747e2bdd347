package io.lumen.client;

import io.lumen.ring.PartitionRange;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Scans equal parts of a range of partitions at once. Each part is one page ahead of the consumer,
 * which bounds the memory. Not thread-safe.
 */
final class ParallelScan {
  /** Requests the page of a part that begins at a cursor. */
  @FunctionalInterface
  interface PageSource {
    CompletableFuture<ScanPage> fetchPage(long cursor, PartitionRange part);
  }

  private record PendingPage(long cursor, PartitionRange part, CompletableFuture<ScanPage> page) {}

  private final PageSource source;
  private final ArrayDeque<PendingPage> pendingPages = new ArrayDeque<>();

  ParallelScan(PageSource source) {
    this.source = source;
  }

  /** Streams the records of each page, with up to {@code maxPartCount} requests in flight. */
  Stream<RecordList> streamPages(PartitionRange partitions, int maxPartCount) {
    // An invalid range stays one part, so that the first page reports it.
    int partCount = Math.max(1, Math.min(maxPartCount, partitions.getSize()));
    for (int index = 0; index < partCount; index++) {
      int first = partitions.first() + partitions.getSize() * index / partCount;
      int end = partitions.first() + partitions.getSize() * (index + 1) / partCount;
      requestPage(0, new PartitionRange(first, end - 1));
    }
    return Stream.iterate(takePage(), Optional::isPresent, previous -> takePage())
        .map(Optional::orElseThrow);
  }

  private void requestPage(long cursor, PartitionRange part) {
    pendingPages.add(new PendingPage(cursor, part, source.fetchPage(cursor, part)));
  }

  private Optional<RecordList> takePage() {
    PendingPage pending = pendingPages.peek();
    if (pending == null) {
      return Optional.empty();
    }
    ScanPage page;
    try {
      page = ClientEventLoop.await(pending::page);
    } catch (RuntimeException e) {
      // A part leaves the queue only for its successor, so a caller that goes on misses no page.
      requestPage(pending.cursor(), pending.part());
      pendingPages.remove();
      throw e;
    }
    if (page.cursor() != 0) {
      requestPage(page.cursor(), pending.part());
    }
    pendingPages.remove();
    return Optional.of(page.records());
  }
}
