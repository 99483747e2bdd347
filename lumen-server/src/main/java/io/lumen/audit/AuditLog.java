package io.lumen.audit;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import io.lumen.audit.AuditEntry.Event;
import io.lumen.audit.AuditEntry.Origin;
import io.lumen.audit.EntryLimiter.Limit;
import io.lumen.metrics.Metric;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's audit log, and its counts by principal; docs/operations/security.md describes them.
 * Thread-safe. Callers only queue entries, and the thread {@code lumen-audit} writes them.
 */
public final class AuditLog implements AutoCloseable {
  /** The principal of a client that has proven no token. */
  public static final String ANONYMOUS = "anonymous";

  /** The principal, address and interface of a change of the node's own files. */
  public static final String LOCAL = "local";

  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
  private static final long MAX_FILE_BYTES = 64 << 20;
  private static final int FILE_COUNT = 10;
  private static final int QUEUE_HEAP_DIVISOR = 16;
  private static final int MAX_LINES_PER_WRITE = 1024;

  /**
   * The period of summaries and of fsync, and the age at which a request is logged as pending. Two
   * periods are the second that a crash can lose.
   */
  private static final long TICK_NANOS = MILLISECONDS.toNanos(500);

  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

  /** The records that one principal has sent and requested. Only the event loop uses them. */
  static final class RecordCounts {
    long writeCount;
    long readCount;
  }

  /**
   * A request that changes state and has no result yet. It may take effect even if it never gets
   * one, so the writer logs its entry after {@link #TICK_NANOS}, or when the log closes.
   */
  public final class PendingRequest {
    private final AuditEntry entry;
    private final Limit limit;
    private final long startNanos = System.nanoTime();

    private PendingRequest(AuditEntry entry, Limit limit) {
      this.entry = entry;
      this.limit = limit;
    }

    /** Call it once the request's result is logged. */
    public void markCompleted() {
      pendingRequests.remove(this);
    }
  }

  private final Set<PendingRequest> pendingRequests = ConcurrentHashMap.newKeySet();
  private final @Nullable AuditFile file;
  private final EntryQueue queue;
  private final Map<String, RecordCounts> countsByPrincipal = new ConcurrentHashMap<>();
  private final AtomicLong droppedCount = new AtomicLong();
  private final Thread writer =
      Thread.ofPlatform().name("lumen-audit").daemon().unstarted(this::runWriter);
  private volatile boolean isClosed;

  /** Whether the last write has failed. Only the writer uses it. */
  private boolean isFailing;

  /** With a null {@code path}, it only counts. Entries stay queued until {@link #startWriter}. */
  public AuditLog(@Nullable Path path) {
    this(
        path == null ? null : new AuditFile(path, MAX_FILE_BYTES, FILE_COUNT),
        Runtime.getRuntime().maxMemory() / QUEUE_HEAP_DIVISOR);
  }

  AuditLog(@Nullable AuditFile file, long maxQueuedBytes) {
    this.file = file;
    queue = new EntryQueue(maxQueuedBytes);
  }

  /** Throws {@link IOException}, naming the file, if it cannot be written. */
  public void startWriter() throws IOException {
    if (file != null) {
      try {
        file.prepareFile();
      } catch (IOException e) {
        throw new IOException("Cannot write the audit log %s: %s".formatted(file.path(), e), e);
      }
      writer.start();
    }
  }

  boolean isEnabled() {
    return file != null;
  }

  /** Logs a change of the node's files, which names no client. */
  public void logLocalAction(String action, String result, @Nullable String target) {
    addEvent(new Origin(LOCAL, LOCAL, LOCAL, 0), new Event(action, result, target), Limit.REQUESTS);
  }

  void addEvent(Origin origin, Event event, Limit limit) {
    if (file != null) {
      var entry = new AuditEntry(Instant.now().getEpochSecond(), origin, event, 1);
      if (queue.addEntry(entry, limit, getMonotonicMillis())) {
        LockSupport.unpark(writer);
      }
    }
  }

  PendingRequest addPendingRequest(Origin origin, Event event, Limit limit) {
    var request =
        new PendingRequest(new AuditEntry(Instant.now().getEpochSecond(), origin, event, 1), limit);
    if (file != null) {
      pendingRequests.add(request);
    }
    return request;
  }

