package io.lumen.quorum;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.network.Link;
import io.lumen.network.LinkPool;
import io.lumen.network.Scheduler;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.ProtocolException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;

/**
 * Sends a client's counts to a node, so that the cluster's metrics have each request once, whoever
 * coordinated it. A REPORT_METRICS body has entries of an event byte, an int64 count and an int32
 * latency in microseconds. A report is sent at most once.
 */
public final class MetricsReporter implements RequestMetrics {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /**
   * A report costs a CPU-bound node as much as many records. So the interval is at least this
   * multiple of the last request's latency, up to {@link #MAX_INTERVAL_NANOS}.
   */
  private static final int INTERVAL_PER_LATENCY = 4;

  /** A report also takes at most this fraction of the packets that a node has granted. */
  private static final int INTERVAL_PER_SEND_INTERVAL = 32;

  private static final long MAX_INTERVAL_NANOS = SECONDS.toNanos(4);

  /** Beyond this size, a count is added to the last entry of its event, whatever the latency. */
  private static final int MAX_BYTES = 16 << 10;

  private static final Event[] EVENTS = Event.values();

  private final Scheduler scheduler;
  private final LinkPool links;
  private final RandomGenerator random;

  private final ByteSink entries = new ByteSink();
  private final Map<Failure, Long> failureCounts = new ConcurrentHashMap<>();

  /** For each event, the offset of the count of its last entry, or 0 if it has none. */
  private final int[] countOffsets = new int[EVENTS.length];

  private boolean isScheduled;
  private long firstEntryNanos;

  /** Until a request has been answered, the nodes may be overloaded. */
  private long intervalNanos = SECONDS.toNanos(1);

  public MetricsReporter(Scheduler scheduler, LinkPool links, RandomGenerator random) {

    this.scheduler = scheduler;
    this.links = links;
    this.random = random;
  }

  /** Passes the entries of a report to {@code target}. */
  public static void replayReport(ByteBuffer report, RequestMetrics target) {
    for (var source = new ByteSource(report); source.hasRemaining(); ) {
      Event event = source.getEnum(EVENTS);
      long count = source.getLong();
      int latencyMicros = source.getInt();
      if (count < 0 || latencyMicros < 0) {
        throw new ProtocolException(
            "Invalid report: count=%d, latencyMicros=%d".formatted(count, latencyMicros));
      }
      target.recordEvents(event, count, latencyMicros);
    }
  }

  @Override
  public void recordEvents(Event event, long count, int latencyMicros) {

    if (latencyMicros > 0) {
      intervalNanos =
          Math.min(INTERVAL_PER_LATENCY * MICROSECONDS.toNanos(latencyMicros), MAX_INTERVAL_NANOS);
    }
    int countOffset = countOffsets[event.ordinal()];
    if (countOffset != 0 && (latencyMicros == 0 || entries.getSize() > MAX_BYTES)) {
      entries.getBuffer().putLong(countOffset, entries.getBuffer().getLong(countOffset) + count);
    } else if (count > 0) {
      firstEntryNanos = entries.getSize() == 0 ? scheduler.getNanos() : firstEntryNanos;
      countOffsets[event.ordinal()] = entries.putByte(event.ordinal()).getSize();
      entries.putLong(count).putInt(latencyMicros);
      scheduleReport();
    }
  }

  @Override
  public void recordFailure(Failure failure) {
    failureCounts.merge(failure, 1L, Long::sum);
  }

  @Override
  public Map<Failure, Long> getFailureCounts() {
    return Map.copyOf(failureCounts);
  }

  private void scheduleReport() {
    if (!isScheduled && entries.getSize() > 0) {
      isScheduled = true;
      scheduler.schedule(
          INTERVAL_NANOS,
          () -> {
            isScheduled = false;
            if (scheduler.getNanos() - firstEntryNanos >= getIntervalNanos()) {
              flush();
            }
            scheduleReport();
          });
    }
  }

  private long getIntervalNanos() {
    long pacedNanos = INTERVAL_PER_SEND_INTERVAL * links.findMaxSendIntervalNanos();
    return Math.max(intervalNanos, Math.min(pacedNanos, MAX_INTERVAL_NANOS));
  }

  @Override
  public void flush() {
    List<Link> candidates = entries.getSize() == 0 ? List.of() : links.findResponsiveLinks();
    if (!candidates.isEmpty()) {
      Link link = candidates.get(random.nextInt(candidates.size()));
      link.send(FrameType.REPORT_METRICS, entries.toBuffer(), (unused, reply) -> {});
      entries.clear();
      Arrays.fill(countOffsets, 0);
    }
  }
}
