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
import io.lumen.routing.ReadResult;
import io.lumen.routing.RecordLifeCycle;
import io.lumen.routing.Router;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The {@link Router} operations that the ports use; tests complete them in any order. */
public interface Backend {
  /**
   * Puts the records' outcomes at the start of {@code outcomes}. The writes of one key get their
   * outcomes in the order of the calls. Each generation has passed {@link #checkGeneration}.
   */
  CompletableFuture<Outcome[]> write(RecordList records, Outcome[] outcomes);

  /** See {@link io.lumen.routing.RecordLifeCycle#checkGeneration}. */
  void checkGeneration(long generation);

  CompletableFuture<ReadResult> readEach(RecordList keys);

  CompletableFuture<ScanPage> scan(long cursor, PartitionRange partitions, int count);

  CompletableFuture<List<Location>> locate(byte[] key);

  /**
   * Returns the index of the partition's replica set, or {@link Quota#MIXED_SETS} without a ring.
   */
  int findSetIndex(int partition);

  /** Deletes the readings up to the generation and sequence of {@code version}. */
  default CompletableFuture<Outcome> deleteKey(byte[] key, KeyVersion version) {
    checkGeneration(version.generation());
    return write(
            new RecordList().addDeletion(key, version.generation(), version.sequence()),
            new Outcome[1])
        .thenApply(outcomes -> outcomes[0]);
  }

  /** Raises the key to {@code generation}. */
  default CompletableFuture<Outcome> resetKey(byte[] key, long generation) {
    checkGeneration(generation);
    return write(new RecordList().addReset(key, generation), new Outcome[1])
        .thenApply(outcomes -> RecordLifeCycle.convertResetOutcome(outcomes[0]));
  }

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
    public CompletableFuture<Outcome[]> write(RecordList records, Outcome[] outcomes) {
      return router.write(records, outcomes);
    }

    @Override
    public void checkGeneration(long generation) {
      router.getLifeCycle().checkGeneration(generation);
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
    public CompletableFuture<ScanPage> scanSilent(
        long cursor, PartitionRange partitions, int count, SilenceFilter filter) {
      return router.getLifeCycle().scanSilent(cursor, partitions, count, filter);
    }
  }
}
