package io.lumen.repair;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Records;
import io.lumen.protocol.VersionEncoder;
import io.lumen.storage.BackgroundBudget;
import io.lumen.storage.RecordStore;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;

/**
 * Continues a repair that has refused a record. A request lists each stored version, and the size
 * up to which its successor fits. The source looks up only those keys.
 *
 * <p>Invariant: the cost on both sides follows this node's data, as does the minimum rate, and not
 * the records that it refuses. See journal/bugs/erasure/full-home-fetches-refused-records.md.
 */
final class StoredKeyFetcher extends Fetcher {
  private static final int MAX_LISTED_BYTES = RepairSource.MAX_FETCH_BYTES / 2;

  private final RecordStore store;
  private final Fingerprinter fingerprinter;
  private long costBytesPerKey = BackgroundBudget.SCAN_COST_BYTES + Records.HEADER_BYTES;

  StoredKeyFetcher(
      RecordStore store,
      RecordReceiver receiver,
      Fingerprinter fingerprinter,
      ArrayDeque<Interval> queuedIntervals) {
    super(receiver, queuedIntervals);
    this.store = store;
    this.fingerprinter = fingerprinter;
  }

  @Override
  Exchange createExchange(int maxBytes) {
    return new StoredKeyExchange(maxBytes);
  }

  @Override
  int getLeafRecordCount() {
    return ChangeFetcher.LEAF_RECORDS;
  }

  private final class StoredKeyExchange extends FetchExchange {
    private long listedCount;
    private int requestBytes;

    StoredKeyExchange(int maxBytes) {
      super(maxBytes);
    }

    @Override
    public FrameType getType() {
      return FrameType.FETCH_STORED_KEYS;
    }

    @Override
    public long buildRequest(ByteSink request) {
      fingerprinter.encode(request).putInt(maxBytes);
      int maxListedCount =
          Math.clamp(maxBytes / costBytesPerKey, 1, RepairSource.MAX_FETCH_RECORDS);
      while (!queuedIntervals.isEmpty()
          && intervals.size() < RepairSource.MAX_INTERVALS
          && request.getSize() < maxBytes
          && listedCount < maxListedCount) {
        listInterval(request, (int) (maxListedCount - listedCount));
      }
      requestBytes = request.getSize();
      return listedCount;
    }

    private void listInterval(ByteSink request, int maxKeyCount) {
      Interval queued = queuedIntervals.removeFirst();
      long from = queued.from();
      long end = store.limitInterval(from, queued.to(), maxKeyCount, MAX_LISTED_BYTES);
      if (end < queued.to()) {
        queuedIntervals.addFirst(new Interval(end, queued.to()));
      }
      intervals.add(new Interval(from, end));
      VersionEncoder encoder = fingerprinter.getVersionEncoder();
      IntUnaryOperator sizeLimit = store.createSuccessorSizeLimit(receiver.getPurpose());
      var sizeLimits = new ByteSink();
      int start = request.putLong(from).putLong(end).putInt(0).getSize();
      store.visit(
          from,
          end,
          (buffer, offset, _) -> {
            encoder.appendVersion(request, buffer, offset);
            sizeLimits.putInt(sizeLimit.applyAsInt(Records.getSize(buffer, offset)));
            listedCount++;
          });
      request.getBuffer().putInt(start - Integer.BYTES, request.getSize() - start);
      request.put(sizeLimits.toBuffer());
    }

    @Override
    public void applyReply(ByteSource reply, Consumer<Boolean> completion) {
      Progress progress = readProgress(reply);
      int comparedCount = reply.getInt();
      if (reply.getBoolean()) {
        receiver.recordRefusedStoredKey();
      }
      ByteBuffer records = reply.getRemainder();
      if (listedCount > 0) {
        costBytesPerKey =
            BackgroundBudget.SCAN_COST_BYTES
                + requestBytes / listedCount
                + records.remaining() / Math.max(1, comparedCount);
      }
      storeRecords(records, progress, completion);
    }

    @Override
    public void requeueIntervals() {
      intervals.reversed().forEach(queuedIntervals::addFirst);
    }

    @Override
    void requeueRemainder(Progress progress) {
      super.requeueRemainder(progress);
      if (isWithinOnePosition(progress) && receiver.hasSkippedLatestRecords()) {
        receiver.recordRefusedStoredKey();
        skipFirstPosition();
      }
    }
  }
}
