package io.lumen.gateway;

import io.lumen.client.ChangePage;
import io.lumen.client.Location;
import io.lumen.client.RecordList;
import io.lumen.client.ScanPage;
import io.lumen.feed.ChangeFeed;
import io.lumen.feed.FeedFilter;
import io.lumen.outage.BatchedCounts;
import io.lumen.outage.PrefixCounts;
import io.lumen.outage.SharedWatches;
import io.lumen.outage.SilentQuery;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.lumen.protocol.SilenceFilter;
import io.lumen.protocol.ValueLimits;
import io.lumen.protocol.WriterTimes;
import io.lumen.quorum.RequestMetrics;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.Ring;
import io.lumen.routing.Directory;
import io.lumen.routing.ReadResult;
import io.lumen.routing.RecordLifeCycle;
import io.lumen.routing.Router;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The {@link Router} operations that the ports use; tests complete them in any order. */
public interface Backend {
  /**
   * Puts the records' outcomes at the start of {@code outcomes}. The writes of one key get their
   * outcomes in the order of the calls. Each record has passed {@link #checkWritable}.
   */
  CompletableFuture<Outcome[]> write(RecordList records, Outcome[] outcomes);

  /**
   * The same, for a write that has already spent {@code waitedNanos} of its timeout.
   *
   * @param isAwaited see {@link io.lumen.routing.SequentialWriteDetector}
   */
  default CompletableFuture<Outcome[]> write(
      RecordList records, Outcome[] outcomes, boolean isAwaited, long waitedNanos) {
    return write(records, outcomes);
  }

  /** Counts records in the metrics that were refused before their admission. */
  default void recordRefusal(boolean isWrite, int recordCount) {}

  /** See {@link io.lumen.routing.RecordLifeCycle#checkWritable}. */
  void checkWritable(long generation, long writerTime);

  CompletableFuture<ReadResult> readEach(RecordList keys);

  /** The same, for a read that has already spent {@code waitedNanos} of its timeout. */
  default CompletableFuture<ReadResult> readEach(RecordList keys, long waitedNanos) {
    return readEach(keys);
  }

  CompletableFuture<ScanPage> scan(long cursor, PartitionRange partitions, int count);

  /** See {@link io.lumen.routing.CutoffReader#readEach}. */
  CompletableFuture<ReadResult> readCutoff(long time, RecordList keys);

  /** See {@link io.lumen.routing.CutoffReader#scan}. */
  CompletableFuture<ScanPage> scanCutoff(
      long time, long cursor, PartitionRange partitions, int count, byte @Nullable [] pattern);

  CompletableFuture<List<Location>> locate(byte[] key);

  /**
   * Returns the index of the partition's replica set, or {@link Quota#MIXED_SETS} without a ring.
   */
  int findSetIndex(int partition);

  /**
   * As {@link #checkWritable}, for a delete up to {@code sequence}, or for a reset if that is
   * absent.
   */
  default void checkTombstone(byte[] key, long generation, long sequence) {
    checkWritable(generation, WriterTimes.NONE);
  }

  /** Writes a list of one record. It throws what {@link #checkWritable} throws. */
  default CompletableFuture<WriteResult> writeRecord(RecordList record) {
    if (Records.isTombstone(record.getBuffer(), record.getOffset(0))) {
      checkTombstone(record.getKey(0), record.getGeneration(0), record.getVersion(0).sequence());
    } else {
      checkWritable(record.getGeneration(0), record.getWriterTime(0));
    }
    return write(record, new Outcome[1])
        .thenCompose(
            outcomes ->
                outcomes[0] == Outcome.STALE_GENERATION
                    ? readHigherVersions(record, new int[] {0})
                        .thenApply(versions -> new WriteResult(outcomes[0], versions.get(0)))
                    : CompletableFuture.completedFuture(new WriteResult(outcomes[0], null)));
  }

  /** Deletes the readings up to the generation and sequence of {@code version}. */
  default CompletableFuture<WriteResult> deleteKey(byte[] key, KeyVersion version) {
    return writeRecord(new RecordList().addDeletion(key, version.generation(), version.sequence()));
  }

  /** Raises the key to {@code generation}. A repeated reset is SAVED. */
  default CompletableFuture<WriteResult> resetKey(byte[] key, long generation) {
    return writeRecord(new RecordList().addReset(key, generation))
        .thenApply(
            result ->
                new WriteResult(
                    RecordLifeCycle.convertResetOutcome(result.outcome()), result.storedVersion()));
  }

