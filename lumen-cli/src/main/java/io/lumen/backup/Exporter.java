package io.lumen.backup;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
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
    AtomicFiles.replaceFile(file, this::exportTo);
  }

  /** Exports to a stream, and does not close it. */
  public void exportTo(OutputStream output) throws IOException {
    var newWriter = new ExportWriter(encoder, output);
    writer = newWriter;
    source.writeRecords(newWriter);
    newWriter.writeEnd();
  }
}
