package io.lumen.resp;

import io.lumen.client.RecordList;
import io.lumen.gateway.Backend;
import io.lumen.protocol.Generations;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** METER.DELETE, METER.VERSION and METER.RESET, in the form of {@link QueryCommands}. */
final class LifeCycleCommands {
  private LifeCycleCommands() {}

  static CompletableFuture<Consumer<ReplyWriter>> startDelete(
      Arguments arguments, Backend backend) {
    KeyVersion deletion = KeyVersion.parseWritten("version", arguments.getText(1));
    return backend
        .deleteKey(arguments.copyBytes(0), deletion)
        .thenApply(result -> writer -> writer.writeResult(result));
  }

  static CompletableFuture<Consumer<ReplyWriter>> startVersionRead(
      Arguments arguments, Backend backend) {
    return backend
        .readEach(new RecordList().addKey(arguments.copyBytes(0)))
        .thenApply(
            read -> {
              String version = read.getVersion(0).toString();
              read.records().release();
              return writer -> writer.writeBulk(version);
            });
  }

  static CompletableFuture<Consumer<ReplyWriter>> startReset(Arguments arguments, Backend backend) {
    return backend
        .resetKey(arguments.copyBytes(0), parseResetGeneration(arguments))
        .thenApply(
            result ->
                result.outcome() == Outcome.SAVED
                    ? writer -> writer.writeSimple("OK")
                    : writer -> writer.writeResult(result));
  }

  private static long parseResetGeneration(Arguments arguments) {
    try {
      long generation = arguments.parseNumber(1, "generation", Generations.MAX);
      Generations.checkReset(generation);
      return generation;
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          e.getMessage() + Command.METER_RESET.describeArguments(), e);
    }
  }
}
