package io.lumen.cli;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.FileDescriptor;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;

/** Prints to standard output, and tells how much of that a failure can no longer lose. */
final class StandardOutput {
  private static final int DESCRIPTOR = 1;
  private static final int FILE_TYPE_MASK = 0xF000;
  private static final int S_IFIFO = 0x1000;
  private static final int S_IFSOCK = 0xC000;
  private static final long FIONREAD = 0x541B;
  private static final long SIOCOUTQ = 0x5411;

  private final PrintWriter writer;

  /** In characters, each of which has at least one byte. */
  private volatile long printedLength;

  StandardOutput(PrintWriter writer) {
    this.writer = writer;
  }

  synchronized void printLines(String lines) {
    writer.print(lines);
    if (writer.checkError() || System.out.checkError()) {
      throw new CommandException("the output was closed");
    }
    printedLength += lines.length();
  }

  long getPrintedLength() {
    return printedLength;
  }

  /**
   * Returns whether the first {@code length} characters have left a pipe or a socket, or are
   * durable in a file, which this call syncs.
   */
  boolean confirmDelivery(long length) throws IOException {
    if (Files.isRegularFile(getPath(DESCRIPTOR))) {
      FileDescriptor.out.sync();
    }
    long laterLength = printedLength - length;
    return countQueuedBytes(DESCRIPTOR) <= laterLength;
  }

  /** Returns at least the bytes that the reader of a pipe or a socket has not taken. */
  static int countQueuedBytes(int descriptor) throws IOException {
    return switch ((int) Files.getAttribute(getPath(descriptor), "unix:mode") & FILE_TYPE_MASK) {
      case S_IFIFO -> queryInteger(descriptor, FIONREAD);
      case S_IFSOCK -> {
        int byteCount = queryInteger(descriptor, SIOCOUTQ);
        // A peer that closes discards its unread bytes, so that check must follow the count.
        yield hasPeerClosed(descriptor) ? Integer.MAX_VALUE : byteCount;
      }
      default -> 0;
    };
  }

  private static Path getPath(int descriptor) {
    return Path.of("/proc/self/fd/" + descriptor);
  }

  /** With no events requested, poll reports only an error or a hang-up. */
  private static boolean hasPeerClosed(int descriptor) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment pollDescriptor = arena.allocateFrom(JAVA_INT, descriptor, 0);
      MethodHandle poll =
          findFunction("poll", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
      return (int) poll.invokeExact(pollDescriptor, 1L, 0) != 0;
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call poll", e);
    }
  }

  private static MethodHandle findFunction(
      String name, FunctionDescriptor signature, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
  }

  private static int queryInteger(int descriptor, long request) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment value = arena.allocate(JAVA_INT);
      MethodHandle ioctl =
          findFunction(
              "ioctl",
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS),
              Linker.Option.firstVariadicArg(2));
      if ((int) ioctl.invokeExact(descriptor, request, value) == 0) {
        return value.get(JAVA_INT, 0);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call ioctl", e);
    }
    throw new IOException(
        "ioctl failed: descriptor=%d, request=0x%x".formatted(descriptor, request));
  }
}
