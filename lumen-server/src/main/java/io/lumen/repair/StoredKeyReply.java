package io.lumen.repair;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Positions;
import io.lumen.protocol.ProtocolException;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.storage.RecordStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** A source's reply to one request of a {@link StoredKeyFetcher}. */
final class StoredKeyReply {
  /** A record in the table, which does not change until the reply is complete. */
  private record Successor(long position, ByteBuffer buffer, int offset) {}

  private final RecordStore store;
  private final ByteSource request;
  private final ByteSink reply;
  private final Fingerprinter fingerprinter;
  private final int maxBytes;
  private final int comparedCountOffset;
  private final RecordBatch listed = new RecordBatch();
  private int comparedCount;
  private int recordCount;

  /** Reads {@code request} up to its intervals. */
  StoredKeyReply(RecordStore store, ByteSource request, ByteSink reply) {
    this.store = store;
    this.request = request;
    this.reply = reply;
    fingerprinter = Fingerprinter.decode(request);
    maxBytes = RepairSource.readMaxBytes(store, request);
    comparedCountOffset = reply.getSize();
    reply.putInt(0).putBoolean(false);
  }

  int getRecordCount() {
    return recordCount;
  }

  /** Reads one interval's keys, appends their successors, and returns the position reached. */
  long appendRecords(long from, long to) {
    ByteBuffer versions = request.getSlice(request.getInt());
    List<Successor> successors = new ArrayList<>();
    int listedCount = 0;
    for (int offset = 0; offset < versions.limit(); listedCount += listed.getCount()) {
      offset = listed.wrapPrefix(versions, offset, versions.limit(), 0);
      findSuccessors(from, to, successors);
    }
    successors.sort(Comparator.comparingLong(Successor::position));
    int sentCount = 0;
    for (; sentCount < successors.size() && reply.getSize() < maxBytes; sentCount++) {
      Successor successor = successors.get(sentCount);
      Records.appendCopy(reply, successor.buffer(), successor.offset());
    }
    recordCount += sentCount;
    boolean isComplete = sentCount == successors.size();
    comparedCount +=
        isComplete ? listedCount : (int) ((long) listedCount * sentCount / successors.size());
    reply.getBuffer().putInt(comparedCountOffset, comparedCount);
    return isComplete ? to : successors.get(sentCount).position();
  }

  /** Another value of a listed version counts whatever its size, so that it is decided. */
  private void findSuccessors(long from, long to, List<Successor> successors) {
    store.lookUpInBackground(
        listed,
        (index, buffer, offset, _) -> {
          int maxRecordBytes = request.getInt();
          long position = Positions.compute(listed.getPartition(index), listed.getKeyHash(index));
          if (position < from || position >= to) {
            throw new ProtocolException(
                "A listed key is outside its interval: position=%d, from=%d, to=%d"
                    .formatted(position, from, to));
          } else if (buffer == null) {
            return;
          }
          ByteBuffer versions = listed.getBuffer();
          int listedOffset = listed.getOffset(index);
          int order = Records.compareIgnoringValues(buffer, offset, versions, listedOffset);
          if (order > 0 && Records.getSize(buffer, offset) > maxRecordBytes) {
            reply.getBuffer().put(comparedCountOffset + Integer.BYTES, (byte) 1);
          } else if (order > 0
              || (order == 0
                  && fingerprinter.computeValueHash(buffer, offset)
                      != Records.getValueHash(versions, listedOffset))) {
            successors.add(new Successor(position, buffer, offset));
          }
        });
  }
}
