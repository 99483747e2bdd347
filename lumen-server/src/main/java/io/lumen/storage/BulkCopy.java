package io.lumen.storage;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import org.agrona.UnsafeApi;

/**
 * Copies native memory to a target that is not in the cache. The JVM's copy loop reads each line of
 * the target first, which the string instruction in the C library's {@code memcpy} avoids.
 */
final class BulkCopy {
  /** Below this, glibc uses a loop too. */
  private static final int MIN_NATIVE_CALL_BYTES = 2 << 10;

  /** Linked by the first large copy, which a node with little load never makes. */
  private static final class Memcpy {
    /** Critical, because the fence of an ordinary call would wait for the copy's stores. */
    @SuppressWarnings("restricted")
    static final MethodHandle HANDLE =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("memcpy"),
                FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_LONG),
                Linker.Option.critical(false));
  }

  private BulkCopy() {}

  /** The two ranges must not overlap. */
  static void copyMemory(long sourceAddress, long targetAddress, long byteCount) {
    if (byteCount < MIN_NATIVE_CALL_BYTES) {
      UnsafeApi.copyMemory(sourceAddress, targetAddress, byteCount);
      return;
    }
    try {
      Memcpy.HANDLE.invokeExact(targetAddress, sourceAddress, byteCount);
    } catch (Throwable e) {
      throw new IllegalStateException("memcpy failed: byteCount=" + byteCount, e);
    }
  }
}
