package io.lumen.resp;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.gateway.Backend;
import io.lumen.protocol.Records;
import io.lumen.routing.LifeCycleException;
import io.lumen.routing.ReadResult;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The option {@code CUTOFF time}. Invalid arguments throw {@link IllegalArgumentException}. */
final class CutoffCommands {
  static final String OPTION = "CUTOFF";

  private CutoffCommands() {}

  /**
   * No write changes a closed cut-off, so such a read is a query, and takes no part in a pipeline.
   */
  static boolean isCutoffRead(Command command, Arguments arguments) {
    return command == Command.METER_GET && arguments.getCount() > 1;
  }

  /**
   * Throws {@link IllegalArgumentException} if a read of several keys seems to name a cut-off. It
   * would take the option for two further keys, and return live readings.
   */
  static void checkNoOption(Command command, Arguments arguments) {
    for (int index = 0; !command.isWrite() && index < arguments.getCount() - 1; index++) {
      if (arguments.getLength(index) == OPTION.length()
          && arguments.getKeyword(index).equals(OPTION)
          && arguments.getKeyword(index + 1).matches("\\d+|\\d{4}-\\d\\d-\\d\\d.*")) {
        throw new IllegalArgumentException(
            "this command takes only keys; send METER.GET key CUTOFF time for each key");
      }
    }
  }

  static long parseTime(Arguments arguments, int index) {
    return arguments.parseNumber(index, "CUTOFF time", Long.MAX_VALUE);
  }

  static CompletableFuture<Consumer<ReplyWriter>> startRead(Arguments arguments, Backend backend) {
    if (!arguments.getKeyword(1).equals(OPTION)) {
      throw new IllegalArgumentException(
          "wrong number of arguments for 'meter.get' command; send METER.GET key [CUTOFF time]");
    }
    return replyToRefusal(
        backend
            .readCutoff(parseTime(arguments, 2), new RecordList().addKey(arguments.copyBytes(0)))
            .thenApply(ReadResult::getRecordsOrThrow)
            .thenApply(records -> writer -> writeReading(records, writer)));
  }

  private static void writeReading(RecordList records, ReplyWriter writer) {
    if (records.getSequence(0) == Records.ABSENT) {
      writer.writeNull('*');
    } else {
      writer.writeArrayHeader(2).writeDecimal(records.getSequence(0)).writeValue(records, 0);
    }
  }

  /** Turns the failure for a cut-off that is not closed into an error reply. */
  static CompletableFuture<Consumer<ReplyWriter>> replyToRefusal(
      CompletableFuture<Consumer<ReplyWriter>> reply) {
    return reply.exceptionallyCompose(
        failure ->
            LumenException.unwrap(failure) instanceof LifeCycleException refusal
                ? CompletableFuture.completedFuture(
                    writer -> writer.writeError("ERR " + refusal.getMessage()))
                : CompletableFuture.failedFuture(failure));
  }
}
