package io.lumen.topology;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.allocation.RingChanges;
import io.lumen.ring.Member;
import io.lumen.ring.RingCodec;
import io.lumen.simulation.BlockingScheduler;
import io.lumen.storage.DirectoryReader;
import io.lumen.storage.FileDisk;
import io.lumen.storage.RecordStore;
import io.lumen.storage.StorageConfig;
import io.lumen.storage.StorageListener;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryDamageTest {
  private static final int COMMIT_COUNT = 3;
  private static final int COMMIT_BYTES = 4096;

  private final BlockingScheduler scheduler = new BlockingScheduler();
  private final SplittableRandom random = new SplittableRandom(1);

  @TempDir Path directory;

  /** A start overwrites the traces of a damaged last commit. */
  @ParameterizedTest
  @ValueSource(ints = {1, COMMIT_COUNT - 1})
  void damageIsReportedUntilTheNewDiskIdIsAMember(int commitIndex) throws IOException {
    try (RecordStore store = openStore()) {
      for (int index = 0; index < COMMIT_COUNT; index++) {
        commitRingWithMember(store);
      }
    }
    assertThat(findDamage()).isNull();
    Path segment = directory.resolve("segment-0000000000000000.log");
    try (var channel = FileChannel.open(segment, StandardOpenOption.WRITE)) {
      channel.write(UTF_8.encode("damage".repeat(20)), (long) commitIndex * COMMIT_BYTES);
    }
    assertThat(findDamage()).contains("Corrupt");

    for (int startCount = 0; startCount < 2; startCount++) {
      openStore().close();
      assertThat(findDamage()).contains("an earlier start");
    }

    try (RecordStore store = openStore()) {
      commitRingWithMember(store);
    }
    assertThat(findDamage()).isNull();
  }

  private @Nullable String findDamage() {
    try (var reader = DirectoryReader.open(directory, DirectoryReader.DEFAULT_MEMORY_LIMIT_BYTES)) {
      return DirectoryDamage.findUnrepairedDamage(reader);
    }
  }

  private void commitRingWithMember(RecordStore store) {
    List<Member> members =
        List.of(
            new Member("a1", "a", store.getDiskId()),
            new Member("b1", "b", 2),
            new Member("c1", "c", 3));
    store.putMetadata(RingLearner.METADATA_KEY, RingCodec.encode(RingChanges.create(members, 1)));
    store.startCommit();
    scheduler.runUntil(() -> !store.isCommitInFlight());
  }

  private RecordStore openStore() {
    RecordStore store =
        RecordStore.open(
            FileDisk.open(directory, scheduler), StorageConfig.SMALL, "a1", "a", random, scheduler);
    store.setListener(
        new StorageListener() {
          @Override
          public void onDurable(long commit) {}

          @Override
          public void onFailure(Throwable cause) {
            throw new AssertionError(cause);
          }
        });
    return store;
  }
}
