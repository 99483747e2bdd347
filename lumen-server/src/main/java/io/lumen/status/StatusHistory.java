package io.lumen.status;

import com.fasterxml.jackson.core.JsonGenerator;
import io.lumen.membership.Membership;
import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeState;
import io.lumen.metrics.NodeStatistics;
import io.lumen.network.Scheduler;
import io.lumen.protocol.Outcome;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.HdrHistogram.Histogram;

/**
 * The last five minutes of one node, a sample per second, so that a status page that is opened
 * after an incident still shows it. A sample names only the peers that are observed, not ALIVE, or
 * changed.
 */
public final class StatusHistory {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_SAMPLE_COUNT = 300;

  private record Counter(String name, ToLongFunction<NodeStatistics> reader) {}

  private static final List<Counter> COUNTERS =
      List.of(
          new Counter("writes", statistics -> countWrites(statistics, true)),
          new Counter("failed_writes", statistics -> countWrites(statistics, false)),
          new Counter(
              "stale_writes", statistics -> statistics.getWriteCount(Outcome.STALE_GENERATION)),
          new Counter("replica_writes", statistics -> statistics.replicaWriteCount),
          new Counter("reads", statistics -> statistics.readCount),
          new Counter("failed_reads", statistics -> statistics.failedReadCount),
          new Counter("repair_bytes", statistics -> statistics.repairBytesSent),
          new Counter("repair_records", statistics -> statistics.repairRecordsSent));

  private static final List<String> LATENCY_NAMES = List.of("write", "read", "commit");

  /**
   * Immutable.
   *
   * @param p99Micros of the interval since {@code startNanos}, or -1 if it had no operation
   */
  @SuppressWarnings("ArrayRecordComponent") // Samples are never compared.
  private record Sample(
      long id,
      long startNanos,
      long endNanos,
      long[] counts,
      long[] p99Micros,
      List<NodeInfo> peers,
      double[] phis) {}

  private final StatusSource node;
  private final Scheduler scheduler;
  private final Deque<Sample> samples = new ArrayDeque<>();
  private final Histogram[] previousLatencies = new Histogram[LATENCY_NAMES.size()];
  private long previousNanos;
  private long sampleCount;

  /** Starts sampling on the node's event loop. */
  public StatusHistory(StatusSource node, Scheduler scheduler) {
    this.node = node;
    this.scheduler = scheduler;
    previousNanos = scheduler.getNanos();
    scheduler.repeat(INTERVAL_NANOS, this::recordSample);
  }

  /**
   * Returns a writer of the samples after {@code afterId}, or of all if that ID is of an earlier
   * run. The writer may run on any thread.
   */
  public JsonWriter captureSamples(long afterId) {
    long nowNanos = scheduler.getNanos();
    List<Sample> selected =
        samples.stream().filter(sample -> sample.id() > afterId || afterId > sampleCount).toList();
    return json -> {
      json.writeArrayFieldStart("samples");
      for (Sample sample : selected) {
        writeSample(json, sample, nowNanos);
      }
      json.writeEndArray();
    };
  }

  private void recordSample() {
    NodeStatistics statistics = node.getStatistics();
    Membership membership = node.getMembership();
    long[] counts =
        COUNTERS.stream().mapToLong(counter -> counter.reader().applyAsLong(statistics)).toArray();
    long[] p99Micros = {
      takeIntervalP99(0, statistics.writeLatencyMicros),
      takeIntervalP99(1, statistics.readLatencyMicros),
      takeIntervalP99(2, statistics.commitLatencyMicros)
    };
    List<NodeInfo> peers = new ArrayList<>();
    for (NodeInfo info : membership.getView().getNodes()) {
      if (info.state() != NodeState.ALIVE
          || info.stateSinceNanos() - previousNanos > 0
          || !Double.isNaN(membership.getPhi(info.diskId()))) {
        peers.add(info);
      }
    }
    double[] phis = peers.stream().mapToDouble(info -> membership.getPhi(info.diskId())).toArray();
    long nowNanos = scheduler.getNanos();
    samples.addLast(
        new Sample(
            ++sampleCount, previousNanos, nowNanos, counts, p99Micros, List.copyOf(peers), phis));
    previousNanos = nowNanos;
    if (samples.size() > MAX_SAMPLE_COUNT) {
      samples.removeFirst();
    }
  }

  private long takeIntervalP99(int latencyIndex, Histogram total) {
    Histogram previous = previousLatencies[latencyIndex];
    if (total.getTotalCount() == (previous == null ? 0 : previous.getTotalCount())) {
      return -1;
    }
    previousLatencies[latencyIndex] = total.copy();
    Histogram interval = total.copy();
    if (previous != null) {
      interval.subtract(previous);
    }
    return interval.getValueAtPercentile(99);
  }

  /** CONFLICT and STALE_GENERATION are in neither count: they are correct answers to a writer. */
  static long countWrites(NodeStatistics statistics, boolean isAcknowledged) {
    return Arrays.stream(Outcome.values())
        .filter(outcome -> outcome != Outcome.CONFLICT && outcome != Outcome.STALE_GENERATION)
        .filter(outcome -> outcome.isAcknowledged() == isAcknowledged)
        .mapToLong(statistics::getWriteCount)
        .sum();
  }

  private static void writeSample(JsonGenerator json, Sample sample, long nowNanos)
      throws IOException {
    json.writeStartObject();
    json.writeNumberField("id", sample.id());
    json.writeNumberField("age_ms", TimeUnit.NANOSECONDS.toMillis(nowNanos - sample.endNanos()));
    for (int index = 0; index < COUNTERS.size(); index++) {
      json.writeNumberField(COUNTERS.get(index).name(), sample.counts()[index]);
    }
    for (int index = 0; index < LATENCY_NAMES.size(); index++) {
      if (sample.p99Micros()[index] >= 0) {
        json.writeNumberField(
            LATENCY_NAMES.get(index) + "_p99_ms", sample.p99Micros()[index] / 1e3);
      }
    }
    json.writeObjectFieldStart("peers");
    for (int index = 0; index < sample.peers().size(); index++) {
      NodeInfo info = sample.peers().get(index);
      json.writeObjectFieldStart(StatusJson.formatId(info.diskId()));
      json.writeStringField("state", info.state().name());
      StatusJson.writePhi(json, sample.phis()[index]);
      if (info.stateSinceNanos() - sample.startNanos() > 0) {
        json.writeStringField("evidence", info.evidence());
      }
      json.writeEndObject();
    }
    json.writeEndObject();
    json.writeEndObject();
  }
}