  private void queuePendingRequests(boolean isFinal) {
    long nowNanos = System.nanoTime();
    for (PendingRequest request : List.copyOf(pendingRequests)) {
      if ((isFinal || nowNanos - request.startNanos >= TICK_NANOS)
          && pendingRequests.remove(request)) {
        queue.addEntry(request.entry, request.limit, getMonotonicMillis());
      }
    }
  }

  static long getMonotonicMillis() {
    return NANOSECONDS.toMillis(System.nanoTime());
  }

  RecordCounts getCounts(String principal) {
    return countsByPrincipal.computeIfAbsent(principal, _ -> new RecordCounts());
  }

  /** Copies the current values. Call it on the node's event loop. */
  public List<Metric> collectMetrics() {
    return List.of(
        collectCounts("writes", "Records that a principal sent.", it -> it.writeCount),
        collectCounts("reads", "Keys that a principal requested.", it -> it.readCount),
        Metric.createCounter(
            "lumen_audit_summarized_entries",
            "Audit entries that were logged only as a count.",
            (double) queue.getSummarizedCount()),
        Metric.createCounter(
            "lumen_audit_dropped_entries",
            "Audit entries that could not be written.",
            (double) droppedCount.get()));
  }

  private Metric collectCounts(String name, String help, ToLongFunction<RecordCounts> selector) {
    Map<String, Double> values = new TreeMap<>();
    countsByPrincipal.forEach(
        (principal, counts) -> values.put(principal, (double) selector.applyAsLong(counts)));
    return new Metric.Labeled("lumen_principal_" + name, help, true, "principal", values);
  }

  private void runWriter() {
    AuditFile output = requireNonNull(file);
    // With ASCII alone, no key can end a line, or control the terminal that shows it.
    JsonFactory factory =
        new JsonFactoryBuilder()
            .enable(JsonWriteFeature.ESCAPE_NON_ASCII)
            .rootValueSeparator("")
            .build();
    long tickNanos = System.nanoTime();
    boolean needsSync = false;
    boolean isFinal;
    do {
      isFinal = isClosed;
      boolean isTick = isFinal || System.nanoTime() - tickNanos >= 0;
      if (isTick) {
        tickNanos = System.nanoTime() + TICK_NANOS;
        queuePendingRequests(isFinal);
        queue.addSummaries(getMonotonicMillis(), isFinal);
      }
      List<AuditEntry> entries = queue.takeEntries();
      for (int start = 0; start < entries.size(); start += MAX_LINES_PER_WRITE) {
        int end = Math.min(entries.size(), start + MAX_LINES_PER_WRITE);
        writeEntries(output, factory, entries.subList(start, end));
        needsSync = true;
      }
      if (isTick && needsSync) {
        needsSync = false;
        syncFile(output);
      }
      if (entries.isEmpty() && !isClosed) {
        LockSupport.parkNanos(tickNanos - System.nanoTime());
      }
    } while (!isFinal);
  }

  private void writeEntries(AuditFile output, JsonFactory factory, List<AuditEntry> entries) {
    var lines = new ByteArrayOutputStream();
    try {
      try (JsonGenerator json = factory.createGenerator(lines)) {
        for (AuditEntry entry : entries) {
          entry.writeLine(json);
        }
      }
      output.appendLines(ByteBuffer.wrap(lines.toByteArray()));
      isFailing = false;
    } catch (IOException e) {
      droppedCount.addAndGet(entries.stream().mapToLong(AuditEntry::count).sum());
      reportFailure(output, e);
    }
  }

  private void syncFile(AuditFile output) {
    try {
      output.syncFile();
    } catch (IOException e) {
      reportFailure(output, e);
    }
  }

  private void reportFailure(AuditFile output, IOException failure) {
    if (!isFailing) {
      isFailing = true;
      LOG.error("Dropping audit entries: path={}, cause={}", output.path(), failure.toString());
    }
  }

  /**
   * Writes the queued entries, the pending requests and all summaries, unless the disk is stalled.
   */
  @Override
  public void close() {
    isClosed = true;
    LockSupport.unpark(writer);
    try {
      if (writer.isAlive() && !writer.join(CLOSE_TIMEOUT)) {
        LOG.error("The last audit entries were not written: timeout={}", CLOSE_TIMEOUT);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
