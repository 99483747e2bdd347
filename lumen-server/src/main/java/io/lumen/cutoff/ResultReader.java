package io.lumen.cutoff;

import io.lumen.peer.Call;
import io.lumen.peer.NodeContext;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.CutoffScan;
import io.lumen.protocol.Frame;
import io.lumen.protocol.GlobPattern;
import io.lumen.protocol.Positions;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.protocol.Status;
import io.lumen.ring.Cutoff;
import io.lumen.ring.Ring;
import io.lumen.storage.KeySpace;
import io.lumen.storage.LookupVisitor;
import io.lumen.storage.NativeRecordBatch;
import io.lumen.storage.RecordVisitor;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Answers reads and scans of cut-offs.
 *
 * <p>Invariant: it answers only for a partition whose attempt is final, and of which this home has
 * every record. All homes then give the same answer, so none needs a quorum.
 */
final class ResultReader {
  /** A reply has up to twice this, or else the records of one position. */
  private static final int MAX_REPLY_BYTES = 256 << 10;

  /** Bounds the time for which a page with few matching keys holds the event loop. */
  private static final int MAX_SCANNED_RECORDS = 16_384;

  private final NodeContext context;
  private final LocalCutoffs cutoffs;
  private final RecordBatch keys = new NativeRecordBatch();
  private final ByteSink output = new ByteSink();

  ResultReader(NodeContext context, LocalCutoffs cutoffs) {
    this.context = context;
    this.cutoffs = cutoffs;
  }

  /** Replies with the records of the first keys, up to one that this home cannot answer. */
  void handleRead(Call call, Frame frame) {
    var source = new ByteSource(frame.body());
    long time = source.getLong();
    keys.wrapVersions(source.getRemainder());
    call.caller().getAudit().observeRead(keys);
    LocalCutoff local = admitRequest(call, time, keys.getPartition(0));
    if (local == null) {
      return;
    }
    output.clear();
    var lookup = new Lookup(local);
    KeySpace space = context.store.getSpaces().findSpace(local.getResultSpaceId());
    if (space != null) {
      space.lookUp(keys, lookup);
    } else {
      for (int index = 0; index < keys.getCount(); index++) {
        lookup.visit(index, null, 0, 0);
      }
    }
    call.reply(output.toBuffer());
  }

  /** Replies with the position reached, the record count, and the records. */
  void handleScan(Call call, Frame frame) {
    CutoffScan scan = CutoffScan.decode(new ByteSource(frame.body()));
    LocalCutoff local = admitRequest(call, scan.time(), Positions.getPartition(scan.from()));
    if (local == null) {
      return;
    }
    long to = Math.min(scan.to(), PartitionSets.findRunEnd(local.resultPartitions, scan.from()));
    KeySpace space = context.store.getSpaces().findSpace(local.getResultSpaceId());
    output.clear().putLong(0).putInt(0);
    var filter = new ScanFilter(scan);
    long position = space == null ? to : scan.from();
    while (space != null && position < to && !filter.isPageFull()) {
      long end = space.limitInterval(position, to, filter.computeStepCount(), MAX_REPLY_BYTES);
      space.visit(position, end, filter);
      position = end;
    }
    output.getBuffer().putLong(0, position).putInt(Long.BYTES, filter.matchCount);
    call.reply(output.toBuffer());
  }

  /** Returns the cut-off if this home may answer for the partition, and otherwise replies. */
  private @Nullable LocalCutoff admitRequest(Call call, long time, int partition) {
    Ring ring = context.currentRing.getRing();
    Cutoff cutoff = ring == null ? null : ring.getCutoffs().findCutoff(time);
    LocalCutoff local = cutoffs.findCutoff(time);
    if (ring == null) {
      call.reply(Status.UNKNOWN_EPOCH);
    } else if (cutoff == null) {
      call.refuse(Cutoff.describeAbsence(time));
    } else if (!isFinal(cutoff, partition)) {
      call.refuse(cutoff.describeState(context.scheduler.getUnixMillis()));
    } else if (local == null || !hasResult(local, partition)) {
      call.reply(Status.NOT_VOTING);
    } else {
      return local;
    }
    return null;
  }

  private static boolean isFinal(Cutoff cutoff, int partition) {
    return cutoff.isReadable(partition);
  }

  private static boolean hasResult(LocalCutoff local, int partition) {
    return local.resultPartitions.get(partition);
  }

  private final class Lookup implements LookupVisitor {
    final LocalCutoff local;
    boolean hasEnded;

    Lookup(LocalCutoff local) {
      this.local = local;
    }

    @Override
    public void visit(int index, @Nullable ByteBuffer stored, int offset, long commit) {
      hasEnded |= output.getSize() > MAX_REPLY_BYTES || !hasResult(local, keys.getPartition(index));
      if (hasEnded) {
        return;
      } else if (stored == null) {
        Records.appendAbsent(output, keys.getBuffer(), keys.getOffset(index));
      } else {
        Records.appendCopy(output, stored, offset);
      }
    }
  }

  private final class ScanFilter implements RecordVisitor {
    final CutoffScan scan;
    final GlobPattern pattern;
    int scannedCount;
    int matchCount;

    ScanFilter(CutoffScan scan) {
      this.scan = scan;
      pattern = new GlobPattern(scan.pattern());
    }

    boolean isPageFull() {
      return matchCount >= scan.count()
          || scannedCount >= MAX_SCANNED_RECORDS
          || output.getSize() >= MAX_REPLY_BYTES;
    }

    /** Returns how many more records should fill the page, at the rate of matches so far. */
    int computeStepCount() {
      long count = (long) (scan.count() - matchCount) * (scannedCount + 1) / (matchCount + 1);
      return Math.clamp(count, 1, MAX_SCANNED_RECORDS - scannedCount);
    }

    @Override
    public void visit(ByteBuffer buffer, int offset, long commit) {
      scannedCount++;
      if ((scan.isExport() || !Records.isTombstone(buffer, offset))
          && pattern.matchesRecord(buffer, offset)) {
        Records.appendCopy(output, buffer, offset);
        matchCount++;
      }
    }
  }
}
