package io.lumen.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.network.Scheduler;
import io.lumen.network.WorkerThreads;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.simulation.SimulatedDisk;
import io.lumen.simulation.Simulation;
import io.lumen.storage.Admission.Purpose;
import io.lumen.storage.Admission.Verdict;
import io.lumen.storage.TestRecords.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** A store on a simulated disk, beside a map of what it should hold. */
final class StoreHarness implements Scheduler, StorageListener {
  static final long MILLISECOND_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int BATCH_RECORDS = 50;

  final Simulation simulation;
  final RandomGenerator random;
  final SimulatedDisk disk;
  final Map<String, Version> expected = new TreeMap<>();
  final List<Throwable> failures = new ArrayList<>();
  StorageConfig config;
  WorkerThreads workers = WorkerThreads.NONE;
  RecordStore store;

  /** Added to the delay of each task that the store schedules. */
  long timerDelayNanos;

  StoreHarness(long seed) {
    this(seed, StorageConfig.TINY);
  }

  StoreHarness(long seed, StorageConfig config) {
    this.config = config;
    simulation = new Simulation(seed);
    random = simulation.createRandom();
    disk = new SimulatedDisk(random.nextLong());
    store = openAs("node", "rack");
  }

  RecordStore openAs(String nodeName, String rack) {
    RecordStore opened =
        RecordStore.open(disk.open(this), config, nodeName, rack, random, this, workers);
    opened.setListener(this);
    return opened;
  }

  void reopen() {
    store = openAs("node", "rack");
  }

  void crashAndReopen() {
    disk.crash();
    reopen();
  }

  /** Writes one batch if there is capacity, and checks each result against the model. */
  boolean tryWrite(List<Version> versions, boolean refuseConflicts) {
    return tryWrite(versions, refuseConflicts, Purpose.COPY);
  }

  boolean tryWrite(List<Version> versions, boolean refuseConflicts, Purpose purpose) {
    RecordBatch batch = TestRecords.createBatch(versions);
    // The model has no receive times. With equal ones, the value hash decides a conflict.
    for (int index = 0; index < batch.getCount(); index++) {
      Records.setRestoredReceiveTime(batch.getBuffer(), batch.getOffset(index), 1);
    }
    if (store.admit(batch, purpose) != Verdict.ADMITTED) {
      return false;
    }
    WriteResult[] results = new WriteResult[versions.size()];
    int rejectedCount = store.write(batch, refuseConflicts, results);
    List<WriteResult> expectedResults =
        versions.stream().map(version -> applyToModel(version, refuseConflicts)).toList();
    assertThat(results).containsExactlyElementsOf(expectedResults);
    assertThat(expectedResults)
        .filteredOn(result -> result == WriteResult.SUPERSEDED || result == WriteResult.CONFLICT)
        .hasSize(rejectedCount);
    return true;
  }

  /** Writes and commits the versions in small batches, waiting for capacity where necessary. */
  void writeDurably(List<Version> versions) {
    for (int start = 0; start < versions.size(); start += BATCH_RECORDS) {
      List<Version> batch =
          versions.subList(start, Math.min(start + BATCH_RECORDS, versions.size()));
      for (int attempt = 0; !tryWrite(batch, false); attempt++) {
        assertThat(attempt).as("attempts without capacity").isLessThan(1000);
        store.startCommit();
        simulation.runFor(MILLISECOND_NANOS);
      }
      commit();
    }
  }

  void commit() {
    long pendingCommit = store.getPendingCommit();
    while (store.getDurableCommit() < pendingCommit) {
      store.startCommit();
      assertThat(simulation.runUntil(() -> !store.isCommitInFlight(), SECOND_NANOS)).isTrue();
    }
  }

  void assertContent() {
    assertThat(TestRecords.readAll(store)).isEqualTo(expected);
    assertThat(store.getRecordCount()).isEqualTo(expected.size());
  }

  List<String> listSegments() {
    return disk.listFiles().keySet().stream().filter(name -> name.endsWith(".log")).toList();
  }

  @Override
  public long getNanos() {
    return simulation.getNanos();
  }

  @Override
  public long getUnixMillis() {
    return simulation.getUnixMillis();
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    simulation.schedule(delayNanos + timerDelayNanos, task);
  }

  @Override
  public void onDurable(long commit) {
    assertThat(store.getDurableCommit()).isEqualTo(commit);
  }

  @Override
  public void onCommitRequired() {
    store.startCommit();
  }

  @Override
  public void onFailure(Throwable cause) {
    failures.add(cause);
  }

  private WriteResult applyToModel(Version version, boolean refuseConflicts) {
    Version stored = expected.get(version.key());
    if (stored == null || version.sequence() > stored.sequence()) {
      expected.put(version.key(), version);
      return WriteResult.APPLIED;
    }
    if (version.sequence() < stored.sequence()) {
      return WriteResult.SUPERSEDED;
    }
    if (version.compareTo(stored) > 0 && !refuseConflicts) {
      expected.put(version.key(), version);
    }
    return version.compareTo(stored) == 0 ? WriteResult.DUPLICATE : WriteResult.CONFLICT;
  }
}
