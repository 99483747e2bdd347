package io.lumen.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lumen.backup.BackupException;
import io.lumen.backup.ClusterWriter;
import io.lumen.backup.Importer;
import io.lumen.backup.ReadingParser;
import io.lumen.client.LumenClient;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "import",
    description = {
      "Write the records of a CSV or JSON Lines file with key, sequence and value.",
      "The whole file is checked first. Newer readings are kept, so it is safe to repeat."
    },
    footer = {
      "%nExamples:",
      "  lumen import readings.csv",
      "  lumen import usage.csv --key-column meter --value-column kwh \\",
      "      --sequence-column date,time --time-format 'dd/MM/yyyy HH:mm'",
      "  zstdcat readings.jsonl.zst | lumen import --format jsonl -"
    })
final class ImportCommand implements Callable<Integer> {
  @Mixin ConnectionOptions connection;
  @Mixin TransferOptions transfer;
  @Mixin ColumnOptions columns;
  @Mixin Output output;

  @Parameters(paramLabel = "FILE", description = "The file, or - for standard input.")
  Path file = TransferOptions.STANDARD_STREAM;

  @Option(
      names = "--charset",
      paramLabel = "NAME",
      description = "The character set of a file with no byte order mark. Default: UTF-8.")
  Charset charset = UTF_8;

  /** Whether {@link #checkFile} has found a row above generation 0. */
  private boolean hasResetKeys;

  @Override
  public Integer call() throws IOException, InterruptedException {
    boolean isStandardInput = file.equals(TransferOptions.STANDARD_STREAM);
    String sourceName = isStandardInput ? "standard input" : file.toString();
    var parser =
        new ReadingParser(sourceName, transfer.chooseFormat(file), charset, columns.toMapping());
    try (InputStream input = isStandardInput ? System.in : Files.newInputStream(file);
        LumenClient client = connection.connectClient()) {
      var writer = new ClusterWriter(client);
      var importer = new Importer(writer::writeRecords, _ -> true, transfer.retryTimeout);
      String total =
          TransferOptions.isStream(file) ? "" : " of %,d".formatted(checkFile(parser, importer));

      try {
        TransferOptions.runWithProgress(
            output,
            () -> "Imported %,d%s records".formatted(importer.getSummary().getRecordCount(), total),
            () -> {
              if (hasResetKeys) {
                try (InputStream firstPass = Files.newInputStream(file)) {
                  importer.importResetKeys(firstPass, parser);
                }
              }
              importer.importFrom(input, parser, output::printProgress);
            });
      } catch (BackupException e) {
        throw new CommandException(
            "%s. Only %,d records were imported; it is safe to import the file again."
                .formatted(e.getMessage(), importer.getSummary().getRecordCount()));
      }
      printSummary(importer.getSummary());
    }
    return ExitCode.OK;
  }

  /** Parses the whole file, so that a malformed one imports nothing; returns its record count. */
  private long checkFile(ReadingParser parser, Importer importer) throws IOException {
    var recordCount = new AtomicLong();
    try (InputStream input = Files.newInputStream(file)) {
      TransferOptions.runWithProgress(
          output,
          () -> "Checked %,d records".formatted(recordCount.get()),
          () ->
              parser.parse(
                  input,
                  notice -> {},
                  (record, _) -> {
                    recordCount.incrementAndGet();
                    hasResetKeys |= record.generation() > 0;
                    importer.registerReset(record);
                  }));
    } catch (BackupException e) {
      throw new CommandException(e.getMessage() + ". Nothing was imported.");
    }
    return recordCount.get();
  }

  private void printSummary(Importer.Summary summary) {
    ObjectNode json =
        Output.createObject()
            .put("record_count", summary.getRecordCount())
            .put("saved_count", summary.savedCount())
            .put("superseded_count", summary.supersededCount())
            .put("conflict_count", summary.conflictCount());
    output.printResult(
        json,
        () ->
            "Imported %,d records: %,d saved, %,d superseded by a higher sequence, %,d in conflict."
                .formatted(
                    summary.getRecordCount(),
                    summary.savedCount(),
                    summary.supersededCount(),
                    summary.conflictCount()));
    if (summary.conflictCount() > 0) {
      throw new CommandException(
          "CONFLICT: the sequence is already stored with a different value; first on lines "
              + summary.firstConflictLines()
              + ". For a reset key, it can also mean that the times do not show which reading is the new meter's. The stored one was kept; see docs/operations/backup.md.");
    }
  }
}
