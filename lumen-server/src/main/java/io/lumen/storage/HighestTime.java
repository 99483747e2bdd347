package io.lumen.storage;

import io.lumen.network.Scheduler;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Positions;
import io.lumen.protocol.Records;
import java.util.concurrent.TimeUnit;

/** An upper bound of the times of a store's live records, in Unix seconds. */
public final class HighestTime {
  private static final String METADATA_KEY = "highest-time";
  private static final int STEP_RECORDS = 4096;
  private static final long STEP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private final IntervalQueries intervals;
  private final MetadataTable metadata;
  private final CommitLog log;
  private final Scheduler eventLoop;
  private long unixSeconds;
  private long storedUnixSeconds = -1;

  /** The highest time that the current scan has found, or that was stored since it began. */
  private long scannedUnixSeconds;

  private boolean isScanning;

  /** Scans the table unless the log has a bound and {@code isLogIntact}. */
  HighestTime(
      IntervalQueries intervals,
      MetadataTable metadata,
      CommitLog log,
      Scheduler eventLoop,
      boolean isLogIntact) {
    this.intervals = intervals;
    this.metadata = metadata;
    this.log = log;
    this.eventLoop = eventLoop;
    byte[] stored = metadata.get(METADATA_KEY);
    if (stored == null || !isLogIntact) {
      scanInterval(0, Positions.END);
    } else {
      storedUnixSeconds = new ByteSource(stored).getLong();
      unixSeconds = storedUnixSeconds;
    }
  }

  public long getUnixSeconds() {
    return unixSeconds;
  }

  /** Starts to lower the bound to the present records, of which a wrong clock's may be gone. */
  public void startScan() {
    if (!isScanning) {
      isScanning = true;
      scannedUnixSeconds = 0;
      runScanStep(0);
    }
  }

  void addTime(long time) {
    unixSeconds = Math.max(unixSeconds, time);
    scannedUnixSeconds = Math.max(scannedUnixSeconds, time);
  }

  /** Adds the bound to the open commit, if it has changed and release 0.3.0 cannot outdate it. */
  void flushBound() {
    if (unixSeconds != storedUnixSeconds && log.isConverted()) {
      storedUnixSeconds = unixSeconds;
      metadata.put(METADATA_KEY, new ByteSink(Long.BYTES).putLong(unixSeconds).toArray());
    }
  }

  private void runScanStep(long from) {
    if (log.isStopped()) {
      return;
    }
    long end = intervals.limit(from, Positions.END, STEP_RECORDS, Long.MAX_VALUE);
    scanInterval(from, end);
    if (end < Positions.END) {
      eventLoop.schedule(STEP_DELAY_NANOS, () -> runScanStep(end));
    } else {
      unixSeconds = scannedUnixSeconds;
      isScanning = false;
    }
  }

  private void scanInterval(long from, long to) {
    intervals.visit(
        from, to, 0, (buffer, offset, _) -> addTime(Records.getReceiveTime(buffer, offset)));
  }
}
