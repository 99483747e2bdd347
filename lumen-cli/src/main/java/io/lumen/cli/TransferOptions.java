package io.lumen.cli;

import io.lumen.backup.FileFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin of export and import. */
final class TransferOptions {
  /** The file name that stands for standard input or output. */
  static final Path STANDARD_STREAM = Path.of("-");

  interface Work {
    void run() throws IOException;
  }

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "csv or jsonl. Default: by the file's extension, and csv for a stream.")
  @Nullable FileFormat format;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "Stop retrying a failed request after this long, such as 10m. Default: 60s.")
  Duration retryTimeout = Duration.ofSeconds(60);

  FileFormat chooseFormat(Path file) {
    if (Files.isDirectory(file)) {
      throw new CommandException(file + " is a directory, but FILE must be a file");
    }
    FileFormat chosen = format != null ? format : FileFormat.findByExtension(file.toString());
    if (chosen == null && !isStream(file)) {
      throw new CommandException(
          "%s does not end in .csv or .jsonl; add --format csv or --format jsonl".formatted(file));
    }
    return chosen == null ? FileFormat.CSV : chosen;
  }

  /** Returns whether the file is a pipe or device, which cannot be reread or renamed. */
  static boolean isStream(Path file) {
    return file.equals(STANDARD_STREAM) || (Files.exists(file) && !Files.isRegularFile(file));
  }

  /** Runs the work, and prints its progress every second. */
  @SuppressWarnings("FutureReturnValueIgnored") // Closing the executor cancels the task.
  static void runWithProgress(Output output, Supplier<String> progress, Work work)
      throws IOException {
    try (var timer = Executors.newSingleThreadScheduledExecutor()) {
      timer.scheduleWithFixedDelay(
          () -> output.printProgress(progress.get()), 1, 1, TimeUnit.SECONDS);
      work.run();
    }
  }
}