  /**
   * Returns by index the stored versions of the keys of the stale writes at {@code indexes}. It is
   * one read of at most one byte of each value, so its memory is proportional to that of the
   * writes. An index is absent if its read fails or finds no higher generation, as when only one
   * home has that.
   */
  default CompletableFuture<Map<Integer, KeyVersion>> readHigherVersions(
      RecordList records, int[] indexes) {
    var keys = new RecordList();
    for (int index : indexes) {
      keys.addKey(records.getKey(index));
      ValueLimits.setLimit(keys.getBuffer(), keys.getOffset(keys.size() - 1), 1);
    }
    return readEach(keys)
        .thenApply(
            read -> {
              Map<Integer, KeyVersion> versionsByIndex = new HashMap<>();
              for (int keyIndex = 0; keyIndex < indexes.length; keyIndex++) {
                if (read.findVersionFailure(keyIndex, keyIndex + 1) == null
                    && read.records().getGeneration(keyIndex)
                        > records.getGeneration(indexes[keyIndex])) {
                  versionsByIndex.put(indexes[keyIndex], read.getVersion(keyIndex));
                }
              }
              read.records().release();
              return versionsByIndex;
            });
  }

  CompletableFuture<ScanPage> scanSilent(
      long cursor, PartitionRange partitions, int count, SilenceFilter filter);

  /** See {@link BatchedCounts#countKeys}. */
  CompletableFuture<PrefixCounts> countSilent(SilentQuery query);

  /** See {@link SharedWatches#openViewer}. */
  SharedWatches.Viewer watchSilent(SilenceFilter filter);

  /** See {@link ChangeFeed#readPage}. */
  CompletableFuture<ChangePage> readChanges(String cursor, FeedFilter filter, int count);

  /** Counts the keys of the whole cluster. */
  CompletableFuture<Long> countKeys();

  /** The production backend. */
  record Routed(
      Router router,
      Directory directory,
      Supplier<CompletableFuture<Long>> keyCounter,
      BatchedCounts counts,
      SharedWatches watches)
      implements Backend {
    public Routed(
        Router router,
        Directory directory,
        Supplier<CompletableFuture<Long>> keyCounter,
        SharedWatches watches) {
      this(router, directory, keyCounter, new BatchedCounts(router), watches);
    }

    @Override
    public SharedWatches.Viewer watchSilent(SilenceFilter filter) {
      return watches.openViewer(filter);
    }

    @Override
    public CompletableFuture<ChangePage> readChanges(String cursor, FeedFilter filter, int count) {
      return ChangeFeed.readPage(router, cursor, filter, count);
    }

    @Override
    public CompletableFuture<Long> countKeys() {
      return keyCounter.get();
    }

    @Override
    public CompletableFuture<PrefixCounts> countSilent(SilentQuery query) {
      return counts.countKeys(query);
    }

    @Override
    public int findSetIndex(int partition) {
      Ring ring = directory.getRing();
      return ring == null ? Quota.MIXED_SETS : ring.getReplicaSetIndex(partition);
    }

    @Override
    public CompletableFuture<Outcome[]> write(RecordList records, Outcome[] outcomes) {
      return write(records, outcomes, false, 0);
    }

    @Override
    public void recordRefusal(boolean isWrite, int recordCount) {
      router
          .getEnvironment()
          .metrics()
          .recordEvents(
              isWrite ? RequestMetrics.Event.OVERLOADED : RequestMetrics.Event.FAILED_READ,
              recordCount,
              0);
    }

    private long computeStartNanos(long waitedNanos) {
      return router.getEnvironment().scheduler().getNanos() - waitedNanos;
    }

    @Override
    public CompletableFuture<ReadResult> readEach(RecordList keys, long waitedNanos) {
      return router.readEach(keys, computeStartNanos(waitedNanos));
    }

    @Override
    public CompletableFuture<Outcome[]> write(
        RecordList records, Outcome[] outcomes, boolean isAwaited, long waitedNanos) {
      return router
          .write(records, outcomes, isAwaited, computeStartNanos(waitedNanos), null)
          .exceptionally(failure -> RecordLifeCycle.refuseWrites(failure, outcomes));
    }

    @Override
    public void checkWritable(long generation, long writerTime) {
      router.getLifeCycle().checkWritable(generation, writerTime);
    }

    @Override
    public CompletableFuture<ReadResult> readEach(RecordList keys) {
      return router.readEach(keys);
    }

    @Override
    public CompletableFuture<ScanPage> scan(long cursor, PartitionRange partitions, int count) {
      return router.scan(cursor, partitions, count);
    }

    @Override
    public CompletableFuture<ReadResult> readCutoff(long time, RecordList keys) {
      return router.getCutoffs().readEach(time, keys);
    }

    @Override
    public CompletableFuture<ScanPage> scanCutoff(
        long time, long cursor, PartitionRange partitions, int count, byte @Nullable [] pattern) {
      return router.getCutoffs().scan(time, cursor, partitions, count, pattern, false);
    }

    @Override
    public CompletableFuture<List<Location>> locate(byte[] key) {
      return router.locate(key);
    }

    @Override
    public CompletableFuture<ScanPage> scanSilent(
        long cursor, PartitionRange partitions, int count, SilenceFilter filter) {
      return router.getLifeCycle().scanSilent(cursor, partitions, count, filter);
    }
  }
}
