package io.lumen.backup;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/** Writes one export to a file or a stream. */
public final class Exporter {
  private final ExportSource source;
  private final RecordEncoder encoder;
  private volatile @Nullable ExportWriter writer;

  public Exporter(ExportSource source, RecordEncoder encoder) {
    this.source = source;
    this.encoder = encoder;
  }

  /** Returns the records written so far. Callable from any thread. */
  public long getRecordCount() {
    ExportWriter startedWriter = writer;
    return startedWriter == null ? 0 : startedWriter.getRecordCount();
  }

  /**
   * Exports to a file that only its owner may read. The name appears, or its old content is
   * replaced, only once the export is complete and durable.
   */
  public void exportToFile(Path file) throws IOException {
    Path target = Files.exists(file) ? file.toRealPath() : file.toAbsolutePath();
    Path directory = target.resolveSibling(".").toRealPath();
    Path partial = Files.createTempFile(directory, target.getFileName() + ".", ".partial");
    partial.toFile().deleteOnExit();
    try {
      try (FileChannel channel = FileChannel.open(partial, StandardOpenOption.WRITE)) {
        exportTo(Channels.newOutputStream(channel));
        channel.force(true);
      }
      Files.move(partial, target, StandardCopyOption.ATOMIC_MOVE);
      try (FileChannel channel = FileChannel.open(directory)) {
        channel.force(true);
      }
    } finally {
      Files.deleteIfExists(partial);
    }
  }

  /** Exports to a stream, and does not close it. */
  public void exportTo(OutputStream output) throws IOException {
    var newWriter = new ExportWriter(encoder, output);
    writer = newWriter;
    source.writeRecords(newWriter);
    newWriter.writeEnd();
  }
}
