package io.lumen.cli;

import io.lumen.client.LumenClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "delete",
    description = {
      "Remove a key's readings up to a sequence, and print the outcome.",
      "The value leaves all disks within 10 minutes. A higher sequence brings the key back."
    },
    footer = {"%nExample:", "  lumen delete meter-1"})
final class DeleteCommand implements Runnable {
  @Mixin ConnectionOptions connection;
  @Mixin Output output;

  @Parameters(index = "0", paramLabel = "KEY", description = "1 to 256 bytes.")
  String key;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "SEQUENCE",
      description = "0 to 2^63-1. Default: that of the current reading.")
  @Nullable Long sequence;

  @Override
  public void run() {
    try (LumenClient client = connection.connectClient()) {
      output.reportOutcome(sequence == null ? client.delete(key) : client.delete(key, sequence));
    }
  }
}
