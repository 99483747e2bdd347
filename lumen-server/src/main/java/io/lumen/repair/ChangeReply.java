package io.lumen.repair;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.ProtocolException;
import io.lumen.storage.BackgroundBudget;
import io.lumen.storage.ChangePage;
import io.lumen.storage.ChangeReader;
import io.lumen.storage.RecordStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.agrona.collections.LongHashSet;

/** A source's reply to one request of a {@link ChangeFetcher}. Any thread may fill it. */
final class ChangeReply implements Consumer<ChangeReader> {
  private static final int INITIAL_BYTES = 1 << 10;

  private final ByteSink reply = new ByteSink(INITIAL_BYTES, true).putInt(0).putLong(0);
  private final int timeOffset = reply.reserve(Integer.BYTES);
  private final ByteBuffer listBytes;
  private final List<Interval> intervals = new ArrayList<>();
  private final ChangeScan scan;
  private final int maxBytes;
  private int recordCount;

  ChangeReply(RecordStore store, ByteSource request) {
    Fingerprinter fingerprinter = Fingerprinter.decode(request);
    maxBytes = RepairSource.readMaxBytes(store, request);
    scan = new ChangeScan(fingerprinter, request.getLong(), request.getLong(), maxBytes);
    listBytes = request.getSlice(request.getInt());
    if (listBytes.remaining() % Long.BYTES != 0) {
      throw new ProtocolException("Invalid fetch request: listBytes=" + listBytes.remaining());
    }
    while (request.hasRemaining()) {
      if (intervals.size() == RepairSource.MAX_INTERVALS) {
        throw new ProtocolException("Too many intervals: limit=" + RepairSource.MAX_INTERVALS);
      }
      intervals.add(new Interval(request.getLong(), request.getLong()));
    }
  }

  List<Interval> getIntervals() {
    return intervals;
  }

  ByteSink getSink() {
    return reply;
  }

  /** Sets the time since the request's arrival. */
  void setSourceNanos(long nanos) {
    long micros = TimeUnit.NANOSECONDS.toMicros(nanos);
    reply.getBuffer().putInt(timeOffset, Math.clamp(micros, 0, Integer.MAX_VALUE));
  }

  int getRecordCount() {
    return recordCount;
  }

  long getScannedCount() {
    return scan.getChangedCount();
  }

  @Override
  public void accept(ChangeReader reader) {
    var listedFingerprints = new LongHashSet(listBytes.remaining() / Long.BYTES * 2);
    for (var source = new ByteSource(listBytes); source.hasRemaining(); ) {
      listedFingerprints.add(source.getLong());
    }
    int completedCount = 0;
    for (Interval interval : intervals) {
      long end = appendRecords(reader, listedFingerprints, interval.from(), interval.to());
      if (end < interval.to()) {
        reply.getBuffer().putLong(Integer.BYTES, end);
        break;
      }
      completedCount++;
    }
    reply.getBuffer().putInt(0, completedCount);
  }

  /** Appends the changed records that are not listed, and returns the position reached. */
  private long appendRecords(
      ChangeReader reader, LongHashSet listedFingerprints, long from, long to) {
    long position = from;
    while (position < to && !scan.isExhausted() && reply.getSize() < maxBytes) {
      ChangePage page = scan.collectPage(reader, position, to);
      if (!listedFingerprints.isEmpty()) {
        removeListedRecords(page, listedFingerprints);
      }
      long pageBytes = page.computeMaxBytes();
      reply.ensureSpace((int) Math.min(pageBytes, maxBytes - reply.getSize()));
      if (reply.getSize() + pageBytes > maxBytes) {
        return appendLowestPositions(page);
      }
      page.visitIndexes(true, index -> appendRecord(page, index));
      position = page.getEnd();
    }
    return position;
  }

  private void removeListedRecords(ChangePage page, LongHashSet listedFingerprints) {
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
