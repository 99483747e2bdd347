package io.lumen.bench;

import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import java.io.Writer;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Writes the latency of each node's keys for each wall-clock second in which they were due, so that
 * faults that another program injected can be looked up afterwards. Thread-safe.
 */
public final class NodeTimeline implements BatchListener {
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Writer output;
  private final Ring ring;
  private final long timeoutNanos;
  private final long firstUnixSecond;
  private final long originNanos;

  /** By seconds since the origin, then by the row's node and role columns. */
  private final NavigableMap<Long, Map<String, LoadStatistics>> rows = new TreeMap<>();

  /** The caller closes {@code output}. */
  public NodeTimeline(Writer output, Ring ring, LoadSchedule schedule) {
    this.output = output;
    this.ring = ring;
    timeoutNanos = schedule.timeoutNanos();
    double startSeconds = LoadSchedule.toUnixSeconds(schedule.startNanos());
    firstUnixSecond = (long) startSeconds;
    originNanos = schedule.startNanos() - Workload.toNanos(startSeconds - (double) firstUnixSecond);
    BatchListener.writeText(
        output, "unix_second\tnode\trole\twrites\twrite_p99_ms\treads\tread_p99_ms\terrors\n");
  }

  @Override
  public synchronized void onCompletion(LoadBatch batch) {
    long second = (batch.scheduledNanos[0] - originNanos) / SECOND_NANOS;
    Map<String, LoadStatistics> row = rows.computeIfAbsent(second, _ -> new TreeMap<>());
    List<Member> homes = ring.getReplicaSet(batch.partition).homes();
    for (Member home : homes) {
      record(row, home.name() + "\thomed", batch);
    }
    record(row, homes.get(ring.getPreferredHome(batch.partition)).name() + "\tcoordinated", batch);
    long lastOpenSecond = (batch.completionNanos - 2 * timeoutNanos - originNanos) / SECOND_NANOS;
    writeRows(rows.headMap(lastOpenSecond));
  }

  private void record(Map<String, LoadStatistics> row, String columns, LoadBatch batch) {
    row.computeIfAbsent(columns, _ -> new LoadStatistics())
        .record(batch, originNanos, batch.completionNanos + 1, timeoutNanos);
  }

  @Override
  public synchronized void onEnd() {
    writeRows(rows);
  }

  private void writeRows(Map<Long, Map<String, LoadStatistics>> finished) {
    finished.forEach(
        (second, row) ->
            row.forEach((columns, statistics) -> writeRow(second, columns, statistics)));
    finished.clear();
  }

  private void writeRow(long second, String columns, LoadStatistics statistics) {
    BatchListener.writeText(
        output,
        "%s\t%s\t%s\t%s\t%s\t%s\t%s%n"
            .formatted(
                firstUnixSecond + second,
                columns,
                statistics.getWrites().getCount(),
                statistics.getWrites().getPercentileMillis(99),
                statistics.getReads().getCount(),
                statistics.getReads().getPercentileMillis(99),
                statistics.getErrorCount()));
  }
}
