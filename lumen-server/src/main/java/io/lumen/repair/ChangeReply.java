package io.lumen.repair;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Records;
import io.lumen.storage.BackgroundBudget;
import io.lumen.storage.RecordStore;
import java.nio.ByteBuffer;
import org.agrona.collections.LongHashSet;

/** A source's reply to one request of a {@link ChangeFetcher}. */
final class ChangeReply {
  private final ByteSink reply;
  private final Fingerprinter fingerprinter;
  private final LongHashSet listedFingerprints;
  private final ChangeScan scan;
  private final int maxBytes;
  private int maxReplyBytes;
  private long omittedPosition = Long.MAX_VALUE;
  private int recordCount;

  /** Reads {@code request} up to its intervals. */
  ChangeReply(RecordStore store, ByteSource request, ByteSink reply) {
    this.reply = reply;
    fingerprinter = Fingerprinter.decode(request);
    maxBytes = RepairSource.readMaxBytes(store, request);
    scan = new ChangeScan(store, request.getLong(), request.getLong(), maxBytes);
    ByteBuffer fingerprints = request.getSlice(request.getInt());
    listedFingerprints = new LongHashSet(fingerprints.remaining() / Long.BYTES * 2);
    for (var source = new ByteSource(fingerprints); source.hasRemaining(); ) {
      listedFingerprints.add(source.getLong());
    }
  }

  int getRecordCount() {
    return recordCount;
  }

  /** Appends the changed records that are not listed, and returns the position reached. */
  long appendRecords(long from, long to) {
    long position = from;
    while (position < Math.min(to, omittedPosition) && !scan.isExhausted()) {
      maxReplyBytes = reply.getSize() + maxBytes;
      position = scan.visitPage(position, to, maxBytes, this::appendRecord);
    }
    return Math.min(position, omittedPosition);
  }

  private void appendRecord(ByteBuffer buffer, int offset, long unusedCommit) {
    if (!listedFingerprints.isEmpty()
        && listedFingerprints.contains(fingerprinter.computeFingerprint(buffer, offset))) {
      return;
    }
    if (reply.getSize() < maxReplyBytes) {
      Records.appendCopy(reply, buffer, offset);
      scan.addCost(Records.getSize(buffer, offset) - BackgroundBudget.SCAN_COST_BYTES);
      recordCount++;
    } else {
      omittedPosition = RepairSource.computePosition(buffer, offset);
    }
  }
}
