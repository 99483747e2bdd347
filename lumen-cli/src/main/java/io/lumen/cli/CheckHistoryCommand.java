package io.lumen.cli;

import io.lumen.bench.Workload;
import io.lumen.history.HistoryChecker;
import io.lumen.history.HistoryChecker.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "check-history",
    description = {
      "Check a record of what clients sent and got against each promise.",
      "A line has eight tab-separated fields: start and end in nanoseconds, client, kind (write,"
          + " read, delete, reset, silent or inspect), key, version, a hexadecimal 32-bit hash of"
          + " the value, and the outcome."
    },
    showDefaultValues = true,
    footer = {"%nExample:", "  lumen check-history faults/history.tsv"})
final class CheckHistoryCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", arity = "1..*", description = "Histories that share one clock.")
  List<Path> files = List.of();

  @Option(
      names = "--min-success-percent",
      paramLabel = "P",
      description = "Fail if fewer of the writes, or of the reads, succeeded.")
  double minSuccessPercent = HistoryChecker.DEFAULT_MIN_SUCCESS_PERCENT;

  @Option(
      names = "--existing-data",
      description = "Keys may start with older, unrecorded versions.")
  boolean hasExistingData;

  @Mixin Output output;

  @Override
  public Integer call() throws IOException {
    Workload.checkRange("--min-success-percent", minSuccessPercent, 0, 100);
    var checker = new HistoryChecker();
    for (Path file : files) {
      output.printProgress("reading " + file);
      checker.addFile(file);
    }
    Verdict verdict = checker.checkRules(minSuccessPercent, hasExistingData);
    Reports.printReport(output, verdict.createReport());
    Reports.failOnViolations(output, "violations", verdict.getViolationCount(), verdict.examples());
    return 0;
  }
}
