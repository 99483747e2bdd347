package io.lumen.node;

import io.lumen.storage.Libc;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/**
 * Keeps the JVM's optimizing compiler from taking half of a single CPU while a node recovers, and
 * from delaying its first requests. It still gets all idle time. See
 * journal/decisions/warm-start.md.
 */
public final class CompilerPriority {
  /** The kernel truncates the name to 15 characters. */
  private static final String C2_THREAD_NAME_PREFIX = "C2 Compiler";

  private static final int NICE_VALUE = 10;

  private CompilerPriority() {}

  public static void lowerOnSingleCpu() {
    if (Runtime.getRuntime().availableProcessors() > 1) {
      return;
    }
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        if (Files.readString(thread.resolve("comm")).startsWith(C2_THREAD_NAME_PREFIX)) {
          Libc.setNiceValue(Integer.parseInt(thread.getFileName().toString()), NICE_VALUE);
          return;
        }
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(CompilerPriority.class)
          .warn("Cannot lower the compiler's priority, so the start is slower: {}", e.toString());
    }
  }
}
