package io.lumen.repair;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.storage.BackgroundBudget;
import io.lumen.storage.ChangePage;
import io.lumen.storage.RecordStore;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.stream.IntStream;
import org.agrona.collections.LongHashSet;

/** A source's reply to one request of a {@link ChangeFetcher}. */
final class ChangeReply {
  private final ByteSink reply;
  private final LongHashSet listedFingerprints;
  private final ChangeScan scan;
  private final int maxBytes;
  private int recordCount;

  /** Reads {@code request} up to its intervals. */
  ChangeReply(RecordStore store, ByteSource request, ByteSink reply) {
    this.reply = reply;
    Fingerprinter fingerprinter = Fingerprinter.decode(request);
    maxBytes = RepairSource.readMaxBytes(store, request);
    scan = new ChangeScan(store, fingerprinter, request.getLong(), request.getLong(), maxBytes);
    ByteBuffer fingerprints = request.getSlice(request.getInt());
    listedFingerprints = new LongHashSet(fingerprints.remaining() / Long.BYTES * 2);
    for (var source = new ByteSource(fingerprints); source.hasRemaining(); ) {
      listedFingerprints.add(source.getLong());
    }
  }

  int getRecordCount() {
    return recordCount;
  }

  long getScannedCount() {
    return scan.getChangedCount();
  }

  /** Appends the changed records that are not listed, and returns the position reached. */
  long appendRecords(long from, long to) {
    long position = from;
    while (position < to && !scan.isExhausted() && reply.getSize() < maxBytes) {
      ChangePage page = scan.collectPage(position, to);
      if (!listedFingerprints.isEmpty()) {
        removeListedRecords(page);
      }
      if (reply.getSize() + page.computeMaxBytes() > maxBytes) {
        return appendLowestPositions(page);
      }
      page.visitIndexes(true, index -> appendRecord(page, index));
      position = page.getEnd();
    }
    return position;
  }

  private void removeListedRecords(ChangePage page) {
    long[] fingerprints = scan.computeFingerprints(page);
    int[] missingIndexes = new int[fingerprints.length];
    int missingCount = 0;
    for (int index = 0; index < fingerprints.length; index++) {
      if (!listedFingerprints.contains(fingerprints[index])) {
        missingIndexes[missingCount++] = index;
      }
    }
    page.retainRecords(missingIndexes, missingCount);
  }

  /** Fills the reply. Returns the position of the first omitted record, or else the page's end. */
  private long appendLowestPositions(ChangePage page) {
    for (int index :
        IntStream.range(0, page.getCount())
            .boxed()
            .sorted(Comparator.comparingLong(page::getPosition))
            .toList()) {
      if (reply.getSize() >= maxBytes) {
        return page.getPosition(index);
      }
      appendRecord(page, index);
    }
    return page.getEnd();
  }

  private void appendRecord(ChangePage page, int index) {
    int startBytes = reply.getSize();
    page.appendRecord(index, reply);
    scan.addCost(reply.getSize() - startBytes - BackgroundBudget.SCAN_COST_BYTES);
    recordCount++;
  }
}
