package io.lumen.storage;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;

/**
 * The Linux calls that the JDK does not offer.
 *
 * <p>All of them take at most six integer arguments, which x86-64 and AArch64 pass in registers, so
 * one method handle serves them all. Each further signature would cost start-up time and memory.
 */
@SuppressWarnings("restricted")
public final class Libc {
  private static final int PROT_READ_WRITE = 0x3;
  private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
  private static final int MADV_HUGEPAGE = 14;
  private static final int MADV_NOHUGEPAGE = 15;
  private static final int MREMAP_MAYMOVE_FIXED = 0x3;
  private static final int SCHED_BATCH = 3;
  private static final int PRIO_PROCESS = 0;
  private static final int CPU_MASK_WORD_COUNT = 128;
  private static final int O_WRONLY_CLOEXEC = 0x80001;
  private static final int AT_FDCWD = -100;
  private static final int STATX_BTIME = 0x800;
  private static final int STATX_BLOCKS = 0x400;
  private static final int STATX_BLOCKS_OFFSET = 48;
  private static final int STATX_BLOCK_BYTES = 512;
  private static final int STATX_BYTES = 256;
  private static final long FS_IOC_GETVERSION = 0x80087601L;
  private static final long FS_IOC_GETFLAGS = 0x80086601L;
  private static final long FS_IOC_SETFLAGS = 0x40086602L;
  private static final long FS_IOC_FIEMAP = 0xc020660bL;
  private static final int FIEMAP_HEADER_BYTES = 32;
  private static final int FIEMAP_MAPPED_COUNT_OFFSET = 20;
  private static final int FIEMAP_CAPACITY_OFFSET = 24;
  private static final int FIEMAP_CAPACITY = 64;
  private static final int EXTENT_BYTES = 56;
  private static final int EXTENT_LENGTH_OFFSET = 16;
  private static final int EXTENT_FLAGS_OFFSET = 40;
  private static final int FIEMAP_EXTENT_SHARED = 0x2000;
  private static final long FS_COMPR_FL = 0x4;
  private static final long FS_NOCOMP_FL = 0x400;
  private static final long FS_NOCOW_FL = 0x800000;
  private static final long BTRFS_IOC_INO_LOOKUP = 0xd0009412L;
  private static final int INO_LOOKUP_BYTES = 4096;
  private static final long BTRFS_ROOT_INODE = 256;
  private static final int O_RDONLY_CLOEXEC = 0x80000;
  private static final int POSIX_FADV_DONTNEED = 4;
  private static final int ENOSPC = 28;
  private static final int EDQUOT = 122;

  private static final MethodHandle CALL =
      Linker.nativeLinker()
          .downcallHandle(
              FunctionDescriptor.of(
                  JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));

  private Libc() {}

  /** Returns the address of new zeroed memory, which becomes resident when it is touched. */
  static long mapMemory(long sizeBytes) {
    long address = call("mmap", 0, sizeBytes, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS, -1);
    if (address == -1) {
      throw new OutOfMemoryError("mmap failed: sizeBytes=" + sizeBytes);
    }
    return address;
  }

  static void unmapMemory(long address, long sizeBytes) {
    if (sizeBytes > 0) {
      call("munmap", address, sizeBytes, 0, 0, 0);
    }
  }

  /**
   * Moves a mapping to {@code newAddress}, and unmaps what was there. The kernel may have unmapped
   * it even if the call fails, so the caller must not continue after the error.
   */
  static void remapMemory(long address, long sizeBytes, long newAddress) {
    if (call("mremap", address, sizeBytes, sizeBytes, MREMAP_MAYMOVE_FIXED, newAddress) == -1) {
      throw new OutOfMemoryError("mremap failed: sizeBytes=" + sizeBytes);
    }
  }

  /** Enables or disables transparent huge pages. A kernel without them ignores the request. */
  static void adviseHugePages(long address, long sizeBytes, boolean isEnabled) {
    call("madvise", address, sizeBytes, isEnabled ? MADV_HUGEPAGE : MADV_NOHUGEPAGE, 0, 0);
  }

  /** Keeps the calling thread from preempting other threads when it wakes. */
  static void setBatchScheduling() {
    try (Arena arena = Arena.ofConfined()) {
      long zeroPriorityAddress = arena.allocate(JAVA_LONG).address();
      call("sched_setscheduler", 0, SCHED_BATCH, zeroPriorityAddress, 0, 0);
    }
  }

