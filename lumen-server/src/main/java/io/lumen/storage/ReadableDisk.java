package io.lumen.storage;

import io.lumen.network.WorkerThreads;
import java.nio.ByteBuffer;
import java.util.SortedMap;

/** Read access to the files of a data directory. Its methods throw {@link StorageException}. */
public interface ReadableDisk {
  /** Returns the file's path, for messages. */
  String getPath(String fileName);

  /**
   * Returns the size in bytes of each of the store's files, by name. It throws rather than omit
   * one.
   */
  SortedMap<String, Long> listFiles();

  /** Returns the size of one of the files of {@link #listFiles}, or 0 if it is absent. */
  default long getFileSize(String fileName) {
    return listFiles().getOrDefault(fileName, 0L);
  }

  /** Returns the whole content of a small file, from the device. */
  byte[] readFile(String fileName);

  /** Fills the remaining bytes of {@code target} from the device. */
  void read(String fileName, long offset, ByteBuffer target);

  /** Returns the threads that may call {@link #read} ahead of a replay. */
  default WorkerThreads getReadThreads() {
    return WorkerThreads.NONE;
  }
}
