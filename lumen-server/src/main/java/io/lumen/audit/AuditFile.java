package io.lumen.audit;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.lumen.storage.Libc;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/**
 * The file at {@code path}, and its predecessors {@code path.1}, {@code path.2} and so on. Each
 * call opens the file by its name, so another program may move or delete it at any time. See
 * journal/decisions/audit-log.md for why no logging library does this.
 *
 * @param fileCount the number of files, the current one included
 */
record AuditFile(Path path, long maxFileBytes, int fileCount) {
  /** Creates the file. On a full volume, it leaves that to a later {@link #appendLines}. */
  void prepareFile() throws IOException {
    if (Files.exists(path, LinkOption.NOFOLLOW_LINKS)
        && !Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS)) {
      throw new IOException("it must be a regular file, because rotation renames it");
    }
    try {
      openChannel().close();
    } catch (IOException e) {
      if (!Libc.isOutOfSpace(e)) {
        throw e;
      }
    }
  }

  /** Appends all of {@code lines}, or nothing. */
  void appendLines(ByteBuffer lines) throws IOException {
    if (Files.exists(path) && Files.size(path) + lines.remaining() > maxFileBytes) {
      rotateFiles();
    }
    try (FileChannel channel = openChannel()) {
      long size = channel.size();
      try {
        channel.position(size);
        ByteBuffer lastByte = ByteBuffer.allocate(1);
        if (size > 0 && channel.read(lastByte, size - 1) == 1 && lastByte.get(0) != '\n') {
          // A power loss has truncated the last line.
          channel.write(ByteBuffer.wrap(new byte[] {'\n'}));
        }
        while (lines.hasRemaining()) {
          channel.write(lines);
        }
      } catch (IOException e) {
        channel.truncate(size);
        throw e;
      }
    }
  }

  void syncFile() throws IOException {
    try (FileChannel channel = openChannel()) {
      channel.force(false);
    }
  }

  private void rotateFiles() throws IOException {
    syncFile();
    for (int index = fileCount - 1; index > 0; index--) {
      if (Files.exists(getPath(index - 1))) {
        Files.move(getPath(index - 1), getPath(index), ATOMIC_MOVE);
      }
    }
  }

  private Path getPath(int index) {
    return index == 0 ? path : Path.of(path + "." + index);
  }

  private FileChannel openChannel() throws IOException {
    return FileChannel.open(
        path,
        Set.of(CREATE, READ, WRITE),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-r-----")));
  }
}
