package io.lumen.storage;

import com.sun.nio.file.ExtendedOpenOption;
import io.lumen.network.WorkerThreads;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** Lists and reads the files of a data directory that this process has locked. */
abstract class DirectoryFiles implements ReadableDisk {
  /** An empty file that holds the lock, and whose inode and birth time identify the directory. */
  static final String FINGERPRINT_FILE_NAME = "fingerprint";

  /** Direct reads have no read-ahead, and a disk needs several in flight for its bandwidth. */
  private static final int READ_THREAD_COUNT = 4;

  /** Any other file may vanish or be unreadable at any time, which must not stop the node. */
  private static final String LISTED_FILES_GLOB = "{identity,clean-stop,segment-*.log}";

  /** A POSIX lock ends when its process closes any descriptor of the file, so none opens twice. */
  private static final Set<Path> OPEN_DIRECTORIES = ConcurrentHashMap.newKeySet();

  @FunctionalInterface
  interface FileOperation<T> {
    T run(Path path) throws IOException;
  }

  final Path directory;
  private final Set<OpenOption> readOptions;

  DirectoryFiles(Path directory, Set<OpenOption> readOptions) {
    this.directory = directory;
    this.readOptions = readOptions;
  }

  /** Runs {@code lock}, unless this process has {@code realDirectory} open already. */
  static <T> T lockDirectory(Path realDirectory, FileOperation<T> lock) {
    if (!OPEN_DIRECTORIES.add(realDirectory)) {
      throw new StorageException("The data directory is already open: path=" + realDirectory);
    }
    try {
      return run("lock", realDirectory, lock);
    } catch (StorageException e) {
      OPEN_DIRECTORIES.remove(realDirectory);
      throw e;
    }
  }

  void markUnlocked() {
    OPEN_DIRECTORIES.remove(directory);
  }

  @Override
  public String getPath(String fileName) {
    return directory.resolve(fileName).toString();
  }

  @Override
  public SortedMap<String, Long> listFiles() {
    return run(
        "list",
        directory,
        path -> {
          SortedMap<String, Long> sizes = new TreeMap<>();
          try (DirectoryStream<Path> files = Files.newDirectoryStream(path, LISTED_FILES_GLOB)) {
            for (Path file : files) {
              // Files.isRegularFile would report an I/O error as a missing file.
              var attributes = Files.readAttributes(file, BasicFileAttributes.class);
              if (attributes.isRegularFile()) {
                sizes.put(file.getFileName().toString(), attributes.size());
              }
            }
          } catch (DirectoryIteratorException e) {
            throw e.getCause();
          }
          return sizes;
        });
  }

  @Override
  public long getFileSize(String fileName) {
    return run(
        "read the size of",
        directory.resolve(fileName),
        path -> {
          try {
            return Files.size(path);
          } catch (NoSuchFileException e) {
            return 0L;
          }
        });
  }

  @Override
  public byte[] readFile(String fileName) {
    return run(
        "read",
        directory.resolve(fileName),
        path -> {
          try (FileChannel channel = openForReading(path)) {
            int blockCount = Math.toIntExact(channel.size() / Disk.BLOCK_BYTES + 1);
            byte[] blocks = new byte[blockCount * Disk.BLOCK_BYTES];
            return Arrays.copyOf(blocks, Math.max(0, channel.read(ByteBuffer.wrap(blocks))));
          }
        });
  }

  @Override
  public void read(String fileName, long offset, ByteBuffer target) {
    run(
        "read",
        directory.resolve(fileName),
        path -> {
          try (FileChannel channel = openForReading(path)) {
            for (ByteBuffer view = target.slice(); view.hasRemaining(); ) {
              if (channel.read(view, offset + view.position()) < 0) {
                throw new EOFException("offset=" + (offset + view.position()));
              }
            }
          }
          return path;
        });
  }

  /** With {@code data=journal} or fscrypt, ext4 silently serves direct reads from its cache. */
  private FileChannel openForReading(Path file) throws IOException {
    if (readOptions.contains(ExtendedOpenOption.DIRECT)) {
      Libc.dropCachedPages(file);
    }
    return FileChannel.open(file, readOptions);
  }

  @Override
  public WorkerThreads getReadThreads() {
    return new WorkerThreads(READ_THREAD_COUNT);
  }

  static <T> T run(String action, Path path, FileOperation<T> operation) {
    try {
      return operation.run(path);
    } catch (IOException e) {
      throw createException(action, path, e);
    }
  }

  static StorageException createException(String action, Path path, IOException cause) {
    return new StorageException(
        "Cannot %s: path=%s, cause=%s".formatted(action, path, cause), cause);
  }
}
