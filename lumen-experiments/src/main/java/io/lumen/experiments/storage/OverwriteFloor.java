package io.lumen.experiments.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.util.HexFormat;
import java.util.SplittableRandom;

/**
 * Times the least that a table must do: overwrite one of 2 M records at random, with each way to
 * prefetch it. For x86-64 only. See journal/decisions/storage-table.md.
 */
@SuppressWarnings("restricted")
public final class OverwriteFloor {
  private enum Prefetch {
    NONE,
    LOADS,
    INSTRUCTION
  }

  private static final int RECORD_COUNT = 1 << 21;
  private static final int CHUNK_BYTES = 240;
  private static final int BATCH_SIZE = 64;
  private static final int LINES_PER_RECORD = 5;
  private static final int HUGE_PAGE_BYTES = 2 << 20;
  private static final int PAGE_BYTES = 4096;
  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;
  private static final int PROT_READ_EXEC = 5;

  /** {@code loop: mov rax, [rdi]; prefetcht0 [rax]; add rdi, 8; dec rsi; jnz loop; ret} */
  private static final String PREFETCH_CODE = "488b070f18084883c70848ffce75f1c3";

  private static final MemorySegment TABLE = allocateTable();
  private static final MethodHandle PREFETCH = linkPrefetch();

  private OverwriteFloor() {}

  public static void main(String[] arguments) throws Throwable {
    long startNanos = getCpuNanos();
    TABLE.fill((byte) 0);
    long pageCount = TABLE.byteSize() / HUGE_PAGE_BYTES;
    System.out.printf("huge page fault: %d us%n", (getCpuNanos() - startNanos) / pageCount / 1000);
    for (int round = 0; round < 4; round++) {
      for (Prefetch prefetch : Prefetch.values()) {
        startNanos = getCpuNanos();
        int checksum = overwrite(prefetch);
        System.out.printf(
            "%s: %d ns per record (checksum %d)%n",
            prefetch, (getCpuNanos() - startNanos) / RECORD_COUNT, checksum);
      }
    }
  }

  private static int overwrite(Prefetch prefetch) throws Throwable {
    SplittableRandom random = new SplittableRandom(1);
    MemorySegment source = Arena.global().allocate(Workload.RECORD_BYTES);
    long[] lines = new long[BATCH_SIZE * LINES_PER_RECORD];
    int checksum = 0;
    for (int count = 0; count < RECORD_COUNT; count += BATCH_SIZE) {
      for (int i = 0; i < lines.length; i += LINES_PER_RECORD) {
        long address = TABLE.address() + (long) random.nextInt(RECORD_COUNT) * CHUNK_BYTES;
        for (int line = 0; line < LINES_PER_RECORD; line++) {
          lines[i + line] = address + Math.min(line * 64, CHUNK_BYTES - 1);
        }
      }
      if (prefetch == Prefetch.INSTRUCTION) {
        PREFETCH.invokeExact(MemorySegment.ofArray(lines), (long) lines.length);
      } else if (prefetch == Prefetch.LOADS) {
        for (long line : lines) {
          checksum += TABLE.get(JAVA_BYTE, line - TABLE.address());
        }
      }
      for (int i = 0; i < lines.length; i += LINES_PER_RECORD) {
        checksum += TABLE.get(JAVA_BYTE, lines[i] - TABLE.address());
        MemorySegment.copy(source, 0, TABLE, lines[i] - TABLE.address(), source.byteSize());
      }
    }
    return checksum;
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static MemorySegment allocateTable() {
    MemorySegment table =
        Arena.global().allocate((long) RECORD_COUNT * CHUNK_BYTES, HUGE_PAGE_BYTES);
    callOnMemory("madvise", table, MADV_DONTNEED);
    callOnMemory("madvise", table, MADV_HUGEPAGE);
    return table;
  }

  private static MethodHandle linkPrefetch() {
    MemorySegment code = Arena.global().allocate(PAGE_BYTES, PAGE_BYTES);
    code.copyFrom(MemorySegment.ofArray(HexFormat.of().parseHex(PREFETCH_CODE)));
    callOnMemory("mprotect", code, PROT_READ_EXEC);
    return Linker.nativeLinker()
        .downcallHandle(
            code, FunctionDescriptor.ofVoid(ADDRESS, JAVA_LONG), Linker.Option.critical(true));
  }

  private static void callOnMemory(String function, MemorySegment memory, int argument) {
    Linker linker = Linker.nativeLinker();
    try {
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow(function),
              FunctionDescriptor.ofVoid(ADDRESS, JAVA_LONG, JAVA_INT))
          .invokeExact(memory, memory.byteSize(), argument);
    } catch (Throwable e) {
      throw new IllegalStateException("Native call failed: function=" + function, e);
    }
  }
}
