package io.lumen.history;

import io.lumen.cluster.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Copies and restores the data directory of a node that is paused or stopped. */
public final class DataDirectories {
  /** The file whose inode tells a node that its directory is the original. */
  private static final String FINGERPRINT_FILE_NAME = "fingerprint";

  private DataDirectories() {}

  /** Copies the files that {@code target} lacks, and creates it if it is missing. */
  public static void copyFiles(Path source, Path target) {
    try {
      Files.createDirectories(target);
      for (Path file : listFiles(source)) {
        if (!Files.exists(target.resolve(file.getFileName()))) {
          Files.copy(file, target.resolve(file.getFileName()));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Restores a copy as a block-level rollback does, which keeps the directory's fingerprint. */
  public static void rollBackFiles(Path copy, Path directory) {
    listFiles(directory).stream()
        .filter(file -> !file.endsWith(FINGERPRINT_FILE_NAME))
        .forEach(LocalCluster::deleteTree);
    copyFiles(copy, directory);
  }

  private static List<Path> listFiles(Path directory) {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
