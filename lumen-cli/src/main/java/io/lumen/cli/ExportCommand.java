package io.lumen.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lumen.backup.ClusterSource;
import io.lumen.backup.DirectorySource;
import io.lumen.backup.ExportSource;
import io.lumen.backup.Exporter;
import io.lumen.backup.KeyFile;
import io.lumen.backup.KeyListSource;
import io.lumen.backup.RecordEncoder;
import io.lumen.backup.Selection;
import io.lumen.client.LumenClient;
import io.lumen.storage.DirectoryReader;
import io.lumen.topology.DirectoryDamage;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "export",
    description = {
      "Write the latest reading of every key to a CSV or JSON Lines file.",
      "This is the backup. FILE appears, or is replaced, only when the export is complete."
    },
    footer = {
      "%nExamples:",
      "  lumen export readings.csv",
      "  lumen export --cutoff 2027-01-10T00:00+01:00 --match 'north-*' bills.csv",
      "  lumen export --directory /var/lib/lumen node.jsonl",
      "  lumen export --format jsonl | zstd > readings.jsonl.zst"
    })
final class ExportCommand implements Callable<Integer> {
  private static final int MAX_PARALLELISM = 128;

  /**
   * Each parallel scan holds one page, for which a home lists at most 2 MiB of records. They are in
   * the heap as the result, whose buffer grows by copying, and decoded.
   */
  private static final long HEAP_BYTES_PER_SCAN = 24 << 20;

  /** If standard output is redirected to a file, a rename onto its link would replace that file. */
  private static final Set<Path> STANDARD_OUTPUT_PATHS =
      Set.of(
          TransferOptions.STANDARD_STREAM,
          Path.of("/dev/stdout"),
          Path.of("/dev/fd/1"),
          Path.of("/proc/self/fd/1"));

  @Mixin ConnectionOptions connection;
  @Mixin TransferOptions transfer;
  @Mixin Output output;

  @Parameters(arity = "0..1", paramLabel = "FILE", description = "Default: standard output.")
  Path file = TransferOptions.STANDARD_STREAM;

  @Option(
      names = "--parallelism",
      paramLabel = "N",
      description = "Partition ranges to scan at once; lower is gentler. Default: 16.")
  int parallelism = 16;

  @Option(
      names = "--spreadsheet",
      description = "Put an apostrophe before every CSV cell, so that 007 stays text in Excel.")
  boolean isForSpreadsheet;

  @Option(
      names = "--directory",
      paramLabel = "DIR",
      description =
          "Export the data directory of a stopped node instead of a cluster. It stays unchanged.")
  @Nullable Path directory;

  @Option(
      names = "--cutoff",
      paramLabel = "TIME",
      description = "Export the readings of this closed cut-off, such as 2027-01-10T00:00+01:00.")
  @Nullable Instant cutoffTime;

  @Option(
      names = "--match",
      paramLabel = "GLOB",
      description = "Export only the keys that match, with *, ? and [a-z]. The nodes select them.")
  @Nullable String pattern;

  @Option(
      names = "--keys",
      paramLabel = "KEY_FILE",
      description =
          "Export only the keys in this file, or in standard input for -: one on each line, in double quotes if it ends with a space, comma or semicolon.")
  @Nullable Path keyFile;

  private final AtomicLong conflictCount = new AtomicLong();

  @Override
  public Integer call() throws IOException {
    if (parallelism < 1 || parallelism > MAX_PARALLELISM) {
      throw new CommandException(
          "--parallelism must be 1 to %d, but is %d".formatted(MAX_PARALLELISM, parallelism));
    }
    if (output.isJson() && STANDARD_OUTPUT_PATHS.contains(file)) {
      throw new CommandException("--json needs a FILE; for JSON records, use --format jsonl");
    }
    var encoder = new RecordEncoder(transfer.chooseFormat(file), isForSpreadsheet);
    if (directory != null && cutoffTime != null) {
      throw new CommandException("--cutoff needs a running cluster, so it excludes --directory");
    }
    var selection = new Selection(cutoffTime, pattern, keyFile == null ? null : readKeys(keyFile));
    if (directory != null) {
      exportDirectory(directory, selection, encoder);
    } else if (selection.hasKeyList()) {
      exportKeys(selection, encoder);
    } else {
      exportCluster(selection, encoder);
    }
    if (conflictCount.get() > 0) {
      throw new CommandException(
          "The export lacks the keys named above, whose version has two values; write a higher version of each: keyCount="
              + conflictCount);
    }
    return ExitCode.OK;
  }

