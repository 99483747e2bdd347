package io.lumen.metrics;

import io.lumen.protocol.Outcome;
import io.lumen.quorum.RequestMetrics;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;

/**
 * The counters of one node since it started, with those that Java clients have reported to it. Only
 * its event loop reads or writes them.
 */
public final class NodeStatistics implements RequestMetrics {
  private static final int SIGNIFICANT_DIGITS = 1;

  /** From a caller's request to its answer, weighted by record count. */
  public final Histogram writeLatencyMicros = new Histogram(SIGNIFICANT_DIGITS);

  public final Histogram readLatencyMicros = new Histogram(SIGNIFICANT_DIGITS);
  public final Histogram commitLatencyMicros = new Histogram(SIGNIFICANT_DIGITS);

  /** Records that callers read, and those that this node wrote back as coordinator. */
  public long readCount;

  public long writeBackCount;
  public long failedReadCount;

  /** Read batches that were also sent to a further home, because a vote was late. */
  public long hedgedReadCount;

  /** Records and keys that were sent again, as hedges or retries. */
  public long resentCount;

  /** Records that this node received as a home. */
  public long replicaWriteCount;

  /** The encoded size of the records in {@link #replicaWriteCount}. */
  public long replicaWriteBytes;

  /** Records that coordinators have reported as not sent to this home, or not stored by it. */
  public long missedCopyCount;

  /** Copies that this coordinator could not send to a home, or that the home did not store. */
  public long droppedReplicaWriteCount;

  public long replicationBytesSent;

  /** Summaries and records sent by repair and catch-up, as puller and as source. */
  public long repairBytesSent;

  public long repairRecordsSent;

  /** The stored records that pulls have read, as puller and as source. */
  public long repairRecordsScanned;

  public long repairRoundCount;

  /** Handshakes and requests whose token or cluster secret this node rejected. */
  public long authenticationFailureCount;

  /** The Unix time at which this node's certificate expires, or 0 without TLS. */
  public long certificateExpirySeconds;

  /** The metrics of principals, named tokens and the audit log. */
  public Supplier<List<Metric>> accessMetrics = List::of;

  /** This node's share of each cut-off. */
  public Supplier<List<CutoffUsage>> cutoffUsage = List::of;

  /** Whether the listed cut-offs and their schedule would exceed this node's memory or disk. */
  public BooleanSupplier lacksCutoffCapacity = () -> false;

  /** The readings that have reached this home too late for a cut-off. */
  public long lateCutoffWriteCount;

  private final long[] writeCounts = new long[Outcome.values().length];

  @Override
  public void recordEvents(Event event, long count, int latencyMicros) {
    switch (event) {
      case SAVED, SUPERSEDED, CONFLICT -> {
        writeCounts[event.ordinal()] += count;
        recordLatency(writeLatencyMicros, latencyMicros, count);
      }
      case STALE_GENERATION -> writeCounts[Outcome.STALE_GENERATION.ordinal()] += count;
      case UNAVAILABLE, OVERLOADED, TIMEOUT -> writeCounts[event.ordinal()] += count;
      case READ -> {
        readCount += count;
        recordLatency(readLatencyMicros, latencyMicros, count);
      }
      case FAILED_READ -> failedReadCount += count;
      case WRITE_BACK -> writeBackCount += count;
      case HEDGED_READ -> hedgedReadCount += count;
      case RESENT -> resentCount += count;
      case DROPPED_COPY -> droppedReplicaWriteCount += count;
      case REPLICATED_BYTE -> replicationBytesSent += count;
    }
  }

  /** Ignores a client's {@code count} that would overflow, after which the histogram throws. */
  private static void recordLatency(Histogram histogram, int latencyMicros, long count) {
    if (count > 0 && count <= Long.MAX_VALUE - histogram.getTotalCount()) {
      histogram.recordValueWithCount(latencyMicros, count);
    }
  }

  public long getWriteCount(Outcome outcome) {
    return writeCounts[outcome.ordinal()];
  }
}
