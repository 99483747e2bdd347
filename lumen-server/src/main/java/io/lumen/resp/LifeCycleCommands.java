package io.lumen.resp;

import io.lumen.gateway.Backend;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** METER.DELETE and METER.RESET, in the form of {@link QueryCommands}. */
final class LifeCycleCommands {
  private LifeCycleCommands() {}

  static CompletableFuture<Consumer<ReplyWriter>> startDelete(
      Arguments arguments, Backend backend) {
    long sequence =
        arguments.getCount() == 1
            ? Records.ABSENT
            : arguments.parseNumber(1, "sequence", Long.MAX_VALUE);
    return backend
        .deleteKey(arguments.copyBytes(0), sequence)
        .thenApply(outcome -> writer -> Run.writeOutcome(outcome, writer));
  }

  static CompletableFuture<Consumer<ReplyWriter>> startReset(Arguments arguments, Backend backend) {
    return backend
        .resetKey(arguments.copyBytes(0))
        .thenApply(
            outcome ->
                outcome == Outcome.SAVED
                    ? writer -> writer.writeSimple("OK")
                    : writer -> Run.writeOutcome(outcome, writer));
  }
}
