package io.lumen.cli;

import io.lumen.client.LumenClient;
import io.lumen.protocol.Generations;
import io.lumen.protocol.Outcome;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "reset",
    description = {
      "Raise a key to a new generation. That erases its reading, and refuses older generations.",
      "Its writer must name the generation from then on. Repeating a reset changes nothing."
    },
    footer = {"%nExample:", "  lumen reset meter-1 $(date +%%s%%3N)"})
final class ResetCommand implements Runnable {
  @Mixin ConnectionOptions connection;
  @Mixin Output output;

  @Parameters(index = "0", paramLabel = "KEY", description = "1 to 256 bytes.")
  String key;

  @Parameters(
      index = "1",
      paramLabel = "GENERATION",
      description = "The time of the meter swap, in Unix milliseconds.")
  long generation;

  @Override
  public void run() {
    Generations.checkReset(generation);
    try (LumenClient client = connection.connectClient()) {
      Outcome outcome = client.reset(key, generation);
      WriteReport.printOutcome(
          output,
          client,
          key,
          outcome,
          Output.createObject(),
          outcome == Outcome.SAVED ? "OK" : outcome.name());
    }
  }
}
