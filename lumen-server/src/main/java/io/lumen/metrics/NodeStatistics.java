package io.lumen.metrics;

import io.lumen.protocol.Outcome;
import java.util.EnumMap;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** The counters of one node since it started. Only its event loop reads or writes them. */
public final class NodeStatistics {
  private static final int SIGNIFICANT_DIGITS = 1;

  /** From arrival at this coordinator until the quorum, weighted by record count. */
  public final Histogram writeLatencyMicros = new Histogram(SIGNIFICANT_DIGITS);

  public final Histogram readLatencyMicros = new Histogram(SIGNIFICANT_DIGITS);
  public final Histogram commitLatencyMicros = new Histogram(SIGNIFICANT_DIGITS);

  /** Records that this node read as coordinator, and those among them that it wrote back. */
  public long readCount;

  public long writeBackCount;
  public long failedReadCount;

  /** Read batches that were also sent to a further home, because a vote was late. */
  public long hedgedReadCount;

  /** Records that this node received from other coordinators. */
  public long replicaWriteCount;

  /** Copies that this coordinator could not send to a home, or that the home did not store. */
  public long droppedReplicaWriteCount;

  public long replicationBytesSent;

  /** Summaries and records sent by repair and catch-up, as puller and as source. */
  public long repairBytesSent;

  public long repairRecordsSent;
  public long repairRoundCount;

  private final Map<Outcome, long[]> writeCounts = new EnumMap<>(Outcome.class);

  /** Counts records that this node answered as coordinator. */
  public void addWrites(Outcome outcome, int recordCount) {
    writeCounts.computeIfAbsent(outcome, unused -> new long[1])[0] += recordCount;
  }

  public long getWriteCount(Outcome outcome) {
    long[] count = writeCounts.get(outcome);
    return count == null ? 0 : count[0];
  }
}
