package io.lumen.feed;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Positions;
import io.lumen.protocol.Records;
import java.nio.ByteBuffer;

/**
 * One home's reply to LIST_CHANGES: the durable entries of the positions before {@code end} that
 * have changed.
 *
 * @param commit every change up to it is listed, or was covered by the request's commit
 * @param isFull whether the limits on its size have ended it
 */
record ChangeList(
    int homeIndex,
    boolean hasValues,
    long end,
    long commit,
    boolean isFull,
    ByteBuffer entries,
    int entryCount) {
  /** Copies the reply, or throws {@link ProtocolException} if it is malformed. */
  static ChangeList decode(int homeIndex, ChangeRequest request, ByteBuffer reply) {
    var source = new ByteSource(reply);
    long end = source.getLong();
    Positions.checkInterval(request.from(), end);
    long commit = source.getLong();
    boolean isFull = source.getBoolean();
    ByteBuffer remainder = source.getRemainder();
    ByteBuffer entries = new ByteSink(remainder.remaining()).put(remainder).toBuffer();
    int entryCount = 0;
    for (int offset = 0; offset < entries.limit(); entryCount++) {
      offset += Records.checkRecord(entries, offset, entries.limit(), 0);
    }
    return new ChangeList(
        homeIndex,
        request.hasValues(),
        Math.min(end, request.to()),
        commit,
        isFull,
        entries,
        entryCount);
  }
}
