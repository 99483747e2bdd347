package io.lumen.gateway;

import io.lumen.client.Location;
import io.lumen.client.RecordList;
import io.lumen.client.ScanPage;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.SilenceFilter;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.Ring;
import io.lumen.routing.Directory;
import io.lumen.routing.PrecedingResets;
import io.lumen.routing.ReadResult;
import io.lumen.routing.Router;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;

/** The {@link Router} operations that the ports use; tests complete them in any order. */
public interface Backend {
  /**
   * Puts the records' outcomes at the start of {@code outcomes}. The future tells, by index, the
   * generation in which an acknowledged record got its outcome. The writes of one key get their
   * outcomes in the order of the calls.
   *
   * @param arrivalNanos since when the request may have waited behind others of its connection
   */
  CompletableFuture<IntUnaryOperator> write(
      RecordList records, Outcome[] outcomes, long arrivalNanos, PrecedingResets resets);

  CompletableFuture<ReadResult> readEach(RecordList keys);

  CompletableFuture<ScanPage> scan(long cursor, PartitionRange partitions, int count);

  CompletableFuture<List<Location>> locate(byte[] key);

  /**
   * Returns the index of the partition's replica set, or {@link Quota#MIXED_SETS} without a ring.
   */
  int findSetIndex(int partition);

  /** Deletes the readings up to the sequence of {@code deletion}, in its generation. */
  CompletableFuture<Outcome> deleteKey(byte[] key, KeyVersion deletion);

  /** Resets the key if it has the version {@code expected}. */
  CompletableFuture<Outcome> resetKey(byte[] key, KeyVersion expected);

  CompletableFuture<ScanPage> scanSilent(
      long cursor, PartitionRange partitions, int count, SilenceFilter filter);

  /** Counts the keys of the whole cluster. */
  CompletableFuture<Long> countKeys();

  /** The production backend. */
  record Routed(Router router, Directory directory, Supplier<CompletableFuture<Long>> keyCounter)
      implements Backend {
    @Override
    public CompletableFuture<Long> countKeys() {
      return keyCounter.get();
    }

    @Override
    public int findSetIndex(int partition) {
      Ring ring = directory.getRing();
      return ring == null ? Quota.MIXED_SETS : ring.getReplicaSetIndex(partition);
    }

    @Override
    public CompletableFuture<IntUnaryOperator> write(
        RecordList records, Outcome[] outcomes, long arrivalNanos, PrecedingResets resets) {
      return router.writeAndFindResets(records, outcomes, arrivalNanos, resets);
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
    public CompletableFuture<List<Location>> locate(byte[] key) {
      return router.locate(key);
    }

    @Override
    public CompletableFuture<Outcome> deleteKey(byte[] key, KeyVersion deletion) {
      return router.getLifeCycle().deleteInGeneration(key, deletion);
    }

    @Override
    public CompletableFuture<Outcome> resetKey(byte[] key, KeyVersion expected) {
      return router.getLifeCycle().resetKey(key, expected);
    }

    @Override
    public CompletableFuture<ScanPage> scanSilent(
        long cursor, PartitionRange partitions, int count, SilenceFilter filter) {
      return router.getLifeCycle().scanSilent(cursor, partitions, count, filter);
    }
  }
}
