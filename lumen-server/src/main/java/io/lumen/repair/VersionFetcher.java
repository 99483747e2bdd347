package io.lumen.repair;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.ConflictRule;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.KeyedHash;
import io.lumen.protocol.Records;
import io.lumen.protocol.VersionEncoder;
import io.lumen.storage.BackgroundBudget;
import io.lumen.storage.RecordStore;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches below feature level 4, where a source may run release 0.3.0. A request lists every
 * version that this node holds in its intervals.
 */
final class VersionFetcher extends Fetcher {
  private static final int MAX_LISTED_RECORDS = RepairSource.MAX_FETCH_RECORDS / 2;
  static final int MAX_LISTED_BYTES = RepairSource.MAX_FETCH_BYTES / 2;

  private static final int MIN_INTERVAL_COUNT = 64;

  private final RecordStore store;
  private final @Nullable KeyedHash keyedHash;

  /** A source that is no home usually has no records, so listing versions to it would not pay. */
  private final boolean isSourceHome;

  /** A reply has ended within this position, and the source continues after the listed keys. */
  private long incompletePosition = -1;

  private long costBytesPerListedRecord = BackgroundBudget.SCAN_COST_BYTES;
  private int maxIntervalCount = 4 * MIN_INTERVAL_COUNT;

  VersionFetcher(
      RecordStore store,
      RecordReceiver receiver,
      @Nullable KeyedHash keyedHash,
      boolean isSourceHome) {
    super(receiver, new ArrayDeque<>());
    this.store = store;
    this.keyedHash = keyedHash;
    this.isSourceHome = isSourceHome;
  }

  @Override
  Exchange createExchange(int maxBytes) {
    return new VersionExchange(maxBytes);
  }

  @Override
  int getLeafRecordCount() {
    return 0;
  }

  @Override
  boolean allowsConcurrency() {
    return false;
  }

  private final class VersionExchange extends FetchExchange {
    private long listedCount;
    private int requestBytes;

    VersionExchange(int maxBytes) {
      super(maxBytes);
    }

    @Override
    public FrameType getType() {
      return keyedHash == null ? FrameType.FETCH_RECORDS : FrameType.FETCH_KEYED_RECORDS;
    }

    /** Sizes the request by the previous fetch, so that the reply can cover nearly all of it. */
    @Override
    public long buildRequest(ByteSink request) {
      (keyedHash == null ? request : keyedHash.encode(request)).putInt(maxBytes);
      int maxListedCount = Math.clamp(maxBytes / costBytesPerListedRecord, 1, MAX_LISTED_RECORDS);
      while (!queuedIntervals.isEmpty()
          && intervals.size() < maxIntervalCount
          && request.getSize() < MAX_LISTED_BYTES
          && listedCount < maxListedCount) {
        Interval interval = queuedIntervals.removeFirst();
        long from = interval.from();
        if (!isSourceHome && from != incompletePosition) {
          intervals.add(interval);
          request.putLong(from).putLong(interval.to()).putInt(0);
          continue;
        }
        long end = store.limitInterval(from, interval.to(), maxListedCount, MAX_LISTED_BYTES);
        if (end < interval.to()) {
          queuedIntervals.addFirst(new Interval(end, interval.to()));
        }
        intervals.add(new Interval(from, end));
        int start = request.putLong(from).putLong(end).putInt(0).getSize();
        store.visit(
            from,
            end,
            (buffer, offset, _) ->
                appendVersion(request, buffer, offset, from == incompletePosition));
        request.getBuffer().putInt(start - Integer.BYTES, request.getSize() - start);
        listedCount += store.countRecords(from, end);
      }
      requestBytes = request.getSize();
      return listedCount;
    }

    /**
     * Keeps the source from sending values that this node would not store.
     *
     * @param isResumed whether the request continues within a position, so that the source must
     *     omit the listed records to advance
     */
    private void appendVersion(ByteSink request, ByteBuffer buffer, int offset, boolean isResumed) {
      int entryOffset = request.getSize();
      (keyedHash == null ? VersionEncoder.PLAIN : keyedHash).appendVersion(request, buffer, offset);
      if (keyedHash == null
          && (isResumed || receiver.getConflictRule() == ConflictRule.PREFER_STORED)) {
        Records.setHighestCopyRank(request.getBuffer(), entryOffset);
      }
    }

    /** Within one position, the source would send refused records again, so none is omitted. */
    @Override
    public void applyReply(ByteSource reply, Consumer<Boolean> completion) {
      Progress progress = readProgress(reply);
      ByteBuffer records = reply.getRemainder();
      if (listedCount > 0) {
        costBytesPerListedRecord =
            BackgroundBudget.SCAN_COST_BYTES + (requestBytes + records.remaining()) / listedCount;
      }
      storeRecords(records, progress, !isWithinOnePosition(progress), completion);
    }

    @Override
    public void requeueIntervals() {
      queuedIntervals.addAll(intervals);
    }

    @Override
    void requeueRemainder(Progress progress) {
      int completedCount = progress.completedCount();
      if (completedCount < intervals.size() || completedCount == maxIntervalCount) {
        maxIntervalCount =
            Math.clamp(2L * completedCount, MIN_INTERVAL_COUNT, RepairSource.MAX_INTERVALS);
      }
      super.requeueRemainder(progress);
      if (isWithinOnePosition(progress)) {
        incompletePosition = progress.reachedPosition();
        if (receiver.hasSkippedLatestRecords()) {
          skipFirstPosition();
        }
      }
    }
  }
}
