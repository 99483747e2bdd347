package io.lumen.cli;

import io.lumen.client.LumenClient;
import io.lumen.protocol.Outcome;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "reset",
    description = {
      "Forget a key's reading and sequence, so that any sequence is saved next.",
      "Needs the admin role. Stop the old writer first, and repeat a reset that timed out."
    },
    footer = {"%nExample:", "  lumen reset meter-1"})
final class ResetCommand implements Callable<Integer> {
  @Mixin ConnectionOptions connection;
  @Mixin Output output;

  @Parameters(paramLabel = "KEY", description = "1 to 256 bytes. A key can be reset 31 times.")
  String key;

  @Override
  public Integer call() {
    try (LumenClient client = connection.connectClient()) {
      client.reset(key);
    }
    output.printResult(Output.createObject().put("outcome", Outcome.SAVED.name()), () -> "OK");
    return 0;
  }
}
