package io.lumen.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lumen.client.LumenClient;
import io.lumen.client.LumenException;
import io.lumen.protocol.Outcome;

/** Prints the outcome of one write, and throws {@link LumenException} unless it is acknowledged. */
final class WriteReport {
  private WriteReport() {}

  static void printOutcome(Output output, LumenClient client, String key, Outcome outcome) {
    printOutcome(output, client, key, outcome, Output.createObject(), outcome.name());
  }

  /**
   * {@code details} has the further fields of the JSON form, and {@code text} is the other form.
   */
  static void printOutcome(
      Output output,
      LumenClient client,
      String key,
      Outcome outcome,
      ObjectNode details,
      String text) {
    output.printResult(
        Output.createObject().put("outcome", outcome.name()).setAll(details), () -> text);
    if (outcome == Outcome.STALE_GENERATION) {
      throw new LumenException(outcome, outcome.getDescription() + describeVersion(client, key));
    } else if (!outcome.isAcknowledged()) {
      throw new LumenException(outcome);
    }
  }

  private static String describeVersion(LumenClient client, String key) {
    try {
      return ": version=" + client.getVersion(key);
    } catch (LumenException e) {
      return "; reading its version failed: " + e.getMessage();
    }
  }
}
