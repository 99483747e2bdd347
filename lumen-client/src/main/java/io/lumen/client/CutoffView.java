package io.lumen.client;

import io.lumen.protocol.Limits;
import io.lumen.ring.PartitionRange;
import io.lumen.routing.ReadResult;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads one closed cut-off: each key's highest version whose time is at most the cut-off's. Every
 * call gives the same result. Thread-safe, and valid while its {@link LumenClient} is open.
 *
 * <p>For a cut-off that is not closed, a call throws {@link AdminClient.RefusedException}, whose
 * message names the state. Other failures are those of {@link LumenClient}.
 */
public final class CutoffView {
  private static final int PAGE_RECORDS = 2000;
  private static final int MAX_SCAN_PARTS = 8;

  private final RequestSubmitter submitter;
  private final long time;

  CutoffView(RequestSubmitter submitter, Instant time) {
    this.submitter = submitter;
    this.time = CutoffInfo.toUnixSeconds(time);
  }

  /** Returns the reading under the UTF-8 encoding of {@code key}, if it had one. */
  public Optional<Reading> get(String key) {
    return get(Limits.encodeText("key", key));
  }

  /** Returns the reading of the key, if it had one. */
  public Optional<Reading> get(byte[] key) {
    return getAll(List.of(key)).get(0);
  }

  /** Returns the reading of each key, in order. */
  public List<Optional<Reading>> getAll(List<byte[]> keys) {
    RecordList records = getAll(BatchEncoder.encodeKeys(keys));
    return IntStream.range(0, records.size())
        .mapToObj(index -> Optional.ofNullable(records.getReading(index)))
        .toList();
  }

  /** Reads encoded keys, with their generations; a key with no reading has sequence -1. */
  public RecordList getAll(RecordList keys) {
    return ClientEventLoop.await(() -> getAllAsync(keys));
  }

  /** Starts {@link #getAll(RecordList)}. The list can be reused as soon as this returns. */
  public CompletableFuture<RecordList> getAllAsync(RecordList keys) {
    RecordList copy = keys.copyRecords(IntStream.range(0, keys.size()).toArray());
    CompletableFuture<ReadResult> result = submitter.submitCutoffRead(time, copy);
    return LifeCycleCalls.translateRefusal(result).thenApply(LumenClient::requireEveryKey);
  }

  /** Streams every reading once, in no useful order, in bounded memory. */
  public Stream<Reading> scan() {
    return scan("*", LumenClient.ALL_PARTITIONS);
  }

  /**
   * Streams the readings of some partitions whose keys match; the homes select them.
   *
   * @param pattern a glob with {@code *}, {@code ?} and {@code [a-z]}
   */
  public Stream<Reading> scan(String pattern, PartitionRange partitions) {
    return ReadingStream.streamReadings(
        new ParallelScan((cursor, part) -> scanAsync(cursor, part, PAGE_RECORDS, pattern))
            .streamPages(partitions, Math.min(MAX_SCAN_PARTS, submitter.getMaxQueryCount())));
  }

  /** Reads one page of about {@code count} matching records, or fewer; start with cursor 0. */
  public CompletableFuture<ScanPage> scanAsync(
      long cursor, PartitionRange partitions, int count, String pattern) {
    Objects.requireNonNull(partitions, "partitions");
    byte[] patternBytes = Limits.encodeText("pattern", pattern);
    return LifeCycleCalls.translateRefusal(
        submitter.submitQuery(
            router ->
                router.getCutoffs().scan(time, cursor, partitions, count, patternBytes, false)));
  }
}