  /** Sets the nice value of one thread, by its kernel ID. */
  public static void setNiceValue(int threadId, int niceValue) {
    call("setpriority", PRIO_PROCESS, threadId, niceValue, 0, 0);
  }

  /** Returns the CPU on which the calling thread runs. */
  public static int getCurrentCpu() {
    return (int) call("sched_getcpu", 0, 0, 0, 0, 0);
  }

  /** Returns the CPUs on which the calling thread may run. */
  public static BitSet getOwnAffinity() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocate(JAVA_LONG, CPU_MASK_WORD_COUNT);
      call("sched_getaffinity", 0, mask.byteSize(), mask.address(), 0, 0);
      return BitSet.valueOf(mask.toArray(JAVA_LONG));
    }
  }

  /** Restricts one thread, by its kernel ID, to {@code cpus}. Does nothing if it has ended. */
  public static void setAffinity(int threadId, BitSet cpus) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocateFrom(JAVA_LONG, cpus.toLongArray());
      call("sched_setaffinity", threadId, mask.byteSize(), mask.address(), 0, 0);
    }
  }

  /** Allocates the blocks of an existing file. Returns false if the disk or the quota is full. */
  static boolean allocateBlocks(Path file, long sizeBytes) throws IOException {
    int descriptor = openFile(file, O_WRONLY_CLOEXEC);
    int error = (int) call("posix_fallocate", descriptor, 0, sizeBytes, 0, 0);
    call("close", descriptor, 0, 0, 0, 0);
    if (error != 0 && error != ENOSPC && error != EDQUOT) {
      throw new IOException("posix_fallocate failed: errno=" + error);
    }
    return error == 0;
  }

  /**
   * Allocates the holes of a file. Returns false after any error, such as a full disk or a file
   * system without fallocate.
   */
  static boolean tryAllocateHoles(Path file) throws IOException {
    long sizeBytes = Files.size(file);
    int descriptor = openFile(file, O_WRONLY_CLOEXEC);
    int result = (int) call("fallocate", descriptor, 0, 0, sizeBytes, 0);
    call("close", descriptor, 0, 0, 0, 0);
    return result == 0;
  }

  /** Removes the clean pages of the file from the page cache. */
  static void dropCachedPages(Path file) {
    try {
      int descriptor = openFile(file, O_RDONLY_CLOEXEC);
      call("posix_fadvise", descriptor, 0, 0, POSIX_FADV_DONTNEED, 0);
      call("close", descriptor, 0, 0, 0, 0);
    } catch (IOException e) {
      // The caller's own open reports the cause.
    }
  }

  /** Returns the size of the extents that the file shares with another, or 0 if that is unknown. */
  static long countSharedBytes(Path file) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      // The first two fields are the offset and the length of the requested range.
      MemorySegment map =
          arena.allocate(FIEMAP_HEADER_BYTES + FIEMAP_CAPACITY * EXTENT_BYTES, Long.BYTES);
      map.setAtIndex(JAVA_LONG, 1, Files.size(file));
      map.set(JAVA_INT, FIEMAP_CAPACITY_OFFSET, FIEMAP_CAPACITY);
      long sharedBytes = 0;
      int extentCount = FIEMAP_CAPACITY;
      while (extentCount == FIEMAP_CAPACITY && callIoctl(file, FS_IOC_FIEMAP, map)) {
        extentCount = map.get(JAVA_INT, FIEMAP_MAPPED_COUNT_OFFSET);
        for (long index = 0; index < extentCount; index++) {
          MemorySegment extent = map.asSlice(FIEMAP_HEADER_BYTES + index * EXTENT_BYTES);
          long lengthBytes = extent.get(JAVA_LONG, EXTENT_LENGTH_OFFSET);
          if ((extent.get(JAVA_INT, EXTENT_FLAGS_OFFSET) & FIEMAP_EXTENT_SHARED) != 0) {
            sharedBytes += lengthBytes;
          }
          map.set(JAVA_LONG, 0, extent.get(JAVA_LONG, 0) + lengthBytes);
        }
      }
      return sharedBytes;
    }
  }

  /**
   * Returns whether the JDK threw {@code failure} for ENOSPC or EDQUOT, whose texts depend on the
   * locale.
   */
  public static boolean isOutOfSpace(IOException failure) {
    String message = String.valueOf(failure.getMessage());
    return message.endsWith(describeError(ENOSPC)) || message.endsWith(describeError(EDQUOT));
  }

  private static String describeError(int errno) {
    return MemorySegment.ofAddress(call("strerror", errno, 0, 0, 0, 0))
        .reinterpret(Long.MAX_VALUE)
        .getString(0);
  }

  /** Returns whether the file has a birth time. If not, the JDK substitutes its mtime. */
  static boolean hasBirthTime(Path file) {
    try (Arena arena = Arena.ofConfined()) {
      return (callStatx(arena, file, STATX_BTIME).get(JAVA_INT, 0) & STATX_BTIME) != 0;
    }
  }

  /** Returns by how much the file's size exceeds its allocated blocks, or 0 if that is unknown. */
  static long countHoleBytes(Path file) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment result = callStatx(arena, file, STATX_BLOCKS);
      long allocatedBytes = result.get(JAVA_LONG, STATX_BLOCKS_OFFSET) * STATX_BLOCK_BYTES;
      boolean isKnown = (result.get(JAVA_INT, 0) & STATX_BLOCKS) != 0;
      return isKnown ? Math.max(0, Files.size(file) - allocatedBytes) : 0;
    }
  }

  private static MemorySegment callStatx(Arena arena, Path file, int mask) {
    long pathAddress = arena.allocateFrom(file.toString()).address();
    MemorySegment result = arena.allocate(STATX_BYTES, Long.BYTES);
    call("statx", AT_FDCWD, pathAddress, 0, mask, result.address());
    return result;
  }

  /** Returns the number that changes when an inode is reused, or 0 if the file has none. */
  static long getInodeGeneration(Path file) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment generation = arena.allocate(JAVA_LONG);
      callIoctl(file, FS_IOC_GETVERSION, generation);
      return generation.get(JAVA_LONG, 0);
    }
  }

  /** Returns the ID of the path's btrfs subvolume, or 0 on another file system. */
  static long getSubvolumeId(Path path) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      // The first two fields are the subvolume ID, which the call sets, and an inode.
      MemorySegment lookup = arena.allocate(INO_LOOKUP_BYTES, Long.BYTES);
      lookup.setAtIndex(JAVA_LONG, 1, BTRFS_ROOT_INODE);
      callIoctl(path, BTRFS_IOC_INO_LOOKUP, lookup);
      return lookup.getAtIndex(JAVA_LONG, 0);
    }
  }

  /**
   * Makes btrfs overwrite in place the files that are created in the directory from now on. It
   * keeps the other attributes, except those of compression, which exclude that.
   */
  static void disableCopyOnWrite(Path directory) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment argument = arena.allocate(JAVA_LONG);
      if (!callIoctl(directory, FS_IOC_GETFLAGS, argument)) {
        throw new IOException("btrfs refused to read the attributes of the directory");
      }
      long keptFlags = argument.get(JAVA_LONG, 0) & ~(FS_COMPR_FL | FS_NOCOMP_FL);
      // The kernel refuses FS_NOCOW_FL in the call that clears a compression flag.
      for (long flags : new long[] {keptFlags, keptFlags | FS_NOCOW_FL}) {
        argument.set(JAVA_LONG, 0, flags);
        if (!callIoctl(directory, FS_IOC_SETFLAGS, argument)) {
          throw new IOException(
              "btrfs refused to disable compression and copy-on-write (chattr -c -m +C); this user must own the directory");
        }
      }
    }
  }

  /** Returns whether the call succeeded. */
  private static boolean callIoctl(Path path, long request, MemorySegment argument)
      throws IOException {
    int descriptor = openFile(path, O_RDONLY_CLOEXEC);
    int result = (int) call("ioctl", descriptor, request, argument.address(), 0, 0);
    call("close", descriptor, 0, 0, 0, 0);
    return result == 0;
  }

  private static int openFile(Path file, int flags) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      long pathAddress = arena.allocateFrom(file.toString()).address();
      int descriptor = (int) call("open", pathAddress, flags, 0, 0, 0);
      if (descriptor < 0) {
        throw new IOException("open failed: path=" + file);
      }
      return descriptor;
    }
  }

  private static long call(
      String name, long first, long second, long third, long fourth, long fifth) {
    MemorySegment function = Linker.nativeLinker().defaultLookup().findOrThrow(name);
    try {
      return (long) CALL.invokeExact(function, first, second, third, fourth, fifth, 0L);
    } catch (Throwable e) {
      throw new IllegalStateException("Native call failed: function=" + name, e);
    }
  }
}
