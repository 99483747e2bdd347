package io.lumen.cutoff;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Positions;
import java.nio.ByteBuffer;

/**
 * One home's records of a cut-off, from the requested position up to {@code end}.
 *
 * @param isHeld false if the home lacks those partitions; {@code end} is then a partition's start
 * @param records a key has two if both its open entry and its live record may be its answer
 */
record Page(boolean isHeld, long end, ByteBuffer records) {
  /**
   * Asks for about {@code maxBytes} of the positions {@code [from, to)}.
   *
   * @param isResult whether it asks for the result, instead of the open answers
   */
  record Request(long time, boolean isResult, long from, long to, int maxBytes) {
    ByteBuffer encode() {
      var sink = new ByteSink().putLong(time).putBoolean(isResult);
      return sink.putLong(from).putLong(to).putInt(maxBytes).toBuffer();
    }

    static Request decode(ByteSource source) {
      var request =
          new Request(
              source.getLong(),
              source.getBoolean(),
              source.getLong(),
              source.getLong(),
              source.getInt());
      Positions.checkInterval(request.from, request.to);
      return request;
    }
  }

  static ByteSink encodeHeader(ByteSink sink, boolean isHeld, long end) {
    return sink.putBoolean(isHeld).putLong(end);
  }

  /** The page shares the bytes of {@code source}. */
  static Page decode(ByteSource source, Request request) {
    var page = new Page(source.getBoolean(), source.getLong(), source.getRemainder());
    Positions.checkInterval(request.from(), page.end);
    return page;
  }
}
