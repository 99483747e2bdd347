package io.lumen.storage;

import java.io.IOException;
import java.nio.file.Path;

/** A direct write, not an fsync, lacked the space to copy extents that its file shares. */
final class SharedExtentException extends StorageException {
  private static final long serialVersionUID = 1;

  SharedExtentException(Path file, long sharedBytes, IOException cause) {
    super(
        ("Cannot overwrite a file that shares extents with a reflink copy or a snapshot; delete that copy"
                + " or free space: path=%s, sharedBytes=%d, cause=%s")
            .formatted(file, sharedBytes, cause),
        cause);
  }
}
