package io.lumen.storage;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One process's exclusive access to the files of a data directory.
 *
 * <p>Blocking methods throw {@link StorageException}. Those that change the directory are atomic,
 * and durable when they return. Asynchronous methods report on the event loop.
 */
public interface Disk extends ReadableDisk, AutoCloseable {
  /** The alignment of every offset and length in {@link #read} and {@link #commit}. */
  int BLOCK_BYTES = 4096;

  /** An overwrite of existing blocks with the remaining bytes of {@code data}. */
  record Write(String fileName, long offset, ByteBuffer data) {}

  /** Returns a value that survives restarts, and differs in a file-level copy of the directory. */
  String getFingerprint();

  /** Returns whether this or an earlier release took {@code fingerprint} from this directory. */
  default boolean hasFingerprint(String fingerprint) {
    return fingerprint.equals(getFingerprint());
  }

  /** Returns how many more bytes the file system could allocate. */
  long getUsableBytes();

  /**
   * Creates or replaces a small file.
   *
   * @throws DiskFullException if there is no space; the file is then unchanged
   */
  void writeFile(String fileName, byte[] content);

  /**
   * Creates a file that reads as zeros and whose blocks are allocated.
   *
   * @throws DiskFullException if there is no space; the directory is then unchanged
   */
  void allocateFile(String fileName, long sizeBytes);

  /**
   * Allocates the blocks that a sparse or reflink copy lacks, and returns the bytes that did not
   * fit.
   */
  default long allocateHoles(String fileName) {
    return 0;
  }

  /**
   * Renames a file.
   *
   * @throws DiskFullException if there is no space; the directory is then unchanged
   */
  void renameFile(String fileName, String newFileName);

  void deleteFile(String fileName);

  /** Overwrites whole blocks, which no commit is writing, with zeros. It is not atomic. */
  void zeroRange(String fileName, long offset, long lengthBytes);

  /** Like {@link #zeroRange}, with the data of {@code write}. */
  void overwriteBlocks(Write write);

  /** Makes an earlier process's writes to the file durable. Only before the first commit. */
  void syncFile(String fileName);

  /**
   * Writes and fsyncs asynchronously, then passes null or the failure to {@code completion}. The
   * caller keeps the buffers unchanged until then, and starts one commit at a time. It fails if a
   * written file has been deleted, replaced or truncated. It waits for the space that an overwrite
   * of shared extents needs.
   */
  void commit(List<Write> writes, Consumer<@Nullable Throwable> completion);

  /**
   * Runs blocking reads and directory changes without delaying the event loop or commits. It
   * repeats {@code operation} while an overwrite of shared extents in it lacks space.
   */
  void runInBackground(Runnable operation, Consumer<@Nullable Throwable> completion);

  /** Releases the directory. No completion is reported afterwards. */
  @Override
  void close();
}
