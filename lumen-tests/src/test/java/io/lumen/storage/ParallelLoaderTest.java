package io.lumen.storage;

import static io.lumen.storage.TestRecords.createBatch;
import static io.lumen.storage.TestRecords.createVersion;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.network.WorkerThreads;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Positions;
import io.lumen.protocol.Records;
import io.lumen.storage.TestRecords.Version;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParallelLoaderTest {
  private static final int SPACE_ID = 7;

  /** Each version is mapped to the commit that the index has for it. */
  private record Content(
      Map<Version, Long> commitsByVersion, List<Long> totals, List<Long> spaceTotals) {}

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 7})
  void loadsWhatOneThreadLoads(int workerCount) {
    var harness = new StoreHarness(workerCount, StorageConfig.SMALL);
    for (int round = 1; round <= 1500; round++) {
      harness.writeDurably(createVersions(harness, round));
      if (round % 3 == 0) {
        harness
            .store
            .getSpaces()
            .mergeRecords(SPACE_ID, createBatch(createVersions(harness, round)).getBuffer());
      }
      if (round % 700 == 0) {
        dropPartitions(harness, 1000 + round);
      }
    }
    harness.commit();
    harness.store.close();
    harness.reopen();
    Content expected = readContent(harness.store);
    harness.store.close();

    harness.workers = new WorkerThreads(workerCount);
    harness.reopen();

    harness.assertContent();
    assertThat(readContent(harness.store).equals(expected)).as("equal content").isTrue();
    harness.store.close();
  }

  @Test
  void replayDoesNotEnlargeANearlyFullTable() {
    long limitBytes = 32 << 20;
    var harness = new StoreHarness(1, StorageConfig.SMALL.withMemoryLimitBytes(limitBytes));
    for (int round = 0; harness.store.getMemoryBytes() < limitBytes * 92 / 100; round++) {
      List<Version> versions = new ArrayList<>();
      for (int index = 0; index < 50; index++) {
        versions.add(createVersion(round + "-" + index, 1, harness.random.nextInt(4000), round));
      }
      harness.writeDurably(versions);
    }
    long memoryBytes = harness.store.getMemoryBytes();
    harness.store.close();

    harness.workers = new WorkerThreads(7);
    harness.reopen();

    assertThat(harness.store.getMemoryBytes()).isLessThan(memoryBytes + limitBytes / 128);
    harness.store.close();
  }

  /** Has repeated keys, changing size classes, and two partitions whose sub-tables split. */
  private static List<Version> createVersions(StoreHarness harness, int round) {
    List<Version> versions = new ArrayList<>();
    for (int index = 0; index < 50; index++) {
      int number = harness.random.nextInt(1 + harness.random.nextInt(40_000));
      String key = number % 2 == 0 ? "meter-" + number : "{" + number % 4 + "}" + number;
      int valueLength = harness.random.nextInt(harness.random.nextInt(500) == 0 ? 20_000 : 60);
      versions.add(createVersion(key, 50L * round + index, valueLength, round));
    }
    return versions;
  }

  private static void dropPartitions(StoreHarness harness, int partitionCount) {
    var partitions = new BitSet();
    partitions.set(0, partitionCount);
    partitions.stream().forEach(harness.store::dropPartition);
    harness.store.getSpaces().dropPartitions(SPACE_ID, partitions);
    harness
        .expected
        .values()
        .removeIf(it -> partitions.get(Records.computePartition(it.encoded(), 0)));
  }

  private static Content readContent(RecordStore store) {
    Map<Version, Long> commits = new HashMap<>();
    store.visit(
        0,
        Positions.END,
        (buffer, offset, commit) -> commits.put(Version.decode(buffer, offset), commit));
    List<Long> totals =
        new ArrayList<>(List.of(store.getRecordBytes(), store.getLiveMemoryBytes()));
    for (int partition = 0; partition < Partitions.COUNT; partition++) {
      totals.add(store.getDigest(Positions.getStart(partition), Positions.getStart(partition + 1)));
    }
    KeySpace space = Objects.requireNonNull(store.getSpaces().findSpace(SPACE_ID));
    return new Content(commits, totals, List.of(space.getRecordCount(), space.getRecordBytes()));
  }
}
