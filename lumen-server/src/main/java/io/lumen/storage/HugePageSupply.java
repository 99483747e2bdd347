package io.lumen.storage;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Faults in huge pages on other threads, shortly before a growing table needs them.
 *
 * <p>In a virtual machine whose host backs its memory lazily, the first access to a huge page can
 * take 10 ms. See journal/storage-table.md. The threads exist only while the table grows.
 */
final class HugePageSupply {
  private static final int THREAD_COUNT = 4;
  private static final int MIN_READY_PAGES = 2;
  private static final int MAX_READY_PAGES = 32;

  /** The ready pages are resident, so they are limited to this fraction of the table. */
  private static final int TABLE_PAGES_PER_READY_PAGE = 32;

  private final ArrayDeque<CompletableFuture<ByteBuffer>> pages = new ArrayDeque<>();
  private final ThreadPoolExecutor executor =
      new ThreadPoolExecutor(
          THREAD_COUNT,
          THREAD_COUNT,
          1,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("lumen-page-supply").daemon().factory());

  HugePageSupply() {
    executor.allowCoreThreadTimeOut(true);
  }

  /** Returns a resident page. It waits only if the table grows faster than pages fault in. */
  ByteBuffer takePage(long tableBytes) {
    long share = tableBytes / Memory.HUGE_PAGE_BYTES / TABLE_PAGES_PER_READY_PAGE;
    while (pages.size() <= Math.clamp(share, MIN_READY_PAGES, MAX_READY_PAGES)) {
      pages.addLast(CompletableFuture.supplyAsync(HugePageSupply::createPage, executor));
    }
    return pages.removeFirst().join();
  }

  void close() {
    pages.forEach(page -> Memory.MAPPED.free(page.join()));
    pages.clear();
    executor.shutdown();
  }

  private static ByteBuffer createPage() {
    return Memory.MAPPED.allocate(Memory.HUGE_PAGE_BYTES, true).put(0, (byte) 0);
  }
}
