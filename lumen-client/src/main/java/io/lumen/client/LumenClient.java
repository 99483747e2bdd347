package io.lumen.client;

import io.lumen.feed.ChangeFeed;
import io.lumen.feed.ErasureRequest;
import io.lumen.feed.FeedFilter;
import io.lumen.outage.CountRequest;
import io.lumen.outage.SilentQuery;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Records;
import io.lumen.protocol.SilenceFilter;
import io.lumen.quorum.Failure;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.Ring;
import io.lumen.routing.ReadResult;
import io.lumen.routing.RecordLifeCycle;
import io.lumen.routing.Router;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A thread-safe client. It routes, batches, hedges and applies backpressure by itself; share one
 * instance, or one for each million records a second.
 *
 * <pre>{@code
 * try (LumenClient client = LumenClient.connect("127.0.0.1:7400")) {
 *   Outcome outcome = client.put("meter-1", 42, value);
 *   Optional<Reading> latest = client.get("meter-1");
 * }
 * }</pre>
 *
 * <p>A write reports every result, failures included, as an {@link Outcome}. A read or scan that
 * fails throws {@link LumenException}. Input beyond a limit throws {@link
 * IllegalArgumentException}, and nothing is sent. Credentials that do not permit a request, or a
 * replaced cluster, throw {@link AdminClient.RefusedException}, but only if no record of the call
 * was written. Futures complete on the I/O threads of the client, so their callbacks must be
 * thread-safe and must not block. Asynchronous methods block only under backpressure, for at most
 * {@link ClientOptions#maxBlock}.
 */
public final class LumenClient implements AutoCloseable {
  /** The number of partitions, which is the same in every cluster. */
  public static final int PARTITION_COUNT = Partitions.COUNT;

  /** Every partition: the range of a full scan. */
  public static final PartitionRange ALL_PARTITIONS = PartitionRange.ALL;

  private static final int SCAN_PAGE_RECORDS = 2000;
  private static final int SILENT_PAGE_KEYS = 5000;
  private static final int MAX_SILENT_PARTS = 100;

  private final RequestSubmitter submitter;

  private LumenClient(ClientOptions options) {
    submitter = new RequestSubmitter(ClientPlatform.createSystemPlatform(), options);
    submitter.workers.awaitConnection();
  }

  /** Connects with default settings to seeds of the form {@code HOST:PORT[,HOST:PORT...]}. */
  public static LumenClient connect(String seeds) {
    return connect(ClientOptions.forSeeds(seeds));
  }

  /**
   * Connects and waits for the ring.
   *
   * @throws LumenException if no seed supplies a ring before the timeout
   * @throws AuthenticationException if the credentials are the cause of that
   */
  public static LumenClient connect(ClientOptions options) {
    return new LumenClient(options);
  }

  /** Returns the partition of a key: 0 to {@link #PARTITION_COUNT} - 1. */
  public static int computePartition(byte[] key) {
    return Partitions.compute(key);
  }

  /**
   * Throws {@link IllegalArgumentException} if a field is too far ahead of {@code unixMillis}.
   *
   * @hidden
   */
  @SuppressWarnings("InvalidBlockTag") // Error Prone does not know the standard hidden tag.
  public static void checkClock(long generation, long writerTime, long unixMillis) {
    RecordLifeCycle.checkClock(generation, writerTime, unixMillis);
  }

  /**
   * Returns the index of each partition's replica set in the present ring. Partitions with equal
   * indexes have the same homes, so a call with only their keys never waits for other nodes.
   */
  public int[] getReplicaSetIndexes() {
    Ring ring = submitter.getRing();
    return IntStream.range(0, PARTITION_COUNT).map(ring::getReplicaSetIndex).toArray();
  }

  /**
   * Returns the newest ring that this client knows.
   *
   * @hidden
   */
  @SuppressWarnings("InvalidBlockTag") // Error Prone does not know the standard hidden tag.
  public Ring getRing() {
    return submitter.getRing();
  }

  /**
   * Throws what a failed request would, if the token is refused or the cluster ID has changed.
   *
   * @hidden
   */
  @SuppressWarnings("InvalidBlockTag") // Error Prone does not know the standard hidden tag.
  public void checkConnection() {
    submitter.checkConnection();
  }

  /**
   * Returns the ID of the cluster, which never changes for one client.
   *
   * @hidden
   */
  @SuppressWarnings("InvalidBlockTag") // Error Prone does not know the standard hidden tag.
  public long getClusterId() {
    return submitter.getRing().getClusterId();
  }

  /** Writes one reading under the UTF-8 encoding of {@code key}. */
  public Outcome put(String key, long sequence, byte[] value) {
    return put(Limits.encodeText("key", key), sequence, value);
  }

  /** Writes one reading. */
  public Outcome put(byte[] key, long sequence, byte[] value) {
    return ClientEventLoop.await(() -> putAsync(key, sequence, value));
  }

  /** Writes one reading of a generation, under the UTF-8 encoding of {@code key}. */
  public Outcome put(String key, long generation, long sequence, byte[] value) {
    return put(Limits.encodeText("key", key), generation, sequence, value);
  }

  /**
   * Writes one reading of a generation. A higher generation outranks every sequence of a lower one.
   *
   * @param generation 0, or the Unix milliseconds at which the meter's sequence restarted
   */
  public Outcome put(byte[] key, long generation, long sequence, byte[] value) {
    return ClientEventLoop.await(() -> putAsync(key, generation, sequence, value));
  }

  /** Writes one reading with its time, under the UTF-8 encoding of {@code key}. */
  public Outcome put(String key, long generation, long sequence, Instant time, byte[] value) {
    return put(Limits.encodeText("key", key), generation, sequence, time, value);
  }

  /**
   * Writes one reading with its time, which billing cut-offs and silent listings use in place of
   * its arrival.
   *
   * @param time counted in whole seconds; at most a minute ahead of the clock
   */
  public Outcome put(byte[] key, long generation, long sequence, Instant time, byte[] value) {
    return ClientEventLoop.await(() -> putAsync(key, generation, sequence, time, value));
  }

  /** Writes one reading with its time. The arrays are copied before this returns. */
  public CompletableFuture<Outcome> putAsync(
      byte[] key, long generation, long sequence, Instant time, byte[] value) {
    return writeRecord(new RecordList(1, 0).add(key, generation, sequence, time, value));
  }

  /** Writes one reading of generation 0. The arrays are copied before this returns. */
  public CompletableFuture<Outcome> putAsync(byte[] key, long sequence, byte[] value) {
    return putAsync(key, 0, sequence, value);
  }

  /** Writes one reading of a generation. The arrays are copied before this returns. */
  public CompletableFuture<Outcome> putAsync(
      byte[] key, long generation, long sequence, byte[] value) {
    var records = new RecordList(1, Records.computeSize(key.length, generation, value.length));
    return writeRecord(records.add(key, generation, sequence, value));
  }

  private CompletableFuture<Outcome> writeRecord(RecordList record) {
    return LifeCycleCalls.writeRecords(submitter, record).thenApply(outcomes -> outcomes.get(0));
  }

  /** Writes readings of generation 0, not atomically, and returns the outcome of each. */
  public List<Outcome> putAll(List<Reading> readings) {
    return ClientEventLoop.await(() -> putAllAsync(readings));
  }

  /** Writes readings, not atomically; the future has the outcome of each. */
  public CompletableFuture<List<Outcome>> putAllAsync(List<Reading> readings) {
    return submitter.submitWrite(BatchEncoder.encodeReadings(readings));
  }

  /** Writes encoded readings, deletions and resets of any generations, not atomically. */
  public List<Outcome> putAll(RecordList records) {
    return ClientEventLoop.await(() -> putAllAsync(records));
  }

  /**
   * Writes encoded readings, deletions and resets. The list can be reused as soon as this returns.
   */
  public CompletableFuture<List<Outcome>> putAllAsync(RecordList records) {
    return LifeCycleCalls.writeRecords(submitter, BatchEncoder.prepareWrite(records));
  }

  /** Deletes the current reading under the UTF-8 encoding of {@code key}. */
  public Outcome delete(String key) {
    return delete(Limits.encodeText("key", key));
  }

  /**
   * Reads the key, and deletes up to that version. A key that has no sequence is {@code SAVED}, and
   * stays unchanged.
   *
   * @throws AdminClient.RefusedException if a recovery may have lost a higher version of the key
   */
  public Outcome delete(byte[] key) {
    return ClientEventLoop.await(() -> deleteAsync(key));
  }

  /** Deletes the readings up to {@code sequence} under the UTF-8 encoding of {@code key}. */
  public Outcome delete(String key, long sequence) {
    return delete(Limits.encodeText("key", key), sequence);
  }

  /**
   * Deletes the readings up to {@code sequence} of generation 0. Writes up to it are then {@code
   * SUPERSEDED}, and a higher one brings the key back.
   */
  public Outcome delete(byte[] key, long sequence) {
    return ClientEventLoop.await(() -> deleteAsync(key, sequence));
  }

  /** Deletes the readings up to a version under the UTF-8 encoding of {@code key}. */
  public Outcome delete(String key, long generation, long sequence) {
    return delete(Limits.encodeText("key", key), generation, sequence);
  }

  /** Deletes the readings up to {@code sequence} of {@code generation}, and those of lower ones. */
  public Outcome delete(byte[] key, long generation, long sequence) {
    return ClientEventLoop.await(() -> deleteAsync(key, generation, sequence));
  }

  /**
   * As {@link #delete(byte[])}, with the version that it read.
   *
   * @hidden
   */
  @SuppressWarnings("InvalidBlockTag") // Error Prone does not know the standard hidden tag.
  public RecordLifeCycle.Deletion deleteCurrent(byte[] key) {
    return ClientEventLoop.await(() -> LifeCycleCalls.deleteCurrent(submitter, copyKey(key)));
  }

  /** Starts {@link #delete(byte[])}. */
  public CompletableFuture<Outcome> deleteAsync(byte[] key) {
    return LifeCycleCalls.deleteCurrent(submitter, copyKey(key))
        .thenApply(RecordLifeCycle.Deletion::outcome);
  }

  /** Starts {@link #delete(byte[], long)}. For batches, see {@link RecordList#addDeletion}. */
  public CompletableFuture<Outcome> deleteAsync(byte[] key, long sequence) {
    return deleteAsync(key, 0, sequence);
  }

  /** Starts {@link #delete(byte[], long, long)}. */
  public CompletableFuture<Outcome> deleteAsync(byte[] key, long generation, long sequence) {
    return writeRecord(new RecordList().addDeletion(key, generation, sequence));
  }

  /** Resets the UTF-8 encoding of {@code key}. */
  public Outcome reset(String key, long generation) {
    return reset(Limits.encodeText("key", key), generation);
  }

  /**
   * Raises the key to {@code generation}. That erases its reading, and makes writes of lower
   * generations {@code STALE_GENERATION}. A repeated call is {@code SAVED}, and changes nothing.
   *
   * @param generation a time in Unix milliseconds; use the same one in every retry
   */
  public Outcome reset(byte[] key, long generation) {
    return ClientEventLoop.await(() -> resetAsync(key, generation));
  }

  /** Starts {@link #reset(byte[], long)}. For batches, see {@link RecordList#addReset}. */
  public CompletableFuture<Outcome> resetAsync(byte[] key, long generation) {
    return writeRecord(new RecordList().addReset(key, generation))
        .thenApply(RecordLifeCycle::convertResetOutcome);
  }

  /** Returns the version under the UTF-8 encoding of {@code key}. */
  public KeyVersion getVersion(String key) {
    return getVersion(Limits.encodeText("key", key));
  }

  /** Returns the key's version, also if it is deleted, reset or was never written. */
  public KeyVersion getVersion(byte[] key) {
    return ClientEventLoop.await(() -> getVersionAsync(key));
  }

  /** Starts {@link #getVersion(byte[])}. For batches, see {@link RecordList#getVersion}. */
  public CompletableFuture<KeyVersion> getVersionAsync(byte[] key) {
    return getAllAsync(new RecordList().addKey(key)).thenApply(records -> records.getVersion(0));
  }

  private static byte[] copyKey(byte[] key) {
    Limits.checkKeyLength(key.length);
    return key.clone();
  }

  /** Returns the latest reading under the UTF-8 encoding of {@code key}, if there is one. */
  public Optional<Reading> get(String key) {
    return get(Limits.encodeText("key", key));
  }

  /** Returns the latest reading of the key, if it has one. */
  public Optional<Reading> get(byte[] key) {
    return ClientEventLoop.await(() -> getAsync(key));
  }

  /** Reads the latest reading of the key. */
  public CompletableFuture<Optional<Reading>> getAsync(byte[] key) {
    return getAllAsync(List.of(key)).thenApply(results -> results.get(0));
  }

  /**
   * Returns the latest reading of each key, in order. Each is read by itself, not as a snapshot.
   */
  public List<Optional<Reading>> getAll(List<byte[]> keys) {
    return ClientEventLoop.await(() -> getAllAsync(keys));
  }

  /** Reads the latest reading of each key, in order. */
  public CompletableFuture<List<Optional<Reading>>> getAllAsync(List<byte[]> keys) {
    return getAllAsync(BatchEncoder.encodeKeys(keys))
        .thenApply(
            records ->
                IntStream.range(0, records.size())
                    .mapToObj(index -> Optional.ofNullable(records.getReading(index)))
                    .toList());
  }

  /**
   * Reads encoded keys, with their generations; a key with no reading has sequence -1. A
   * {@linkplain RecordList#isConflict conflict} fails only its own element.
   */
  public RecordList getAll(RecordList keys) {
    return ClientEventLoop.await(() -> getAllAsync(keys));
  }

  /** Reads encoded keys; the result has sequence -1 for a key with no reading. */
  public CompletableFuture<RecordList> getAllAsync(RecordList keys) {
    return submitter.submitRead(keys).thenApply(LumenClient::requireEveryKey);
  }

  static RecordList requireEveryKey(ReadResult result) {
    result.failures().keySet().stream()
        .filter(index -> result.findVersionFailure(index, index + 1) != null)
        .min(Integer::compare)
        .ifPresent(index -> new KeyResult(result, index).checkSuccess());
    return result.records();
  }

  /** As {@link #getAll}, but a key that fails does not fail the others. */
  public List<KeyResult> getEach(List<byte[]> keys) {
    return ClientEventLoop.await(() -> getEachAsync(keys));
  }

  /** Reads each key, in order; a key that fails does not fail the others. */
  public CompletableFuture<List<KeyResult>> getEachAsync(List<byte[]> keys) {
    return submitter
        .submitRead(BatchEncoder.encodeKeys(keys))
        .thenApply(
            result ->
                IntStream.range(0, result.records().size())
                    .mapToObj(index -> new KeyResult(result, index))
                    .toList());
  }

  /**
   * Streams the latest reading of every key once, in no useful order, fetching page by page. If
   * keys have a {@linkplain RecordList#isConflict conflict}, the stream ends with a {@link
   * LumenException} that names them.
   */
  public Stream<Reading> scan() {
    return scan(ALL_PARTITIONS);
  }

  /** Streams the readings of some partitions; disjoint ranges can be scanned in parallel. */
  public Stream<Reading> scan(PartitionRange partitions) {
    return ReadingStream.streamReadings(
        Stream.iterate(
                Optional.of(scan(0, partitions, SCAN_PAGE_RECORDS)),
                Optional::isPresent,
                previous ->
                    previous
                        .filter(page -> page.cursor() != 0)
                        .map(page -> scan(page.cursor(), partitions, SCAN_PAGE_RECORDS)))
            .map(page -> page.orElseThrow().records()));
  }

  /** Returns one page of about {@code count} records; start with cursor 0. */
  public ScanPage scan(long cursor, PartitionRange partitions, int count) {
    return ClientEventLoop.await(() -> scanAsync(cursor, partitions, count));
  }

  /** Reads one page of about {@code count} records; start with cursor 0. */
  public CompletableFuture<ScanPage> scanAsync(long cursor, PartitionRange partitions, int count) {
    Objects.requireNonNull(partitions, "partitions");
    return submitter.submitQuery(router -> router.scan(cursor, partitions, count));
  }

  /** Returns the reader of the cut-off at {@code time}; {@link AdminClient} creates cut-offs. */
  public CutoffView getCutoff(Instant time) {
    return new CutoffView(submitter, time);
  }

  /** Streams each key that has had no new reading for {@code duration}, in no useful order. */
  public Stream<SilentKey> scanSilent(Duration duration) {
    return scanSilent(duration, "*", ALL_PARTITIONS);
  }

  /**
   * Streams the silent keys of some partitions, with the guarantees of a scan and in bounded
   * memory. Deleted and reset keys are not listed.
   *
   * @param duration counted in whole seconds, by the clocks of the nodes
   * @param pattern a glob with {@code *}, {@code ?} and {@code [a-z]}, which the key must match
   */
  public Stream<SilentKey> scanSilent(
      Duration duration, String pattern, PartitionRange partitions) {
    SilenceFilter filter = createFilter(duration, pattern);
    int setCount = (int) IntStream.of(getReplicaSetIndexes()).distinct().count();
    int maxPartCount = Math.min(MAX_SILENT_PARTS, submitter.getMaxQueryCount());
    return new ParallelScan(
            (cursor, part) ->
                submitter.submitQuery(
                    router ->
                        router.getLifeCycle().scanSilent(cursor, part, SILENT_PAGE_KEYS, filter)))
        .streamPages(partitions, Math.min(2 * setCount, maxPartCount))
        .flatMap(
            page -> IntStream.range(0, page.size()).mapToObj(index -> new SilentKey(page, index)));
  }

  /** Counts the keys that {@link #scanSilent(Duration)} would list. */
  public long countSilent(Duration duration) {
    return countSilent(duration, "*", 0).get(0).count();
  }

  /**
   * Counts the silent keys that match {@code pattern}, by their first {@code prefixLength} bytes,
   * in the order of those prefixes. With length 0, there is one element. All callers who ask the
   * same thing share the work.
   *
   * @throws LumenException if any partition has no quorum
   * @throws IllegalArgumentException if there are over 50,000 prefixes
   */
  public List<SilentCount> countSilent(Duration duration, String pattern, int prefixLength) {
    var query = new SilentQuery(createFilter(duration, pattern), prefixLength);
    return ClientEventLoop.await(
            () -> submitter.submitQuery(router -> CountRequest.countKeys(router, query)))
        .getCountsByPrefix()
        .entrySet()
        .stream()
        .map(entry -> new SilentCount(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** Streams an event for each key that is silent now, and then the changes. */
  public Stream<SilenceEvent> watchSilent(Duration duration, String pattern) {
    return watchSilent(duration, pattern, List.of());
  }

  /**
   * Streams an event whenever a key that matches {@code pattern} goes silent, returns or is
   * removed. It checks every 5 s, keeps the silent keys in memory, and blocks until the stream is
   * closed or its thread is interrupted.
   *
   * @param silentKeys those whose last event in an earlier watch was {@link SilenceEvent.Silent};
   *     the first events are the difference
   */
  public Stream<SilenceEvent> watchSilent(
      Duration duration, String pattern, Collection<byte[]> silentKeys) {
    return new SilenceWatch(submitter, createFilter(duration, pattern), silentKeys).streamEvents();
  }

  /** Reads the next page of all changes; start with {@link ChangePage#FIRST_CURSOR}. */
  public ChangePage pollChanges(String cursor) {
    return pollChanges(cursor, ALL_PARTITIONS, "*", SCAN_PAGE_RECORDS);
  }

  /**
   * Reads about {@code count} changes of the keys in {@code partitions} that match {@code pattern}.
   * Each version is durable, and a key's versions never decrease; they may repeat, and intermediate
   * ones are skipped. Disjoint ranges can be read in parallel, each with its own cursor.
   *
   * @throws RecoveredException if the cursor is older than a recovery
   * @throws IllegalArgumentException if the cursor belongs to another cluster, pattern or range
   */
  public ChangePage pollChanges(
      String cursor, PartitionRange partitions, String pattern, int count) {
    return ClientEventLoop.await(() -> pollChangesAsync(cursor, partitions, pattern, count));
  }

  /** Starts {@link #pollChanges(String, PartitionRange, String, int)}. */
  public CompletableFuture<ChangePage> pollChangesAsync(
      String cursor, PartitionRange partitions, String pattern, int count) {
    var filter = FeedFilter.create(partitions, Limits.encodeText("pattern", pattern));
    return LifeCycleCalls.translateRefusal(
        submitter.submitQuery(router -> ChangeFeed.readPage(router, cursor, filter, count)));
  }

  /**
   * Makes every node erase the overwritten values from its files, as after a delete. It needs the
   * write role.
   *
   * @hidden
   */
  @SuppressWarnings("InvalidBlockTag") // Error Prone does not know the standard hidden tag.
  public void requestErasure() {
    ClientEventLoop.await(() -> submitter.submitQuery(ErasureRequest::requestErasure));
  }

  private static SilenceFilter createFilter(Duration duration, String pattern) {
    return new SilenceFilter(duration.toSeconds(), Limits.encodeText("pattern", pattern));
  }

  /**
   * As {@link #putAll(RecordList)}, but the records keep their receive times, as an import needs.
   *
   * @hidden
   */
  @SuppressWarnings("InvalidBlockTag") // Error Prone does not know the standard hidden tag.
  public List<Outcome> putVersions(RecordList records) {
    return ClientEventLoop.await(() -> submitter.submitWrite(records));
  }

  /**
   * Runs a request of the backup commands on the router, and waits for it.
   *
   * @hidden
   */
  @SuppressWarnings("InvalidBlockTag") // Error Prone does not know the standard hidden tag.
  public <T> T callRouter(Function<Router, CompletableFuture<T>> request) {
    return ClientEventLoop.await(() -> submitter.submitQuery(request));
  }

  /** Returns what each home of the key holds. This is a diagnostic, not a quorum read. */
  public List<Location> locate(byte[] key) {
    byte[] checkedKey = copyKey(key);
    return ClientEventLoop.await(() -> submitter.submitQuery(router -> router.locate(checkedKey)));
  }

  /** Returns the outcomes and latencies of this client's calls so far. */
  public ClientStatistics getStatistics() {
    return submitter.getStatistics();
  }

  /**
   * Returns how many records have failed, by cause.
   *
   * @hidden
   */
  @SuppressWarnings("InvalidBlockTag") // Error Prone does not know the standard hidden tag.
  public Map<Failure, Long> countFailures() {
    return submitter.countFailures();
  }

  /** Waits for the requests in flight, which end by their deadlines, and closes the connections. */
  @Override
  public void close() {
    if (ClientEventLoop.isIoThread()) {
      throw new IllegalStateException("Closing the client on its I/O thread would deadlock");
    }
    submitter.close();
  }
}
