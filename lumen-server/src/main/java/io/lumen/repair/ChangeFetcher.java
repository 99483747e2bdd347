package io.lumen.repair;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.lumen.peer.Watermark;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Positions;
import io.lumen.protocol.Records;
import io.lumen.storage.BackgroundBudget;
import io.lumen.storage.ChangePage;
import io.lumen.storage.ChangeReader;
import io.lumen.storage.RecordStore;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.agrona.collections.LongArrayList;

/**
 * Fetches the records that the source last changed between two watermarks. A request lists the
 * fingerprints of this node's own changes in that time, so that a write which reached both costs 8
 * bytes. Each interval is read once, however fast it is overwritten.
 *
 * <p>Invariant: the source omits a changed record only if this node has listed it. So the list
 * decides the cost, and never the result. See journal/decisions/watermarks.md.
 */
final class ChangeFetcher extends Fetcher {
  /** Once a pull has found missed writes, smaller intervals are likely to differ too. */
  static final int LEAF_RECORDS = 16_384;

  /** The most records of one sub-table, which has the finest stored digest. */
  private static final int SUB_TABLE_RECORDS = 1536;

  /** A {@link Progress}, and the source's microseconds. */
  private static final int REPLY_HEADER_BYTES = Integer.BYTES + Long.BYTES + Integer.BYTES;

  private static final int LISTING_COST_BYTES = Long.BYTES + BackgroundBudget.SCAN_COST_BYTES;

  /**
   * A list of 32 KiB costs about as much as the records that it saves: those which the two sides
   * have logged on different sides of a watermark.
   */
  private static final int MAX_SHORT_LIST_COUNT = 4096;

  private final RecordStore store;
  private final Fingerprinter fingerprinter;
  private final Watermark after;
  private final Watermark through;
  private final StoredKeyFetcher storedKeyFetcher;

  /** The records received so far of each position that exceeds a reply, stored or not. */
  private final Map<Long, LongArrayList> receivedByPosition = new HashMap<>();

  /**
   * Set if the list of all records is short, or once a reply has cost more than it. The source has
   * then logged old records again, by cleaning or by its own repair.
   */
  private boolean listsAllRecords;

  /** The positions that the latest exchange covered for each byte of its cost. */
  private double positionsPerByte = Positions.END;

  ChangeFetcher(
      RecordStore store,
      RecordReceiver receiver,
      Fingerprinter fingerprinter,
      Watermark after,
      Watermark through,
      long storedCount) {
    super(receiver, new ArrayDeque<>());
    storedKeyFetcher = new StoredKeyFetcher(store, receiver, fingerprinter, queuedIntervals);
    this.store = store;
    this.fingerprinter = fingerprinter;
    this.after = after;
    this.through = through;
    listsAllRecords = storedCount <= MAX_SHORT_LIST_COUNT;
  }

  @Override
  Exchange createExchange(int maxBytes) {
    return receiver.hasRefusedRepair()
        ? storedKeyFetcher.createExchange(maxBytes)
        : new ChangeExchange(maxBytes);
  }

  @Override
  int getLeafRecordCount() {
    return receiver.isRestoring() || store.getLiveTraffic().isIdle()
        ? LEAF_RECORDS
        : SUB_TABLE_RECORDS;
  }

  private final class ChangeExchange extends FetchExchange implements Exchange.Scan {
    private final ArrayDeque<Interval> unlistedIntervals = new ArrayDeque<>();
    private final ByteSink list = new ByteSink();
    private final ChangeScan scan;
    private long sourceNanos;

    ChangeExchange(int maxBytes) {
      super(maxBytes);
      int maxCostBytes = maxBytes / 4 * 3;
      scan =
          new ChangeScan(
              fingerprinter,
              listsAllRecords ? 0 : after.localCommit(),
              listsAllRecords ? Long.MAX_VALUE : through.localCommit(),
              maxCostBytes);
      takeIntervals();
    }

