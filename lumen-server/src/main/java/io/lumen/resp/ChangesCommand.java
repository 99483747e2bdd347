package io.lumen.resp;

import io.lumen.client.ChangePage;
import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.client.RecoveredException;
import io.lumen.feed.FeedFilter;
import io.lumen.gateway.Backend;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Records;
import io.lumen.ring.PartitionRange;
import io.lumen.routing.LifeCycleException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** METER.CHANGES: one page of the change feed. */
final class ChangesCommand {
  private static final int DEFAULT_COUNT = 500;

  private ChangesCommand() {}

  static CompletableFuture<Consumer<ReplyWriter>> start(Arguments arguments, Backend backend) {
    PartitionRange partitions = PartitionRange.ALL;
    byte[] pattern = null;
    int count = DEFAULT_COUNT;
    for (int index = 1; index < arguments.getCount(); index++) {
      switch (arguments.getKeyword(index)) {
        case "COUNT" -> count = (int) arguments.parseNumber(++index, "COUNT", Integer.MAX_VALUE);
        case "PARTITIONS" ->
            partitions =
                new PartitionRange(
                    (int) arguments.parseNumber(++index, "first partition", Partitions.COUNT - 1),
                    (int) arguments.parseNumber(++index, "last partition", Partitions.COUNT - 1));
        case "MATCH" -> {
          arguments.checkPresent(++index, "pattern");
          pattern = arguments.copyBytes(index);
        }
        default -> throw QueryCommands.refuseOption(arguments, index);
      }
    }
    return backend
        .readChanges(arguments.getText(0), FeedFilter.create(partitions, pattern), count)
        .handle(
            (page, failure) ->
                writer -> {
                  if (failure == null) {
                    writePage(page, writer);
                  } else {
                    writeFailure(LumenException.unwrap(failure), writer);
                  }
                });
  }

  private static void writePage(ChangePage page, ReplyWriter writer) {
    RecordList records = page.records();
    writer.writeArrayHeader(3).writeBulk(page.cursor()).writeArrayHeader(records.size());
    for (int index = 0; index < records.size(); index++) {
      writer
          .writeArrayHeader(4)
          .writeKey(records, index)
          .writeBulk(records.getVersion(index).toString())
          .writeDecimal(records.getReceiveTime(index));
      if (records.getSequence(index) == Records.ABSENT) {
        writer.writeNull('$');
      } else {
        writer.writeValue(records, index);
      }
    }
    writer.writeInteger(page.isRoundEnded() ? 1 : 0);
    records.release();
  }

  private static void writeFailure(Throwable cause, ReplyWriter writer) {
    switch (cause) {
      case RecoveredException recovered -> writer.writeError("RECOVERED " + recovered.getCursor());
      case LifeCycleException refusal -> writer.writeError("ERR " + refusal.getMessage());
      default -> writer.writeFailure(cause);
    }
  }
}
