package io.lumen.mirror;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.regex.Matcher;

/** A command of the manual, which runs as a process until it is closed. */
final class GuideCommand implements AutoCloseable {
  private final Process process;
  private final Path outputFile;

  /**
   * Starts the line of {@code page} that begins with {@code prefix}, in {@code directory}.
   *
   * @param replacements of the page's addresses
   */
  GuideCommand(Path directory, String page, String prefix, Map<String, String> replacements)
      throws IOException {
    String line =
        Files.readAllLines(Path.of("../docs", page)).stream()
            .map(String::strip)
            .filter(it -> it.startsWith(prefix))
            .findFirst()
            .orElseThrow();
    for (Map.Entry<String, String> replacement : replacements.entrySet()) {
      line = line.replace(replacement.getKey(), replacement.getValue());
    }
    outputFile = Files.createTempFile(directory, "output", null);
    process =
        createBuilder(line)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
  }

  static ProcessBuilder createBuilder(String line) {
    String launcher =
        "\"$JAVA\" --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow --add-opens=java.base/jdk.internal.misc=ALL-UNNAMED -Xmx512m io.lumen.cli.LumenCommand";
    var builder =
        new ProcessBuilder(
            "bash",
            "-c",
            "exec "
                + line.replaceFirst("^lumen", Matcher.quoteReplacement(launcher))
                    .replaceFirst("^curl", "curl --silent"));
    builder.environment().put("JAVA", ProcessHandle.current().info().command().orElseThrow());
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return builder;
  }

  String readOutput() throws IOException {
    return Files.readString(outputFile);
  }

  void waitForOutput(String... parts) {
    await()
        .atMost(Duration.ofSeconds(90))
        .untilAsserted(() -> assertThat(readOutput()).containsSubsequence(parts));
  }

  int waitForExit() throws InterruptedException {
    assertThat(process.waitFor(90, SECONDS)).isTrue();
    return process.exitValue();
  }

  /** Kills the process. */
  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
