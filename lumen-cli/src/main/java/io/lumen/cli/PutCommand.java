package io.lumen.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lumen.client.LumenClient;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import java.time.OffsetDateTime;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "put",
    description = {
      "Write one reading and print the outcome.",
      "Exits 0 on SAVED and SUPERSEDED. Put -- before a key or value that begins with a dash."
    },
    footer = {
      "%nExamples:",
      "  lumen put meter-1 42 '230.1 V'",
      "  lumen put meter-1 1799539200000:1 '229.8 V'"
    })
final class PutCommand implements Runnable {
  @Mixin ConnectionOptions connection;
  @Mixin Output output;

  @Parameters(index = "0", paramLabel = "KEY", description = "1 to 256 bytes.")
  String key;

  @Parameters(
      index = "1",
      paramLabel = "VERSION",
      description =
          "SEQUENCE (0 to 2^63-1), or GENERATION:SEQUENCE after a meter swap. The highest wins.")
  String versionText;

  @Parameters(index = "2", paramLabel = "VALUE", description = "Up to 65,536 bytes.")
  String value;

  @Option(
      names = "--time",
      paramLabel = "TIME",
      description =
          "The time of the reading, such as 2027-01-10T00:00+01:00. Default: its arrival.")
  @Nullable OffsetDateTime time;

  @Override
  public void run() {
    KeyVersion version = KeyVersion.parseWritten("VERSION", versionText);
    try (LumenClient client = connection.connectClient()) {
      byte[] bytes = value.getBytes(UTF_8);
      Outcome outcome =
          time == null
              ? client.put(key, version.generation(), version.sequence(), bytes)
              : client.put(key, version.generation(), version.sequence(), time.toInstant(), bytes);
      WriteReport.printOutcome(output, client, key, outcome);
    }
  }
}