  private SequencedSet<String> readKeys(Path path) throws IOException {
    if (path.equals(TransferOptions.STANDARD_STREAM)) {
      return KeyFile.readKeys(System.in, "standard input");
    } else if (Files.isDirectory(path)) {
      throw new CommandException(path + " is a directory, but --keys must be a file");
    } else if (Files.isRegularFile(file) && Files.isSameFile(path, file)) {
      throw new CommandException("the export would replace its key file " + path);
    }
    try (InputStream input = Files.newInputStream(path)) {
      return KeyFile.readKeys(input, path.toString());
    }
  }

  private void exportKeys(Selection selection, RecordEncoder encoder) throws IOException {
    try (LumenClient client = connection.connectClient()) {
      var source = new KeyListSource(client, selection, transfer.retryTimeout);
      exportRecords(source, encoder);
      List<String> absentKeys = source.getAbsentKeys();
      if (!absentKeys.isEmpty()) {
        output.printProgress(
            "Listed keys without a reading: %,d, such as '%s'."
                .formatted(absentKeys.size(), Output.escapeText(absentKeys.getFirst())));
      }
    }
  }

  private void exportCluster(Selection selection, RecordEncoder encoder) throws IOException {
    int scanCount =
        Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_SCAN, 1, parallelism);
    try (var source =
        new ClusterSource(connection::connectClient, selection, scanCount, transfer.retryTimeout)) {
      String failure = cutoffTime == null ? null : source.selectReadablePartitions();
      if (failure != null
          && !STANDARD_OUTPUT_PATHS.contains(file)
          && !TransferOptions.isStream(file)) {
        // FILE may be an earlier, complete export, and so the last copy of the other partitions.
        file = file.resolveSibling("partial-" + file.getFileName());
      }
      exportRecords(source, encoder);
      if (failure != null) {
        throw new CommandException(
            "The export to %s lacks some partitions, because %s".formatted(file, failure));
      }
    }
  }

  /** A damaged directory may hold a key's last copy, so its readable records are exported. */
  private void exportDirectory(Path path, Selection selection, RecordEncoder encoder)
      throws IOException {
    output.printProgress("Reading the log of %s".formatted(path));
    try (var reader = DirectoryReader.open(path, DirectoryReader.DEFAULT_MEMORY_LIMIT_BYTES)) {
      DirectorySource.PartitionReader partitions =
          (partition, visitor) ->
              reader.visitPartition(
                  partition, (buffer, offset, _) -> visitor.accept(buffer, offset));
      exportRecords(new DirectorySource(partitions, selection, reader.isConverted()), encoder);

      String damage = DirectoryDamage.findUnrepairedDamage(reader);
      if (damage != null) {
        throw new CommandException(
            "The export can be imported, but lacks the records of damaged commits: " + damage);
      }
    }
  }

  private void exportRecords(ExportSource source, RecordEncoder encoder) throws IOException {
    source.setConflictListener(
        key -> {
          conflictCount.incrementAndGet();
          output.printProgress("CONFLICT " + Output.escapeBytes(key));
        });
    var exporter = new Exporter(source, encoder);
    long startNanos = System.nanoTime();

    TransferOptions.runWithProgress(
        output,
        () ->
            "Exported %,d records (%.0f%%)"
                .formatted(exporter.getRecordCount(), 100 * source.getFinishedFraction()),
        () -> writeFile(exporter));
    printSummary(source, exporter.getRecordCount(), (System.nanoTime() - startNanos) / 1e9);
  }

  private void writeFile(Exporter exporter) throws IOException {
    if (STANDARD_OUTPUT_PATHS.contains(file)) {
      // System.out would hide a failed write.
      exporter.exportTo(new FileOutputStream(FileDescriptor.out));
    } else if (TransferOptions.isStream(file)) {
      try (OutputStream stream = Files.newOutputStream(file)) {
        exporter.exportTo(stream);
      }
    } else {
      exporter.exportToFile(file);
    }
  }

  private void printSummary(ExportSource source, long recordCount, double seconds) {
    String summary = "Exported %,d records in %.1f s.".formatted(recordCount, seconds);
    if (output.isJson()) {
      ObjectNode json =
          Output.createObject().put("record_count", recordCount).put("seconds", seconds);
      json.put("conflict_count", conflictCount.get());
      if (source instanceof KeyListSource listed) {
        json.put("absent_key_count", listed.getAbsentKeys().size());
      }
      output.printResult(json, () -> summary);
    } else {
      output.printProgress(summary);
    }
  }
}
