package io.lumen.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.lumen.client.ChangePage;
import io.lumen.client.Location;
import io.lumen.client.LumenException;
import io.lumen.client.Reading;
import io.lumen.client.RecordList;
import io.lumen.client.RecoveredException;
import io.lumen.client.ScanPage;
import io.lumen.feed.FeedFilter;
import io.lumen.outage.PrefixCounts;
import io.lumen.outage.SharedWatches;
import io.lumen.outage.SilentQuery;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.SilenceFilter;
import io.lumen.protocol.ValueLimits;
import io.lumen.ring.Member;
import io.lumen.ring.PartitionRange;
import io.lumen.routing.ReadResult;
import io.lumen.routing.RecordLifeCycle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An in-memory store whose requests take effect when, and in the order that, a test chooses. */
public final class FakeBackend implements Backend {
  /** Reads, writes and locates of this key fail. */
  public static final String UNAVAILABLE_KEY = "unavailable";

  public final List<Runnable> pendingRequests = new ArrayList<>();

  /** The elements of {@link #pendingRequests} that are writes, oldest first, with their keys. */
  private final Map<Runnable, Set<String>> pendingWrites = new LinkedHashMap<>();

  /** The writer's time of each written record, or 0. */
  public final List<Long> writerTimes = new ArrayList<>();

  /** The clock of {@link #checkWritable}. */
  private static final long UNIX_MILLIS = 1_800_000_000_000L;

  /** For tests that reorder writes: the router reports an overtaken write as SAVED. */
  public boolean isOvertakenSaved;

  /** The number of the write request that has stored each key's version. */
  private final Map<String, Integer> requestNumbersByKey = new TreeMap<>();

  private int writeRequestCount;

  /** The keys that are neither deleted nor reset. */
  public final Map<String, Reading> readingsByKey = new TreeMap<>();

  public final Map<String, KeyVersion> versionsByKey = new TreeMap<>();

  /** The value bytes that all reads have returned. */
  public long readValueByteCount;

  public int awaitedRecordCount;
  public int refusedRecordCount;
  public long lastWaitedNanos;

  /** If set, every request fails with this exception. */
  public @Nullable RuntimeException injectedFailure;

  private <T> CompletableFuture<T> defer(Supplier<T> operation) {
    var future = new CompletableFuture<T>();
    pendingRequests.add(
        () -> {
          if (injectedFailure == null) {
            future.complete(operation.get());
          } else {
            future.completeExceptionally(injectedFailure);
          }
        });
    return future;
  }

  @Override
  public void checkWritable(long generation, long writerTime) {
    RecordLifeCycle.checkClock(generation, writerTime, UNIX_MILLIS);
  }

  @Override
  public CompletableFuture<Outcome[]> write(
      RecordList records, Outcome[] outcomes, boolean isAwaited, long waitedNanos) {
    awaitedRecordCount += isAwaited ? records.size() : 0;
    lastWaitedNanos = waitedNanos;
    return write(records, outcomes);
  }

  @Override
  public CompletableFuture<ReadResult> readEach(RecordList keys, long waitedNanos) {
    lastWaitedNanos = waitedNanos;
    return readEach(keys);
  }

  @Override
  public void recordRefusal(boolean isWrite, int recordCount) {
    refusedRecordCount += recordCount;
  }

  @Override
  public CompletableFuture<Outcome[]> write(RecordList records, Outcome[] outcomes) {
    for (int index = 0; index < records.size(); index++) {
      writerTimes.add(records.getWriterTime(index));
    }
    int requestNumber = ++writeRequestCount;
    CompletableFuture<Outcome[]> written =
        defer(
            () -> {
              for (int index = 0; index < records.size(); index++) {
                outcomes[index] = apply(records, index, requestNumber);
              }
              return outcomes;
            });
    Runnable request = pendingRequests.getLast();
    Set<String> keys = new HashSet<>();
    for (int index = 0; index < records.size(); index++) {
      keys.add(new String(records.getKey(index), ISO_8859_1));
    }
    pendingWrites.put(request, keys);
    return written.whenComplete((_, _) -> pendingWrites.remove(request));
  }

  /** Completes the request at {@code index}, or a write that must precede it, as in the router. */
  public void completeInWriteOrder(int index) {
    Runnable chosen = pendingRequests.get(index);
    Runnable request = pendingWrites.containsKey(chosen) ? findUnblockedWrite(chosen) : chosen;
    pendingRequests.remove(request);
    request.run();
  }

  /** Follows shared keys from {@code write} to a write that shares none with an earlier one. */
  private Runnable findUnblockedWrite(Runnable write) {
    Set<String> keys = requireNonNull(pendingWrites.get(write));
    Runnable oldest =
        pendingWrites.entrySet().stream()
            .filter(entry -> !Collections.disjoint(entry.getValue(), keys))
            .map(Map.Entry::getKey)
            .findFirst()
            .orElse(write);
    return oldest.equals(write) ? write : findUnblockedWrite(oldest);
  }

  @Override
  public CompletableFuture<Long> countKeys() {
    return defer(() -> (long) readingsByKey.size());
  }

