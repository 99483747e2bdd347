package io.lumen.storage;

/** An allocation that failed for lack of space, changed nothing, and may be retried. */
public final class DiskFullException extends StorageException {
  private static final long serialVersionUID = 1;

  public DiskFullException(String path, long sizeBytes) {
    super("No space left on device: path=%s, sizeBytes=%d".formatted(path, sizeBytes));
  }
}
