package io.lumen.storage;

import static io.lumen.storage.Memory.HUGE_PAGE_BYTES;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadPoolExecutor;
import org.jspecify.annotations.Nullable;

/**
 * Faults in huge pages on other threads, shortly before a growing table needs them.
 *
 * <p>In a virtual machine whose host backs its memory lazily, the first access to a huge page can
 * take 10 ms. Linux locks the mapping for that time, so a system call that splits or extends it
 * would block too. Pages are therefore slices of regions that are mapped once, and a page is moved
 * or unmapped only while no fault is in flight. See journal/decisions/storage-table.md.
 */
final class HugePageSupply {
  private static final int THREAD_COUNT = 4;
  private static final int SMALL_PAGE_BYTES = 4096;
  private static final int REGION_BYTES = 64 * HUGE_PAGE_BYTES;
  private static final int MIN_READY_PAGES = THREAD_COUNT;
  private static final int MAX_READY_PAGES = 32;

  /** The ready pages are resident, so they are limited to this fraction of the table. */
  private static final int TABLE_PAGES_PER_READY_PAGE = 32;

  private final ExecutorService executor;
  private final ArrayDeque<CompletableFuture<ByteBuffer>> faultingPages = new ArrayDeque<>();
  private final ArrayDeque<ByteBuffer> readyPages = new ArrayDeque<>();

  /** The newest region. Its remaining bytes were never accessed. */
  private ByteBuffer region = ByteBuffer.allocate(0);

  private int targetPageCount;

  /** Takes ownership of {@code executor}. */
  HugePageSupply(ExecutorService executor) {
    this.executor = executor;
  }

  /** Starts the threads at once, because starting one blocks the caller until it is scheduled. */
  static HugePageSupply start() {
    var executor =
        (ThreadPoolExecutor)
            Executors.newFixedThreadPool(THREAD_COUNT, HugePageSupply::createThread);
    executor.prestartAllCoreThreads();
    return new HugePageSupply(executor);
  }

  /** Returns a resident page with arbitrary content, or null if none is ready. It never blocks. */
  @Nullable ByteBuffer pollPage() {
    collectFaultedPages();
    return readyPages.pollLast();
  }

  /** Like {@link #pollPage}, but waits for a page. */
  ByteBuffer takePage(long tableBytes) {
    refill(tableBytes);
    ByteBuffer page = pollPage();
    return page != null ? page : faultingPages.removeFirst().join();
  }

  /** Starts the faults that replace the polled pages. */
  void refill(long tableBytes) {
    long share = tableBytes / HUGE_PAGE_BYTES / TABLE_PAGES_PER_READY_PAGE;
    targetPageCount = Math.clamp(share, MIN_READY_PAGES, MAX_READY_PAGES);
    while (readyPages.size() + faultingPages.size() < targetPageCount) {
      ByteBuffer page = slicePage();
      faultingPages.addLast(CompletableFuture.supplyAsync(() -> faultIn(page), executor));
    }
  }

  /** Takes back a huge page for reuse. */
  void recyclePage(ByteBuffer page) {
    readyPages.addLast(page);
    unmapExcessPages();
  }

  /** Keeps one page above the target, so that alternating polls and recycles start no fault. */
  void unmapExcessPages() {
    while (readyPages.size() > targetPageCount + 1 && isIdle()) {
      Memory.MAPPED.free(readyPages.removeFirst());
    }
  }

  /** Returns whether no fault is in flight, which holds until the next {@link #refill}. */
  boolean isIdle() {
    collectFaultedPages();
    return faultingPages.isEmpty();
  }

  void close() {
    executor.close();
    collectFaultedPages();
    readyPages.forEach(Memory.MAPPED::free);
    readyPages.clear();
    if (region.hasRemaining()) {
      Memory.MAPPED.free(region.slice());
    }
    region = ByteBuffer.allocate(0);
  }

  /** With the default policy, a thread that wakes on the event loop's core would preempt it. */
  private static Thread createThread(Runnable worker) {
    Runnable task =
        () -> {
          Libc.setBatchScheduling();
          worker.run();
        };
    return Thread.ofPlatform().name("lumen-page-supply").daemon().unstarted(task);
  }

  private void collectFaultedPages() {
    faultingPages.removeIf(future -> future.isDone() && readyPages.add(future.join()));
  }

  /** Writes to every small page, in case the kernel provides no huge page. */
  private static ByteBuffer faultIn(ByteBuffer page) {
    for (int offset = 0; offset < HUGE_PAGE_BYTES; offset += SMALL_PAGE_BYTES) {
      page.put(offset, (byte) 0);
    }
    return page;
  }

  private ByteBuffer slicePage() {
    if (!region.hasRemaining()) {
      region = Memory.MAPPED.allocate(REGION_BYTES, true);
    }
    ByteBuffer page = region.slice(region.position(), HUGE_PAGE_BYTES);
    region.position(region.position() + HUGE_PAGE_BYTES);
    return page.order(ByteOrder.LITTLE_ENDIAN);
  }
}
