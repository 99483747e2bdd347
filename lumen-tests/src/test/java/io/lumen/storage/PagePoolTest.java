package io.lumen.storage;

import static io.lumen.storage.Memory.HUGE_PAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PagePoolTest {
  private record FilledPage(ByteBuffer buffer, long pattern) {}

  /** The supply's page faults, which complete only in {@link #completeFaults}. */
  private final List<Runnable> pendingFaults = new ArrayList<>();

  private final List<FilledPage> pages = new ArrayList<>();
  private final HugePageSupply supply =
      new HugePageSupply(
          new ThreadPoolExecutor(0, 1, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>()) {
            @Override
            public void execute(Runnable task) {
              pendingFaults.add(task);
            }
          });
  private final PagePool pool = new PagePool(Memory.MAPPED, HUGE_PAGE_BYTES, supply);

  @AfterEach
  void freePages() {
    completeFaults();
    pages.forEach(page -> Memory.MAPPED.free(page.buffer()));
    pool.close();
  }

  @Test
  void returnsFallbackPagesWhileFaultsAreInFlight() {
    for (int pattern = 0; pattern < 10; pattern++) {
      acquireAndFillPage(pattern);
      pool.promotePages(0);
    }
    assertThat(pool.getFallbackPageCount()).isEqualTo(10);
    pages.forEach(PagePoolTest::assertContent);

    completeFaults();
    acquireAndFillPage(10);
    assertThat(pool.getFallbackPageCount()).isEqualTo(10);
  }

  @Test
  void promotesAFallbackPageToAHugePageMappingAtTheSameAddress() throws IOException {
    assumeTrue(Files.exists(Path.of("/sys/kernel/mm/transparent_hugepage")));
    FilledPage page = acquireAndFillPage(1);
    assertThat(readMappingFlags(page.buffer())).contains("nh");
    completeFaults();
    pool.promotePages(0);
    assertThat(readMappingFlags(page.buffer())).contains("hg");
    assertContent(page);
  }

  @Test
  void reusesAReleasedHugePageWithoutAFault() {
    acquireAndFillPage(1);
    completeFaults();
    ByteBuffer page = pool.acquireDensePage(0);
    completeFaults();
    assertThat(supply.isIdle()).isTrue();
    pool.releasePage(page);
    assertThat(acquireAndFillPage(2).buffer()).isSameAs(page);
    assertThat(pendingFaults).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void keepsEveryPageIntactAndPromotesAllOfThem(long seed) {
    var random = new SplittableRandom(seed);
    for (int step = 0; step < 300; step++) {
      int choice = random.nextInt(10);
      if (choice == 0) {
        completeFaults();
      } else if (choice <= 2) {
        pool.promotePages(0);
      } else if (random.nextInt(30) >= pages.size()) {
        acquireAndFillPage(random.nextLong());
      } else {
        FilledPage page = pages.remove(random.nextInt(pages.size()));
        assertContent(page);
        pool.releasePage(page.buffer());
      }
    }
    for (int step = 0; step < pages.size(); step++) {
      completeFaults();
      pool.promotePages(0);
    }
    assertThat(pool.getFallbackPageCount()).isZero();
    pages.forEach(PagePoolTest::assertContent);
  }

  /** Each huge page is resident as a whole, although it has one chunk. */
  @Test
  void fewSmallSizeClassesGetAHugePage() throws IOException {
    assumeTrue(Files.exists(Path.of("/sys/kernel/mm/transparent_hugepage")));
    var allocator = new SlabAllocator(Memory.MAPPED, HUGE_PAGE_BYTES);
    allocator.setBlocking(true);
    int hugePageCount = 0;
    for (int chunkBytes = 512; chunkBytes < 1024; chunkBytes += 16) {
      for (int count = HUGE_PAGE_BYTES / chunkBytes; count > 0; count--) {
        allocator.allocate(chunkBytes);
      }
      ByteBuffer secondPage = allocator.getBuffer(allocator.allocate(chunkBytes));
      hugePageCount += List.of(readMappingFlags(secondPage)).contains("hg") ? 1 : 0;
    }
    allocator.close();

    assertThat(hugePageCount).isEqualTo(SlabAllocator.MAX_SMALL_DENSE_CLASSES);
  }

  private void completeFaults() {
    pendingFaults.forEach(Runnable::run);
    pendingFaults.clear();
  }

  private FilledPage acquireAndFillPage(long pattern) {
    var page = new FilledPage(pool.acquireDensePage(0), pattern);
    for (int offset = 0; offset < HUGE_PAGE_BYTES; offset += Long.BYTES) {
      page.buffer().putLong(offset, pattern + offset);
    }
    pages.add(page);
    return page;
  }

  private static void assertContent(FilledPage page) {
    int offset = 0;
    while (offset < HUGE_PAGE_BYTES && page.buffer().getLong(offset) == page.pattern() + offset) {
      offset += Long.BYTES;
    }
    assertThat(offset).as("offset of the first changed word").isEqualTo(HUGE_PAGE_BYTES);
  }

  /** Returns the {@code VmFlags} of the mapping that contains the page. */
  private static String[] readMappingFlags(ByteBuffer page) throws IOException {
    long address = MemorySegment.ofBuffer(page).address();
    Pattern mappingPattern = Pattern.compile("\\p{XDigit}+-(\\p{XDigit}+) .*");
    return Files.readAllLines(Path.of("/proc/self/smaps")).stream()
        .dropWhile(
            line -> {
              Matcher mapping = mappingPattern.matcher(line);
              return !mapping.matches()
                  || HexFormat.fromHexDigitsToLong(mapping.group(1)) <= address;
            })
        .filter(line -> line.startsWith("VmFlags:"))
        .findFirst()
        .orElseThrow()
        .split(" ", -1);
  }
}
