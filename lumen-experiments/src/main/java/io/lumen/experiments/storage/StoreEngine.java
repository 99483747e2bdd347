package io.lumen.experiments.storage;

import io.lumen.network.WorkerThreads;
import io.lumen.protocol.RecordBatch;
import io.lumen.simulation.BlockingScheduler;
import io.lumen.storage.Admission.Purpose;
import io.lumen.storage.Admission.Verdict;
import io.lumen.storage.Disk;
import io.lumen.storage.FileDisk;
import io.lumen.storage.LookupVisitor;
import io.lumen.storage.RecordStore;
import io.lumen.storage.StorageConfig;
import io.lumen.storage.WriteResult;
import java.nio.file.Path;
import java.util.SplittableRandom;

/** The shipped store, with direct or buffered commits. */
final class StoreEngine implements Engine {
  private final BlockingScheduler scheduler = new BlockingScheduler();
  private final WriteResult[] results = new WriteResult[RecordBatch.MAX_RECORDS];
  private final RecordStore store;

  StoreEngine(Path directory, StorageConfig config, boolean isBuffered) {
    Disk disk = FileDisk.open(directory, scheduler);
    store =
        RecordStore.open(
            isBuffered ? new BufferedDisk(disk) : disk,
            config,
            "node",
            "rack",
            new SplittableRandom(),
            scheduler,
            new WorkerThreads(Runtime.getRuntime().availableProcessors() - 1));
    store.markConverted();
  }

  RecordStore getStore() {
    return store;
  }

  @Override
  public void write(RecordBatch batch) {
    store.write(batch, true, results);
  }

  @Override
  public void lookUp(RecordBatch keys, LookupVisitor visitor) {
    store.lookUp(keys, visitor);
  }

  @Override
  public void commit() {
    store.startCommit();
  }

  @Override
  public void waitForCapacity(int bytes) {
    scheduler.runReadyTasks();
    if (store.admitOverwrites(bytes, Purpose.RECOVERY) != Verdict.ADMITTED) {
      scheduler.runUntil(
          () -> {
            store.startCommit();
            return store.admitOverwrites(bytes, Purpose.RECOVERY) == Verdict.ADMITTED;
          });
    }
  }

  @Override
  public void flush() {
    scheduler.runUntil(
        () -> {
          store.startCommit();
          return !store.isCommitInFlight();
        });
  }

  @Override
  public void close() {
    store.close();
  }
}
