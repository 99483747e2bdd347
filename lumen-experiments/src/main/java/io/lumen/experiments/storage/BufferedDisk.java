package io.lumen.experiments.storage;

import io.lumen.storage.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Commits through the page cache. It lost to direct I/O: see journal/decisions/storage-engine.md.
 */
record BufferedDisk(Disk disk) implements Disk {
  @Override
  public void commit(List<Write> writes, Consumer<@Nullable Throwable> completion) {
    disk.runInBackground(() -> writes.forEach(this::writeAndSync), completion);
  }

  private void writeAndSync(Write write) {
    Path path = Path.of(getPath(write.fileName()));
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
      for (ByteBuffer view = write.data().slice(); view.hasRemaining(); ) {
        channel.write(view, write.offset() + view.position());
      }
      channel.force(false);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public String getPath(String fileName) {
    return disk.getPath(fileName);
  }

  @Override
  public String getFingerprint() {
    return disk.getFingerprint();
  }

  @Override
  public long getUsableBytes() {
    return disk.getUsableBytes();
  }

  @Override
  public SortedMap<String, Long> listFiles() {
    return disk.listFiles();
  }

  @Override
  public byte[] readFile(String fileName) {
    return disk.readFile(fileName);
  }

  @Override
  public void writeFile(String fileName, byte[] content) {
    disk.writeFile(fileName, content);
  }

  @Override
  public void allocateFile(String fileName, long sizeBytes) {
    disk.allocateFile(fileName, sizeBytes);
  }

  @Override
  public void renameFile(String fileName, String newFileName) {
    disk.renameFile(fileName, newFileName);
  }

  @Override
  public void deleteFile(String fileName) {
    disk.deleteFile(fileName);
  }

  @Override
  public void read(String fileName, long offset, ByteBuffer target) {
    disk.read(fileName, offset, target);
  }

  @Override
  public void syncFile(String fileName) {
    disk.syncFile(fileName);
  }

  @Override
  public void runInBackground(Runnable operation, Consumer<@Nullable Throwable> completion) {
    disk.runInBackground(operation, completion);
  }

  @Override
  public void close() {
    disk.close();
  }

  @Override
  public void overwriteBlocks(Write write) {
    disk.overwriteBlocks(write);
  }

  @Override
  public void zeroRange(String fileName, long offset, long lengthBytes) {
    throw new UnsupportedOperationException("The experiment deletes no record");
  }
}
