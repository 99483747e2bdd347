package io.lumen.storage;

import java.io.IOException;
import java.nio.file.Path;

/** A direct write, not an fsync, lacked space, as for extents that are or were shared. */
final class SharedExtentException extends StorageException {
  private static final long serialVersionUID = 1;

  SharedExtentException(Path file, long sharedBytes, IOException cause) {
    super(
        ("An overwrite needs new blocks, as after a reflink copy or a snapshot, even a deleted one;"
                + " free space on the volume: path=%s, sharedBytes=%d, cause=%s")
            .formatted(file, sharedBytes, cause),
        cause);
  }
}
