package io.lumen.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lumen.client.LumenClient;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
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

  @Override
  public void run() {
    KeyVersion version = KeyVersion.parseWritten("VERSION", versionText);
    try (LumenClient client = connection.connectClient()) {
      Outcome outcome =
          client.put(key, version.generation(), version.sequence(), value.getBytes(UTF_8));
      WriteReport.printOutcome(output, client, key, outcome);
    }
  }
}
