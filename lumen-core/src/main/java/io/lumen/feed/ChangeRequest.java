package io.lumen.feed;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Positions;
import io.lumen.protocol.ProtocolException;
import java.nio.ByteBuffer;

/**
 * The body of LIST_CHANGES: one home's part of a page.
 *
 * @param hasValues whether the reply has records, and not only version entries
 */
@SuppressWarnings("ArrayRecordComponent")
public record ChangeRequest(
    long from, long to, long afterCommit, int maxCount, boolean hasValues, byte[] pattern) {
  /** The lists of a joint quorum's six homes still fit in one read request. */
  public static final int MAX_COUNT = Limits.MAX_REQUEST_RECORDS / 6;

  /** Throws {@link ProtocolException} if the request is malformed. */
  public static ChangeRequest decode(ByteSource source) {
    var request =
        new ChangeRequest(
            source.getLong(),
            source.getLong(),
            source.getLong(),
            source.getInt(),
            source.getBoolean(),
            source.getBytes());
    Positions.checkInterval(request.from, request.to);
    if (request.maxCount < 1
        || request.maxCount > MAX_COUNT
        || request.pattern.length > Limits.MAX_KEY_BYTES) {
      throw new ProtocolException(
          "Invalid request for changes: maxCount=%d, patternLength=%d"
              .formatted(request.maxCount, request.pattern.length));
    }
    return request;
  }

  ByteBuffer encode() {
    return new ByteSink()
        .putLong(from)
        .putLong(to)
        .putLong(afterCommit)
        .putInt(maxCount)
        .putBoolean(hasValues)
        .putBytes(pattern)
        .toBuffer();
  }
}