  @Override
  public SharedWatches.Viewer watchSilent(SilenceFilter filter) {
    throw new UnsupportedOperationException();
  }

  /** Every cursor is older than a recovery. */
  @Override
  public CompletableFuture<ChangePage> readChanges(String cursor, FeedFilter filter, int count) {
    return CompletableFuture.failedFuture(
        new RecoveredException("after-" + cursor, List.of(filter.partitions())));
  }

  /** Every reading is silent. */
  @Override
  public CompletableFuture<PrefixCounts> countSilent(SilentQuery query) {
    var counts = new PrefixCounts();
    for (String key : readingsByKey.keySet()) {
      if (query.filter().matchesKey(new RecordList().addKey(key.getBytes(UTF_8)).getBuffer(), 0)) {
        counts.add(
            key.substring(0, Math.min(key.length(), query.prefixLength())).getBytes(UTF_8), 1);
      }
    }
    return defer(() -> counts);
  }

  /** Each partition is a replica set. */
  @Override
  public int findSetIndex(int partition) {
    return partition;
  }

  private Outcome apply(RecordList records, int index, int requestNumber) {
    String key = new String(records.getKey(index), ISO_8859_1);
    KeyVersion version = records.getVersion(index);
    KeyVersion stored = versionsByKey.getOrDefault(key, KeyVersion.NEVER_WRITTEN);
    Reading reading = records.getReading(index);
    if (key.equals(UNAVAILABLE_KEY)) {
      return Outcome.UNAVAILABLE;
    } else if (version.generation() < stored.generation()) {
      return Outcome.STALE_GENERATION;
    } else if (version.compareTo(stored) < 0) {
      return isOvertakenSaved && requestNumbersByKey.getOrDefault(key, 0) > requestNumber
          ? Outcome.SAVED
          : Outcome.SUPERSEDED;
    } else if (version.equals(stored)) {
      return Objects.equals(reading, readingsByKey.get(key)) ? Outcome.SAVED : Outcome.CONFLICT;
    }
    versionsByKey.put(key, version);
    requestNumbersByKey.put(key, requestNumber);
    readingsByKey.compute(key, (_, _) -> reading);
    return Outcome.SAVED;
  }

  private void addStoredRecord(String key, int valueLimit, RecordList records) {
    byte[] keyBytes = key.getBytes(ISO_8859_1);
    KeyVersion version = versionsByKey.get(key);
    Reading reading = readingsByKey.get(key);
    if (version == null) {
      records.addKey(keyBytes);
    } else if (reading == null) {
      records.addTombstone(keyBytes, version.generation(), version.sequence());
    } else {
      byte[] value = Arrays.copyOf(reading.value(), Math.min(valueLimit, reading.value().length));
      readValueByteCount += value.length;
      records.add(keyBytes, version.generation(), version.sequence(), value);
    }
  }

  @Override
  public CompletableFuture<ReadResult> readEach(RecordList keys) {
    return defer(
        () -> {
          var records = new RecordList();
          Map<Integer, LumenException> failures = new TreeMap<>();
          for (int index = 0; index < keys.size(); index++) {
            String key = new String(keys.getKey(index), ISO_8859_1);
            addStoredRecord(
                key, ValueLimits.getLimit(keys.getBuffer(), keys.getOffset(index)), records);
            if (key.equals(UNAVAILABLE_KEY)) {
              failures.put(index, new LumenException(Outcome.UNAVAILABLE));
            }
          }
          return new ReadResult(records, failures);
        });
  }

  @Override
  public CompletableFuture<ScanPage> scan(long cursor, PartitionRange partitions, int count) {
    return defer(
        () -> {
          var records = new RecordList();
          readingsByKey.keySet().forEach(key -> addStoredRecord(key, Integer.MAX_VALUE, records));
          return new ScanPage(records, 0);
        });
  }

  @Override
  public CompletableFuture<List<Location>> locate(byte[] key) {
    if (new String(key, ISO_8859_1).equals(UNAVAILABLE_KEY)) {
      return defer(() -> new LumenException(Outcome.UNAVAILABLE))
          .thenCompose(CompletableFuture::failedFuture);
    }
    return defer(
        () ->
            List.of(
                new Location(new Member("a", "rack-0", 1), true, 7, -1, 40),
                new Location(new Member("b", "rack-1", 2), true, -1),
                new Location(new Member("c", "rack-2", 3), false, -1)));
  }

  /** Every key is silent. */
  @Override
  public CompletableFuture<ReadResult> readCutoff(long time, RecordList keys) {
    throw new UnsupportedOperationException("The fake has no cut-offs");
  }

  @Override
  public CompletableFuture<ScanPage> scanCutoff(
      long time, long cursor, PartitionRange partitions, int count, byte @Nullable [] pattern) {
    throw new UnsupportedOperationException("The fake has no cut-offs");
  }

  @Override
  public CompletableFuture<ScanPage> scanSilent(
      long cursor, PartitionRange partitions, int count, SilenceFilter filter) {
    return scan(cursor, partitions, count);
  }
}
