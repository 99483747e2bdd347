package io.lumen.storage;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Allocates chunks from pages, each of which serves one size class.
 *
 * <p>Classes are 16 bytes apart up to 1 KiB, and at most 3% apart above. An address is a page index
 * and an offset in {@link #ADDRESS_BITS} bits, and is never 0. An empty page is released. Sparse
 * pages are emptied by their owner, which moves every chunk for which {@link #isEvacuating} holds.
 *
 * <p>Several threads may allocate, free, resolve and test addresses concurrently. Every other
 * method requires that no thread does.
 */
final class SlabAllocator implements ChunkSource {
  private static final int ALIGNMENT_BITS = 4;
  private static final int OFFSET_BITS = 17;
  private static final int PAGE_INDEX_BITS = 18;

  static final int ADDRESS_BITS = PAGE_INDEX_BITS + OFFSET_BITS;
  static final int MAX_PAGE_BYTES = 1 << (OFFSET_BITS + ALIGNMENT_BITS);
  static final int MAX_PAGE_COUNT = 1 << PAGE_INDEX_BITS;

  /**
   * The memory after whose release a step of background work ends. Chunks are freed in random
   * order, so the last steps would otherwise unmap nearly all pages.
   */
  static final int MAX_STEP_RELEASE_BYTES = 2 * MAX_PAGE_BYTES;

  /** Above the evenly spaced classes, each doubling of the size has 2^5 classes. */
  private static final int CLASS_PRECISION_BITS = 5;

  static final int CLASS_COUNT = Integer.SIZE << CLASS_PRECISION_BITS;
  private static final int NO_OFFSET = -1;

  /** A class with this many pages gets huge ones, as a partly used one adds little to it. */
  private static final int MIN_LARGE_CLASS_PAGES = 32;

  /** So do this many smaller classes. Their partly used pages are part of the runtime's memory. */
  static final int MAX_SMALL_DENSE_CLASSES = 8;

  /** Bounds the chunks that 16 threads take in advance to 1/256 of a class. */
  private static final int CHUNKS_PER_PREALLOCATED_CHUNK = 4096;

  private static final class SizeClass {
    final int chunkBytes;
    final int chunksPerPage;
    final List<Page> pages = new ArrayList<>();

    /** The pages that have a free chunk and are not evacuating. */
    final ArrayDeque<Page> availablePages = new ArrayDeque<>();

    long usedChunkCount;
    long touchedBytes;

    /** Whether its latest page is a huge one, or will be promoted. */
    boolean isDense;

    SizeClass(int chunkBytes, int pageBytes) {
      this.chunkBytes = chunkBytes;
      this.chunksPerPage = Math.max(1, pageBytes / chunkBytes);
    }

    int getRequiredPageCount() {
      return (int) Math.ceilDiv(usedChunkCount, chunksPerPage);
    }

    /** Returns the size of the chunks in use beyond those that fill whole pages. */
    long getRemainderBytes() {
      return usedChunkCount % chunksPerPage * chunkBytes;
    }

    long getFreeBytes() {
      return touchedBytes - usedChunkCount * chunkBytes;
    }

    /** Marks all but the densest pages as evacuating, and returns whether that changed any. */
    boolean evacuatePages(int keptPageCount) {
      pages.sort(Comparator.comparingInt(page -> -page.usedChunkCount));
      boolean hasChanged = false;
      for (Page page : pages.subList(keptPageCount, pages.size())) {
        hasChanged |= !page.isEvacuating;
        page.isEvacuating = true;
      }
      availablePages.removeIf(page -> page.isEvacuating);
      return hasChanged;
    }
  }

  private static final class Page {
    final int index;
    final SizeClass sizeClass;
    int usedChunkCount;

    /** The bytes above this offset were never allocated. */
    int touchedBytes;

    /** The head of a list of freed chunks, each of which starts with the offset of the next. */
    int freeOffset = NO_OFFSET;

    boolean isEvacuating;

    Page(int index, SizeClass sizeClass) {
      this.index = index;
      this.sizeClass = sizeClass;
    }
  }

  private final Memory memory;
  private final int pageBytes;
  private final PagePool pagePool;
  private final @Nullable SizeClass[] classesByIndex = new SizeClass[CLASS_COUNT];
  private final List<SizeClass> usedClasses = new ArrayList<>();
  private final ArrayDeque<Integer> freePageIndexes = new ArrayDeque<>();
  private volatile Page[] pages = new Page[16];
  private volatile ByteBuffer[] buffers = new ByteBuffer[16];
  private volatile long[] nativeAddresses = new long[16];
  private volatile int[] chunkSizes = new int[16];
  private int nextPageIndex = 1;
  private long touchedBytes;

  SlabAllocator(Memory memory, int pageBytes) {
    this.memory = memory;
    this.pageBytes = pageBytes;
    nativeAddresses[0] = Prefetcher.ZERO_LINE_ADDRESS; // Address 0 may be prefetched.
    chunkSizes[0] = Prefetcher.ALIGNMENT_BYTES;
    boolean useHugePages = isOffHeap() && pageBytes == Memory.HUGE_PAGE_BYTES;
    pagePool = new PagePool(memory, pageBytes, useHugePages ? HugePageSupply.start() : null);
  }

  /** Returns the size of the chunk that holds {@code sizeBytes}. */
  static int getChunkBytes(int sizeBytes) {
    int step = 1 << getStepBits(sizeBytes);
    return (sizeBytes + step - 1) & -step;
  }

  static int getClassIndex(int sizeBytes) {
    int stepBits = getStepBits(sizeBytes);
    return (stepBits << CLASS_PRECISION_BITS) + ((sizeBytes - 1) >>> stepBits);
  }

  static int getOffset(long address) {
    return ((int) address & ((1 << OFFSET_BITS) - 1)) << ALIGNMENT_BITS;
  }

  ByteBuffer getBuffer(long address) {
    return buffers[getPageIndex(address)];
  }

  boolean isOffHeap() {
    return memory == Memory.MAPPED;
  }

  /** Returns where the chunk is in the process's memory, if {@link #isOffHeap}. */
  long getNativeAddress(long address) {
    return nativeAddresses[getPageIndex(address)] + getOffset(address);
  }

  /** Returns each present page's native address, by {@link #getPageIndex}, for use in a loop. */
  long[] getNativeAddresses() {
    return nativeAddresses;
  }

  /** The same for each page's chunk size. */
  int[] getChunkSizes() {
    return chunkSizes;
  }

  int getChunkBytesAt(long address) {
    return chunkSizes[getPageIndex(address)];
  }

  /** Returns the bytes that were ever allocated in the current pages. */
  long getMemoryBytes() {
    return touchedBytes;
  }

  /** Returns the size of the chunks in use. */
  long getAllocatedBytes() {
    return usedClasses.stream().mapToLong(it -> it.usedChunkCount * it.chunkBytes).sum();
  }

  /** Sets whether an allocation waits for a huge page, as suits a replay. */
  void setBlocking(boolean isBlocking) {
    pagePool.setBlocking(isBlocking);
  }

  @Override
  public synchronized long allocate(int sizeBytes) {
    return allocateChunk(getSizeClass(sizeBytes));
  }

  /** Adds the addresses of 1 to {@code maxCount} new chunks to {@code addresses}. */
  synchronized void allocateChunks(int sizeBytes, int maxCount, LongArrayList addresses) {
    SizeClass sizeClass = getSizeClass(sizeBytes);
    int count = Math.clamp(sizeClass.usedChunkCount / CHUNKS_PER_PREALLOCATED_CHUNK, 1, maxCount);
    for (int index = 0; index < count; index++) {
      addresses.addLong(allocateChunk(sizeClass));
    }
  }

  private long allocateChunk(SizeClass sizeClass) {
    Page page = sizeClass.availablePages.peekFirst();
    if (page == null) {
      page = addPage(sizeClass);
    }
    int offset = page.freeOffset;
    if (offset == NO_OFFSET) {
      offset = page.touchedBytes;
      page.touchedBytes += sizeClass.chunkBytes;
      sizeClass.touchedBytes += sizeClass.chunkBytes;
      touchedBytes += sizeClass.chunkBytes;
    } else {
      page.freeOffset = buffers[page.index].getInt(offset);
    }
    sizeClass.usedChunkCount++;
    if (++page.usedChunkCount == sizeClass.chunksPerPage) {
      sizeClass.availablePages.removeFirst();
    }
    return (long) page.index << OFFSET_BITS | offset >>> ALIGNMENT_BITS;
  }

  @Override
  public synchronized void free(long address) {
    Page page = pages[getPageIndex(address)];
    SizeClass sizeClass = page.sizeClass;
    buffers[page.index].putInt(getOffset(address), page.freeOffset);
    page.freeOffset = getOffset(address);
    sizeClass.usedChunkCount--;
    if (page.usedChunkCount-- == sizeClass.chunksPerPage && !page.isEvacuating) {
      sizeClass.availablePages.addLast(page);
    }
    if (page.usedChunkCount == 0) {
      releasePage(page);
    }
  }

  /**
   * Marks the sparsest pages of each class as evacuating, if that will release at least an eighth
   * of the memory. Returns whether it did.
   */
  boolean startEvacuation() {
    long excessPageCount = 0;
    for (SizeClass sizeClass : usedClasses) {
      excessPageCount += Math.max(0, sizeClass.pages.size() - sizeClass.getRequiredPageCount() - 1);
    }
    if (excessPageCount * pageBytes <= touchedBytes / 8) {
      return false;
    }
    boolean hasStarted = false;
    for (SizeClass sizeClass : usedClasses) {
      hasStarted |= sizeClass.evacuatePages(sizeClass.getRequiredPageCount());
    }
    return hasStarted;
  }

  /**
   * Like {@link #startEvacuation}, if free chunks take more than {@code maxFreeBytes}. It also
   * replaces the last page of the classes with the most free chunks by a new page, in which only
   * the chunks in use count. Those new pages take at most {@code maxFreeBytes / 2}, plus one page.
   */
  boolean startFullEvacuation(long maxFreeBytes) {
    if (touchedBytes - getAllocatedBytes() <= maxFreeBytes) {
      return false;
    }
    usedClasses.sort(Comparator.comparingLong(sizeClass -> -sizeClass.getFreeBytes()));
    long budgetBytes = maxFreeBytes / 2;
    boolean hasStarted = false;
    for (SizeClass sizeClass : usedClasses) {
      int keptPageCount = sizeClass.getRequiredPageCount();
      if (budgetBytes > 0 && sizeClass.getFreeBytes() > 0 && sizeClass.getRemainderBytes() > 0) {
        budgetBytes -= sizeClass.getRemainderBytes();
        keptPageCount--;
      }
      hasStarted |= sizeClass.evacuatePages(keptPageCount);
    }
    return hasStarted;
  }

  boolean isEvacuating(long address) {
    return pages[getPageIndex(address)].isEvacuating;
  }

  /** Promotes a bounded number of fallback pages to huge pages. Every address stays valid. */
  void promotePages() {
    pagePool.promotePages(touchedBytes);
  }

  /** Releases every page. A later access fails with an exception. */
  void close() {
    for (SizeClass sizeClass : usedClasses) {
      sizeClass.pages.forEach(page -> memory.free(buffers[page.index]));
    }
    pagePool.close();
    usedClasses.clear();
    buffers = new ByteBuffer[0];
  }

  static int getPageIndex(long address) {
    return (int) (address >>> OFFSET_BITS);
  }

  /** Returns log2 of the distance between the size classes around {@code sizeBytes}. */
  private static int getStepBits(int sizeBytes) {
    int highestBit = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(sizeBytes - 1);
    return Math.max(ALIGNMENT_BITS, highestBit - CLASS_PRECISION_BITS);
  }

  private SizeClass getSizeClass(int sizeBytes) {
    int classIndex = getClassIndex(sizeBytes);
    SizeClass sizeClass = classesByIndex[classIndex];
    if (sizeClass == null) {
      sizeClass = new SizeClass(getChunkBytes(sizeBytes), pageBytes);
      classesByIndex[classIndex] = sizeClass;
      usedClasses.add(sizeClass);
    }
    return sizeClass;
  }

  private Page addPage(SizeClass sizeClass) {
    int index = freePageIndexes.isEmpty() ? nextPageIndex++ : freePageIndexes.removeLast();
    if (index >= MAX_PAGE_COUNT) {
      throw new IllegalStateException("Too many table pages: limit=" + MAX_PAGE_COUNT);
    }
    if (index == pages.length) {
      pages = Arrays.copyOf(pages, 2 * index);
      buffers = Arrays.copyOf(buffers, 2 * index);
      nativeAddresses = Arrays.copyOf(nativeAddresses, 2 * index);
      chunkSizes = Arrays.copyOf(chunkSizes, 2 * index);
    }
    buffers[index] = acquireBuffer(sizeClass);
    nativeAddresses[index] = MemorySegment.ofBuffer(buffers[index]).address();
    chunkSizes[index] = sizeClass.chunkBytes;
    Page page = new Page(index, sizeClass);
    pages[index] = page;
    sizeClass.pages.add(page);
    sizeClass.availablePages.addFirst(page);
    return page;
  }

  private ByteBuffer acquireBuffer(SizeClass sizeClass) {
    if (sizeClass.chunkBytes > pageBytes) {
      return memory.allocate(sizeClass.chunkBytes, true);
    }
    sizeClass.isDense = false;
    if (sizeClass.pages.isEmpty()) {
      return pagePool.acquireSparsePage();
    } else if (sizeClass.pages.stream().allMatch(page -> page.isEvacuating)) {
      return pagePool.acquireUntouchedPage();
    }
    // A huge page is resident as a whole, while touchedBytes counts only its chunks.
    sizeClass.isDense =
        sizeClass.pages.size() >= MIN_LARGE_CLASS_PAGES
            || countSmallDenseClasses() < MAX_SMALL_DENSE_CLASSES;
    return sizeClass.isDense
        ? pagePool.acquireDensePage(touchedBytes)
        : pagePool.acquireSparsePage();
  }

  private long countSmallDenseClasses() {
    return usedClasses.stream()
        .filter(it -> it.isDense && !it.pages.isEmpty() && it.pages.size() <= MIN_LARGE_CLASS_PAGES)
        .count();
  }

  private void releasePage(Page page) {
    page.sizeClass.pages.remove(page);
    page.sizeClass.availablePages.remove(page);
    page.sizeClass.touchedBytes -= page.touchedBytes;
    touchedBytes -= page.touchedBytes;
    pagePool.releasePage(buffers[page.index]);
    freePageIndexes.addLast(page.index);
  }
}
