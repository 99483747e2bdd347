package io.lumen.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A file whose blocks, inode and directory entry are freed when a directory change lacks space. XFS
 * needs a free entry even for a rename, and a full node must rename segments to take overwrites.
 */
final class SpaceReserve {
  /** As long as a segment's name, so that its directory entry has room for one. */
  private static final String FILE_NAME = "reserved-space-and-inode.tmp";

  /** XFS reserves dozens of blocks to create a file. */
  private static final int SIZE_BYTES = 512 << 10;

  @FunctionalInterface
  interface DirectoryChange {
    void run() throws IOException;
  }

  private final Path file;

  SpaceReserve(Path directory) {
    file = directory.resolve(FILE_NAME);
  }

  /** Allocates the file if it is missing or short, as far as the space allows. */
  void refill() throws IOException {
    if (file.toFile().length() < SIZE_BYTES) {
      tryWithFreeSpace(() -> Libc.allocateBlocks(Files.write(file, new byte[0]), SIZE_BYTES));
    }
  }

  /** Runs {@code change}, with the reserve if necessary. Returns false if that is not enough. */
  boolean tryWithReserve(DirectoryChange change) throws IOException {
    return tryWithFreeSpace(change) || (Files.deleteIfExists(file) && tryWithFreeSpace(change));
  }

  /** Runs {@code change}. Returns false if the volume or the quota lacks blocks or inodes. */
  static boolean tryWithFreeSpace(DirectoryChange change) throws IOException {
    try {
      change.run();
      return true;
    } catch (IOException e) {
      if (!Libc.isOutOfSpace(e)) {
        throw e;
      }
      return false;
    }
  }
}