    private void takeIntervals() {
      long positionCount =
          Math.max(1, (long) (positionsPerByte * maxBytes * BackgroundBudget.TARGET_FRACTION));
      while (positionCount > 0
          && !queuedIntervals.isEmpty()
          && unlistedIntervals.size() < RepairSource.MAX_INTERVALS) {
        Interval queued = queuedIntervals.getFirst();
        long end = queued.from() + Math.min(positionCount, queued.countPositions());
        unlistedIntervals.add(removePrefix(queuedIntervals, end));
        positionCount -= end - queued.from();
      }
    }

    @Override
    public FrameType getType() {
      return FrameType.FETCH_CHANGES;
    }

    @Override
    public long getSourceNanos() {
      return sourceNanos;
    }

    /** Lists the fingerprints of the first intervals. */
    @Override
    public void accept(ChangeReader reader) {
      while (!unlistedIntervals.isEmpty()
          && intervals.size() < RepairSource.MAX_INTERVALS
          && !scan.isExhausted()) {
        Interval next = unlistedIntervals.getFirst();
        ChangePage page = scan.collectPage(reader, next.from(), next.to());
        list.ensureSpace(page.getCount() * Long.BYTES);
        for (long fingerprint : scan.computeFingerprints(page)) {
          list.putLong(fingerprint);
        }
        LongArrayList received = receivedByPosition.get(next.from());
        if (received != null) {
          received.forEachOrderedLong(list::putLong);
        }
        intervals.add(removePrefix(unlistedIntervals, page.getEnd()));
      }
    }

    @Override
    public long buildRequest(ByteSink request) {
      unlistedIntervals.reversed().forEach(queuedIntervals::addFirst);
      fingerprinter.encode(request).putInt(maxBytes);
      request.putLong(after.sourceCommit()).putLong(through.sourceCommit());
      request.putInt(list.getSize()).put(list.toBuffer());
      list.release();
      intervals.forEach(interval -> request.putLong(interval.from()).putLong(interval.to()));
      return scan.getCostBytes() / BackgroundBudget.SCAN_COST_BYTES;
    }

    @Override
    public FetchedRecords findRecords(ByteBuffer reply) {
      int start = Math.min(REPLY_HEADER_BYTES, reply.limit());
      fetched.records = reply.slice(start, reply.limit() - start).order(reply.order());
      return fetched;
    }

    @Override
    public void applyReply(ByteSource reply, Consumer<Boolean> completion) {
      Progress progress = readProgress(reply);
      sourceNanos = MICROSECONDS.toNanos(reply.getInt());
      ByteBuffer records = reply.getRemainder();
      int recordBytes = records.remaining();
      LongArrayList received = new LongArrayList();
      if (isWithinOnePosition(progress)) {
        for (int offset = 0; offset < records.limit(); ) {
          int size = Records.checkRecord(records, offset, records.limit(), 0);
          received.addLong(fingerprinter.computeFingerprint(records, offset));
          offset += size;
        }
      }
      storeRecords(
          records,
          progress,
          hasSucceeded -> {
            if (hasSucceeded) {
              updatePositionsPerByte(progress, recordBytes);
            }
            if (hasSucceeded && !received.isEmpty()) {
              receivedByPosition
                  .computeIfAbsent(progress.reachedPosition(), _ -> new LongArrayList())
                  .addAll(received);
            }
            completion.accept(hasSucceeded);
          });
      long unusedBytes = records.limit() - fetched.loggedBytes;
      listsAllRecords |=
          2 * unusedBytes > maxBytes && unusedBytes > LISTING_COST_BYTES * scan.getStoredCount();
    }

    /** The same request is repeated, or a full node would seem to advance between its records. */
    @Override
    public void requeueIntervals() {
      intervals.reversed().forEach(queuedIntervals::addFirst);
    }

    private void updatePositionsPerByte(Progress progress, int recordBytes) {
      List<Interval> completed = intervals.subList(0, progress.completedCount());
      double positionCount = Interval.countPositions(completed.stream());
      long costBytes = 1 + recordBytes + scan.getCostBytes();
      if (completed.size() < intervals.size()) {
        positionCount += progress.reachedPosition() - intervals.get(completed.size()).from();
        costBytes = Math.max(recordBytes, maxBytes);
      }
      positionsPerByte = Math.max(1, positionCount) / costBytes;
    }
  }
}
