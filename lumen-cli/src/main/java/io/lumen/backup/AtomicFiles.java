package io.lumen.backup;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Replaces files so that a crash leaves the old or the new content. */
public final class AtomicFiles {
  /** A signal deletes these. {@code deleteOnExit} would keep every path that a mirror has used. */
  private static final Set<Path> OPEN_FILES = ConcurrentHashMap.newKeySet();

  static {
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> OPEN_FILES.forEach(it -> it.toFile().delete())));
  }

  /** Writes a file's content. */
  @FunctionalInterface
  public interface ContentWriter {
    void writeTo(OutputStream output) throws IOException;
  }

  private AtomicFiles() {}

  /** The new content is durable on return. A symbolic link stays one. */
  public static void replaceFile(Path file, ContentWriter writer) throws IOException {
    Path target = Files.exists(file) ? file.toRealPath() : file.toAbsolutePath();
    Path directory = target.resolveSibling(".").toRealPath();
    Path partial = Files.createTempFile(directory, target.getFileName() + ".", ".partial");
    OPEN_FILES.add(partial);
    try {
      try (FileChannel channel = FileChannel.open(partial, StandardOpenOption.WRITE)) {
        writer.writeTo(Channels.newOutputStream(channel));
        channel.force(true);
      }
      Files.move(partial, target, StandardCopyOption.ATOMIC_MOVE);
      try (FileChannel channel = FileChannel.open(directory)) {
        channel.force(true);
      }
    } finally {
      Files.deleteIfExists(partial);
      OPEN_FILES.remove(partial);
    }
  }
}
