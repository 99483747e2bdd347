package io.lumen.cutoff;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.Positions;
import java.nio.ByteBuffer;

/**
 * One home's records of a cut-off, from the requested position up to {@code end}.
 *
 * @param isHeld false if the home lacks those partitions; {@code end} is then a partition's start
 * @param isRefreshed whether the home has merged the others' open answers since its start
 * @param records a key has two if both its open entry and its live record may be its answer
 * @param laterVersions see {@link LaterVersions}
 * @param conflicts the records of the conflict space
 */
record Page(
    boolean isHeld,
    boolean isRefreshed,
    long end,
    ByteBuffer records,
    ByteBuffer laterVersions,
    ByteBuffer conflicts) {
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

  static Page createMissing(long end) {
    return new Page(false, false, end, Frame.EMPTY_BODY, Frame.EMPTY_BODY, Frame.EMPTY_BODY);
  }

  int getRecordBytes() {
    return records.limit() + laterVersions.limit() + conflicts.limit();
  }

  ByteSink encode() {
    var sink = new ByteSink(getRecordBytes() + 2 + Long.BYTES + 2 * Integer.BYTES);
    sink.putBoolean(isHeld).putBoolean(isRefreshed).putLong(end);
    sink.putInt(records.limit()).put(records);
    return sink.putInt(laterVersions.limit()).put(laterVersions).put(conflicts);
  }

  /** The page shares the bytes of {@code source}. */
  static Page decode(ByteSource source, Request request) {
    var page =
        new Page(
            source.getBoolean(),
            source.getBoolean(),
            source.getLong(),
            source.getSlice(source.getInt()),
            source.getSlice(source.getInt()),
            source.getRemainder());
    Positions.checkInterval(request.from(), page.end);
    return page;
  }
}
