package io.lumen.storage;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A stopped node's data directory on any file system. Its shared lock keeps the node stopped. */
final class ReadOnlyDisk extends DirectoryFiles implements AutoCloseable {
  /** Null for a copy without the lock file. */
  private final @Nullable FileChannel lockChannel;

  private ReadOnlyDisk(Path directory, @Nullable FileChannel lockChannel) {
    super(directory, Set.of(READ));
    this.lockChannel = lockChannel;
  }

  static ReadOnlyDisk open(Path directory) {
    return lockDirectory(
        run("find the data directory", directory, Path::toRealPath), ReadOnlyDisk::lockShared);
  }

  private static ReadOnlyDisk lockShared(Path directory) throws IOException {
    FileChannel channel;
    try {
      channel = FileChannel.open(directory.resolve(FINGERPRINT_FILE_NAME), READ);
    } catch (NoSuchFileException e) {
      return new ReadOnlyDisk(directory, null);
    }
    try {
      if (channel.tryLock(0, Long.MAX_VALUE, true) == null) {
        throw new StorageException(
            "A running node uses the data directory; stop it first: path=" + directory);
      }
      return new ReadOnlyDisk(directory, channel);
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  @Override
  public void close() {
    try {
      if (lockChannel != null) {
        lockChannel.close();
      }
    } catch (IOException e) {
      throw createException("close", directory, e);
    } finally {
      markUnlocked();
    }
  }
}
