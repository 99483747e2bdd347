package io.lumen.storage;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Provides the table's pages, with arbitrary content, and blocks on a huge page fault only in a
 * replay.
 *
 * <p>If no huge page is ready, it returns a fallback page, which faults in 4 KiB at a time. {@link
 * #promotePages} later promotes that to a huge page at the same address. Only the caller's thread
 * may access the pages, because a promotion would lose a concurrent write.
 */
final class PagePool {
  /** Each promotion copies one page on the caller's thread. */
  private static final int MAX_PROMOTIONS_PER_STEP = 2;

  private final Memory memory;
  private final int pageBytes;
  private final @Nullable HugePageSupply supply;

  /** By identity, because a buffer's {@code equals} compares the content. */
  private final Set<ByteBuffer> hugePages = Collections.newSetFromMap(new IdentityHashMap<>());

  private final ArrayDeque<ByteBuffer> fallbackPages = new ArrayDeque<>();

  /** One released page, so that a class that alternates around a page boundary does not remap. */
  private @Nullable ByteBuffer sparePage;

  private boolean isBlocking;

  /** Takes ownership of {@code supply}. Without one, no page is huge. */
  PagePool(Memory memory, int pageBytes, @Nullable HugePageSupply supply) {
    this.memory = memory;
    this.pageBytes = pageBytes;
    this.supply = supply;
  }

  /** Sets whether {@link #acquireDensePage} waits for a huge page. */
  void setBlocking(boolean blocks) {
    isBlocking = blocks;
  }

  /** Returns a page that becomes resident only as it is accessed. */
  ByteBuffer acquireSparsePage() {
    ByteBuffer spare = sparePage;
    sparePage = null;
    return spare != null ? spare : acquireUntouchedPage();
  }

  /** Like {@link #acquireSparsePage}, but never the spare page, which may be resident. */
  ByteBuffer acquireUntouchedPage() {
    return memory.allocate(pageBytes, false);
  }

  /** Returns a page that the caller expects to fill: a huge page, now or after its promotion. */
  ByteBuffer acquireDensePage(long tableBytes) {
    if (supply == null) {
      return acquireSparsePage();
    }
    ByteBuffer page = isBlocking ? supply.takePage(tableBytes) : supply.pollPage();
    if (page == null) {
      page = acquireSparsePage();
      fallbackPages.addLast(page);
    } else {
      hugePages.add(page);
    }
    supply.refill(tableBytes);
    return page;
  }

  /** Takes back an acquired page, or frees any other buffer of the same {@link Memory}. */
  @SuppressWarnings("ReferenceEquality") // As for hugePages.
  void releasePage(ByteBuffer page) {
    if (supply != null && hugePages.remove(page)) {
      supply.recyclePage(page);
      return;
    }
    fallbackPages.removeIf(fallbackPage -> fallbackPage == page);
    if (sparePage == null && page.capacity() == pageBytes) {
      sparePage = page;
    } else {
      memory.free(page);
    }
  }

  /** Does a bounded amount of the work that requires an idle supply, if there is any. */
  void promotePages(long tableBytes) {
    if (supply == null || !supply.isIdle()) {
      return;
    }
    supply.unmapExcessPages();
    if (fallbackPages.isEmpty()) {
      return;
    }
    for (int count = 0; count < MAX_PROMOTIONS_PER_STEP && !fallbackPages.isEmpty(); count++) {
      ByteBuffer hugePage = supply.pollPage();
      if (hugePage != null) {
        ByteBuffer page = fallbackPages.removeFirst();
        Memory.replacePhysicalPages(page, hugePage);
        hugePages.add(page);
      }
    }
    supply.refill(tableBytes);
  }

  int getFallbackPageCount() {
    return fallbackPages.size();
  }

  /** Frees the released pages. The caller frees those that it still holds. */
  void close() {
    if (sparePage != null) {
      memory.free(sparePage);
    }
    if (supply != null) {
      supply.close();
    }
    sparePage = null;
    fallbackPages.clear();
    hugePages.clear();
  }
}
