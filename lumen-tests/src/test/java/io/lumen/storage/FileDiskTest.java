package io.lumen.storage;

import static io.lumen.storage.TestRecords.createBatch;
import static io.lumen.storage.TestRecords.createReadings;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.protocol.RecordBatch;
import io.lumen.simulation.BlockingScheduler;
import io.lumen.storage.Admission.Purpose;
import io.lumen.storage.Admission.Verdict;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class FileDiskTest {
  private final BlockingScheduler scheduler = new BlockingScheduler();
  private final SplittableRandom random = new SplittableRandom(1);

  /** Opens the directory in a process of its own. */
  static final class SecondProcess {
    private SecondProcess() {}

    public static void main(String[] arguments) {
      FileDisk.open(Path.of(arguments[0]), new BlockingScheduler()).close();
    }
  }

  static Stream<StorageConfig> getConfigs() {
    return Stream.of(StorageConfig.DEFAULT, StorageConfig.SMALL, StorageConfig.TINY);
  }

  @ParameterizedTest
  @MethodSource("getConfigs")
  void recoversAfterTheLogWasRecycled(StorageConfig config, @TempDir Path directory) {
    RecordStore store = open(directory.resolve("missing/data"), config);
    write(store, 0, 1000, 0);
    int sequence = 1;
    while (store.getWrittenBytes() < 2 * store.getDiskBytes() || store.getCopiedBytes() == 0) {
      write(store, 100, 1000, sequence++);
    }
    var expected = TestRecords.readAll(store);
    long diskId = store.getDiskId();
    long commit = store.getDurableCommit();
    store.close();

    try (RecordStore reopened = open(directory.resolve("missing/data"), config)) {
      assertThat(reopened.getDiskId()).isEqualTo(diskId);
      assertThat(reopened.getRecoveredCommit()).isEqualTo(commit);
      assertThat(TestRecords.readAll(reopened)).hasSize(1000).isEqualTo(expected);
    }
  }

  @Test
  void directoryCannotBeOpenedTwice(@TempDir Path directory) throws Exception {
    try (FileDisk _ = FileDisk.open(directory, scheduler)) {
      assertThatThrownBy(() -> FileDisk.open(directory, scheduler))
          .isInstanceOf(StorageException.class)
          .hasMessageContaining("already open");
      assertThat(runSecondProcess(directory)).contains("Another process uses the data directory");
    }
    assertThat(runSecondProcess(directory)).doesNotContain("Exception");
  }

  @Test
  void detectsCopyButNotRename(@TempDir Path directory) throws IOException {
    long diskId;
    try (RecordStore store = open(directory.resolve("first"), StorageConfig.SMALL)) {
      write(store, 0, 100, 1);
      diskId = store.getDiskId();
    }
    Path renamed = Files.move(directory.resolve("first"), directory.resolve("renamed"));
    Path copy = copyDirectory(renamed, directory.resolve("copy"));
    Path moved = copyDirectory(renamed, directory.resolve("moved"));

    try (RecordStore renamedStore = open(renamed, StorageConfig.SMALL);
        RecordStore copiedStore = open(copy, StorageConfig.SMALL);
        RecordStore movedStore = open(moved, StorageConfig.SMALL.withMovedDirectory(true))) {
      assertThat(renamedStore.getDiskId()).isEqualTo(diskId);
      assertThat(movedStore.getDiskId()).isEqualTo(diskId);
      assertThat(copiedStore.getDiskId()).isNotEqualTo(diskId);
      assertThat(copiedStore.getRecordCount()).isEqualTo(100);
    }
  }

  @Test
  void namesThePathThatIsNotADirectory(@TempDir Path directory) throws IOException {
    Path file = Files.createFile(directory.resolve("file"));

    assertThatThrownBy(() -> FileDisk.open(file, scheduler))
        .isInstanceOf(StorageException.class)
        .hasMessageContaining(file.toString());
  }

  @Test
  void allocationBeyondTheFreeSpaceChangesNothing(@TempDir Path directory) {
    try (FileDisk disk = FileDisk.open(directory, scheduler)) {
      String[] files = directory.toFile().list();

      assertThatThrownBy(() -> disk.allocateFile("large", Long.MAX_VALUE))
          .isInstanceOf(DiskFullException.class);
      assertThat(directory.toFile().list()).containsExactlyInAnyOrder(files);
    }
  }

  @Test
  void failedStatOfASegmentStopsTheStartAndChangesNothing(@TempDir Path directory)
      throws IOException {
    Path data = directory.resolve("data");
    long diskId;
    try (RecordStore store = open(data, StorageConfig.SMALL)) {
      write(store, 0, 100, 1);
      diskId = store.getDiskId();
    }
    // A link to itself makes stat fail, with ELOOP.
    Path segment = data.resolve("segment-0000000000000000.log");
    Path intactSegment = Files.move(segment, directory.resolve("intact"));
    Files.createSymbolicLink(segment, segment);

    assertThatThrownBy(() -> open(data, StorageConfig.SMALL).close())
        .isInstanceOf(StorageException.class)
        .hasMessageContaining(segment.toString());

    Files.move(intactSegment, segment, StandardCopyOption.REPLACE_EXISTING);
    try (RecordStore store = open(data, StorageConfig.SMALL)) {
      assertThat(store.getDiskId()).isEqualTo(diskId);
      assertThat(store.getRecordCount()).isEqualTo(100);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"deleted", "replaced", "truncated"})
  void commitFailsIfTheOpenSegmentWas(String change, @TempDir Path directory) throws IOException {
    try (FileDisk disk = FileDisk.open(directory, scheduler)) {
      disk.allocateFile("segment", 1 << 20);
      assertThat(commitBlock(disk, 0)).isEmpty();

      if (change.equals("truncated")) {
        Files.write(directory.resolve("segment"), new byte[0]);
      } else if (change.equals("replaced")) {
        disk.allocateFile("segment", 1 << 20);
      } else {
        disk.deleteFile("segment");
      }

      assertThat(commitBlock(disk, Disk.BLOCK_BYTES)).containsInstanceOf(StorageException.class);
    }
  }

  @Test
  void ignoresAnUnreadableFileOfAnotherProgram(@TempDir Path directory) throws IOException {
    Files.createSymbolicLink(directory.resolve("latest"), directory.resolve("missing"));

    try (RecordStore store = open(directory, StorageConfig.SMALL)) {
      assertThat(store.wasEmpty()).isTrue();
    }
  }

  @Test
  void refillsAReserveThatAFullDiskLeftEmpty(@TempDir Path directory) throws IOException {
    Path reserve = Files.createFile(directory.resolve("reserved-space-and-inode.tmp"));

    FileDisk.open(directory, scheduler).close();

    assertThat(reserve).hasSize(512 << 10);
  }

  private Optional<Throwable> commitBlock(Disk disk, long offset) {
    var failure = new CompletableFuture<Optional<Throwable>>();
    disk.commit(
        List.of(new Disk.Write("segment", offset, ByteBuffer.allocate(Disk.BLOCK_BYTES))),
        cause -> failure.complete(Optional.ofNullable(cause)));
    scheduler.runUntil(failure::isDone);
    return failure.join();
  }

  private RecordStore open(Path directory, StorageConfig config) {
    return RecordStore.open(
        FileDisk.open(directory, scheduler), config, "node", "rack", random, scheduler);
  }

  private void write(RecordStore store, int firstMeter, int endMeter, int sequence) {
    RecordBatch batch = createBatch(createReadings(firstMeter, endMeter, sequence, 2000));
    scheduler.runUntil(() -> store.admit(batch, Purpose.WRITE) == Verdict.ADMITTED);
    store.write(batch, false, new WriteResult[batch.getCount()]);
    store.startCommit();
    scheduler.runUntil(() -> !store.isCommitInFlight());
  }

  private static Path copyDirectory(Path source, Path target) throws IOException {
    Files.createDirectory(target);
    try (Stream<Path> files = Files.list(source)) {
      for (Path file : files.toList()) {
        Files.copy(file, target.resolve(file.getFileName()));
      }
    }
    return target;
  }

  private static String runSecondProcess(Path directory) throws IOException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                SecondProcess.class.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .start();
    return process.inputReader().readAllAsString();
  }
}
