package io.lumen.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lumen.client.LumenClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "put",
    description = {
      "Write one reading and print the outcome.",
      "Exits 0 on SAVED and SUPERSEDED. Put -- before a key or value that begins with a dash."
    },
    footer = {"%nExample:", "  lumen put meter-1 42 '230.1 V'"})
final class PutCommand implements Runnable {
  @Mixin ConnectionOptions connection;
  @Mixin Output output;

  @Parameters(index = "0", paramLabel = "KEY", description = "1 to 256 bytes.")
  String key;

  @Parameters(index = "1", paramLabel = "SEQUENCE", description = "0 to 2^63-1; the highest wins.")
  long sequence;

  @Parameters(index = "2", paramLabel = "VALUE", description = "Up to 65,536 bytes.")
  String value;

  @Override
  public void run() {
    try (LumenClient client = connection.connectClient()) {
      output.reportOutcome(client.put(key, sequence, value.getBytes(UTF_8)));
    }
  }
}
