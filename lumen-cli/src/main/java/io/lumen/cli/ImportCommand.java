package io.lumen.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lumen.backup.BackupException;
import io.lumen.backup.ImportSummary;
import io.lumen.backup.Importer;
import io.lumen.backup.ReadingParser;
import io.lumen.client.LumenClient;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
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

  @Option(
      names = "--trust-generations",
      description =
          "Also merge rows with reset counts (generations 1 to 31), and rows of an unconverted"
              + " directory. For a file of this cluster, if that has had no recover since.")
  boolean trustsGenerations;

  @Override
  public Integer call() throws IOException {
    boolean isStandardInput = file.equals(TransferOptions.STANDARD_STREAM);
    String sourceName = isStandardInput ? "standard input" : file.toString();
    var parser =
        new ReadingParser(sourceName, transfer.chooseFormat(file), charset, columns.toMapping());
    try (InputStream input = isStandardInput ? System.in : Files.newInputStream(file);
        LumenClient client = connection.connectClient()) {
      var importer = new Importer(client, parser, trustsGenerations, transfer.retryTimeout);
      ImportSummary summary = importer.getSummary();
      String total = TransferOptions.isStream(file) ? "" : " of %,d".formatted(checkFile(importer));

      try {
        TransferOptions.runWithProgress(
            output,
            () -> "Imported %,d%s records".formatted(summary.getRecordCount(), total),
            () -> importer.importFrom(input, output::printProgress));
      } catch (BackupException e) {
        throw new CommandException(
            "%s. Only %,d records were imported; it is safe to import the file again."
                .formatted(e.getMessage(), summary.getRecordCount()));
      }
      printSummary(summary);
    }
    return ExitCode.OK;
  }

  /** Returns the file's record count. */
  private long checkFile(Importer importer) throws IOException {
    try {
      TransferOptions.runWithProgress(
          output,
          () -> "Checked %,d records".formatted(importer.getCheckedCount()),
          () -> importer.checkFile(file));
    } catch (BackupException e) {
      throw new CommandException(e.getMessage() + ". Nothing was imported.");
    }
    return importer.getCheckedCount();
  }

  private void printSummary(ImportSummary summary) {
    ObjectNode json =
        Output.createObject()
            .put("record_count", summary.getRecordCount())
            .put("saved_count", summary.getSavedCount())
            .put("superseded_count", summary.getSupersededCount())
            .put("conflict_count", summary.getConflictCount());
    output.printResult(
        json,
        () ->
            "Imported %,d records: %,d saved, %,d superseded by a higher version, %,d in conflict."
                .formatted(
                    summary.getRecordCount(),
                    summary.getSavedCount(),
                    summary.getSupersededCount(),
                    summary.getConflictCount()));
    if (summary.getConflictCount() > 0) {
      throw new CommandException(
          "The rows in conflict were not imported; see docs/operations/backup.md#conflicts.\n"
              + String.join("\n", summary.describeConflicts()));
    }
  }
}
