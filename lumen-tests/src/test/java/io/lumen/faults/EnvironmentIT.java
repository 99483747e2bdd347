package io.lumen.faults;

import static io.lumen.cli.CommandResult.createProcess;
import static io.lumen.cli.CommandResult.runLumen;
import static io.lumen.cli.CommandResult.runProcess;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.audit.AuditLog;
import io.lumen.cli.CommandResult;
import io.lumen.cli.Facility;
import io.lumen.cluster.FreePorts;
import io.lumen.simulation.BlockingScheduler;
import io.lumen.storage.Disk;
import io.lumen.storage.DiskFullException;
import io.lumen.storage.FileDisk;
import io.lumen.storage.RecordStore;
import io.lumen.storage.StorageConfig;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** File systems and network set-ups other than the usual ones. Mounting needs root. */
class EnvironmentIT extends ClusterTestBase {
  private final BlockingScheduler scheduler = new BlockingScheduler();
  private final int port = FreePorts.reserve(6);

  private Path mountImage(Facility facility, String mkfsCommand, String size) throws Exception {
    Path mountPoint = Files.createDirectory(directory.resolve("mount"));
    String script =
        "truncate -s %s \"$0\" && %s \"$0\" && mount -o loop \"$0\" \"$1\""
            .formatted(size, mkfsCommand);
    CommandResult result =
        runProcess(createProcess("sh", "-c", script, directory.resolve("image"), mountPoint));
    facility.assumeSuccess(result);
    closeAfterTest(() -> runProcess(createProcess("umount", mountPoint)).assertSuccess());
    return mountPoint;
  }

  @Test
  void refusesAFileSystemWithLargeBlocks() throws Exception {
    Path mountPoint = mountImage(Facility.XFS_IMAGES, "mkfs.xfs -q -b size=16384", "512m");

    assertThatThrownBy(() -> FileDisk.open(mountPoint, scheduler).close())
        .hasMessageContainingAll("blockBytes=16384", "ext4");
  }

  @Test
  void btrfsSnapshotHasAnotherFingerprint() throws Exception {
    Path mountPoint = mountImage(Facility.BTRFS_IMAGES, "mkfs.btrfs -q", "256m");
    FileDisk original = closeAfterTest(FileDisk.open(mountPoint, scheduler));
    Path snapshot = mountPoint.resolve("snapshot");

    runProcess(createProcess("btrfs", "subvolume", "snapshot", mountPoint, snapshot))
        .assertSuccess();

    String fingerprint = original.getFingerprint();
    assertThat(closeAfterTest(FileDisk.open(snapshot, scheduler)).hasFingerprint(fingerprint))
        .isFalse();
    assertThat(original.hasFingerprint(fingerprint.replaceFirst("/.*", "")))
        .as("the fingerprint that earlier releases stored")
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"+c", "+m"})
  void btrfsCompressionIsDisabledAndOtherAttributesStay(String attribute) throws Exception {
    Path mountPoint = mountImage(Facility.BTRFS_IMAGES, "mkfs.btrfs -q", "256m");
    Path data = Files.createDirectory(mountPoint.resolve("data"));
    runProcess(createProcess("chattr", attribute, "+d", data)).assertSuccess();

    openStore(data, false).close();

    String output = runProcess(createProcess("lsattr", "-d", data)).assertSuccess().output();
    assertThat(output.substring(0, output.indexOf(' ')).replace("-", "")).isEqualTo("dC");
  }

  @Test
  void fullBtrfsVolumeOverwritesAnAllocatedFile() throws Exception {
    Path mountPoint = mountImage(Facility.BTRFS_IMAGES, "mkfs.btrfs -q", "256m");
    FileDisk disk = closeAfterTest(FileDisk.open(mountPoint.resolve("data"), scheduler));
    ByteBuffer content = ByteBuffer.allocate(8 << 20);
    disk.allocateFile("segment", content.capacity());

    for (int round = 0; round < 3; round++) {
      runProcess(createProcess("sh", "-c", "cat /dev/zero >>\"$0\"", mountPoint.resolve("filler")))
          .assertFailure("No space left");
      var failure = new CompletableFuture<Optional<Throwable>>();
      disk.commit(
          List.of(new Disk.Write("segment", 0, content)),
          cause -> failure.complete(Optional.ofNullable(cause)));
      scheduler.runUntil(failure::isDone);
      assertThat(failure.join()).isEmpty();
    }
  }

  @Test
  void holdsTheLockOnAFileSystemWithoutBirthTimes() throws Exception {
    Path data = mountImage(Facility.EXT4_IMAGES, "mkfs.ext4 -q -I 128", "64m").resolve("data");
    FileDisk disk = closeAfterTest(FileDisk.open(data, scheduler));

    assertThat(disk.getFingerprint()).contains("#");

    String probe =
        "import fcntl, sys; fcntl.lockf(open(sys.argv[1], 'a'), fcntl.LOCK_EX | fcntl.LOCK_NB)";
    runProcess(createProcess("/usr/bin/python3", "-c", probe, data.resolve("fingerprint")))
        .assertFailure("BlockingIOError");
  }

  @Test
  void lackOfInodesIsAFullDisk() throws Exception {
    Path mountPoint = mountImage(Facility.EXT4_IMAGES, "mkfs.ext4 -q -N 64", "64m");
    FileDisk disk = closeAfterTest(FileDisk.open(mountPoint.resolve("data"), scheduler));
    runProcess(createProcess("sh", "-c", "cd \"$0\" && touch $(seq 200)", mountPoint))
        .assertFailure("No space left");

    assertThatThrownBy(() -> disk.allocateFile("segment", 1 << 20))
        .isInstanceOf(DiskFullException.class);

    disk.writeFile("identity", new byte[] {1});
    assertThat(disk.readFile("identity")).containsExactly(1);
  }

  @Test
  void auditLogStartsWithoutItsFileOnAFullVolume() throws Exception {
    Path mountPoint = mountImage(Facility.EXT4_IMAGES, "mkfs.ext4 -q -N 64", "64m");
    runProcess(createProcess("sh", "-c", "cd \"$0\" && touch $(seq 200)", mountPoint))
        .assertFailure("No space left");
    Path file = mountPoint.resolve("audit.log");
    AuditLog log = closeAfterTest(new AuditLog(file));

    log.startWriter();

    assertThat(file).doesNotExist();
    Files.delete(mountPoint.resolve("1"));
    log.logLocalAction("reload", "ok", null);
    waitUntil(() -> Files.readString(file).contains("reload"));
  }

  /** With this option, ext4 serves direct reads from its cache, which hides damage. */
  @Test
  void readsTheDiskOnExt4WithJournaledData() throws Exception {
    // mkfs writes the file. An umount flushes nothing while a parallel test's namespace has the
    // mount.
    Path source = Files.createDirectory(directory.resolve("source"));
    String content = "intact".repeat(Disk.BLOCK_BYTES);
    Files.writeString(source.resolve("segment"), content);
    String mkfs = "mkfs.ext4 -q -b 4096 -d '" + source + "' \"$0\" && tune2fs -o journal_data";
    Path mountPoint = mountImage(Facility.EXT4_IMAGES, mkfs, "64m");
    Path image = directory.resolve("image");
    FileDisk disk = closeAfterTest(FileDisk.open(mountPoint, scheduler));
    var block = ByteBuffer.allocate(Disk.BLOCK_BYTES);
    disk.read("segment", 0, block);

    String bytes = Files.readString(image, ISO_8859_1);
    try (var channel = FileChannel.open(image, StandardOpenOption.WRITE)) {
      for (int offset = -1; (offset = bytes.indexOf(content, offset + 1)) >= 0; ) {
        channel.write(ByteBuffer.wrap(toBytes("damage")), offset);
      }
    }
    disk.read("segment", 0, block);

    assertThat(block.array()).startsWith(toBytes("damage"));
  }

  /** Whether a rename needs a new directory block depends on the number of entries. */
  @Test
  void fullXfsVolumeRenamesASegment() throws Exception {
    Path mountPoint = mountImage(Facility.XFS_IMAGES, "mkfs.xfs -q", "320m");
    List<FileDisk> disks = new ArrayList<>();
    for (int fileCount = 1; fileCount < 100; fileCount++) {
      Path data = mountPoint.resolve("data-" + fileCount);
      disks.add(closeAfterTest(FileDisk.open(data, scheduler)));
      for (int index = 0; index < fileCount; index++) {
        Files.createFile(data.resolve("segment-%016x.log".formatted(index)));
      }
    }

    for (FileDisk disk : disks) {
      fillVolume(mountPoint);
      String newName = "segment-%016x.log".formatted(1000);
      disk.renameFile("segment-%016x.log".formatted(0), newName);
      assertThat(disk.listFiles()).containsKey(newName);
    }
  }

  @Test
  void fullXfsVolumeTakesTheFileOfACleanStop() throws Exception {
    Path mountPoint = mountImage(Facility.XFS_IMAGES, "mkfs.xfs -q", "320m");
    FileDisk disk = closeAfterTest(FileDisk.open(mountPoint.resolve("data"), scheduler));
    fillVolume(mountPoint);

    disk.writeFile("clean-stop", new byte[Long.BYTES]);

    assertThat(disk.readFile("clean-stop")).hasSize(Long.BYTES);
  }

  @Test
  void directoryMovesFromAFullXfsVolumeWithoutAReserve() throws Exception {
    Path mountPoint = mountImage(Facility.XFS_IMAGES, "mkfs.xfs -q", "320m");
    Path data = mountPoint.resolve("data");
    long diskId;
    try (RecordStore store = openStore(data, false)) {
      diskId = store.getDiskId();
      Files.move(data.resolve("reserved-space-and-inode.tmp"), mountPoint.resolve("filler"));
      fillVolume(mountPoint);
    }
    assertThat(data.resolve("clean-stop")).doesNotExist();

    try (RecordStore moved = openStore(copyDirectory(data, "moved"), true)) {
      assertThat(moved.getDiskId()).isEqualTo(diskId);
      CommandResult usage =
          runProcess(createProcess("du", "-s", "-B1", directory.resolve("moved")));
      assertThat(Long.parseLong(usage.output().replaceFirst("(?s)\\s.*", "")))
          .as("allocated bytes of the sparse copy")
          .isGreaterThanOrEqualTo(moved.getDiskBytes());
    }
    try (RecordStore restarted = openStore(data, false)) {
      assertThat(restarted.getDiskId()).isEqualTo(diskId);
      Path runningCopy = copyDirectory(data, "running");
      assertThatThrownBy(() -> openStore(runningCopy, true))
          .hasMessageContaining("not stopped cleanly");
    }
  }

  @Test
  void sparseCopyStartsOnlyOnceItsHolesAreAllocated() throws Exception {
    Path mountPoint = mountImage(Facility.XFS_IMAGES, "mkfs.xfs -q", "320m");
    long diskId;
    try (RecordStore store = openStore(directory.resolve("data"), false)) {
      diskId = store.getDiskId();
    }
    Path sparseCopy = copyDirectory(directory.resolve("data"), "mount/sparse");
    Path denseCopy = mountPoint.resolve("dense");
    runProcess(
            createProcess("cp", "-r", "--sparse=never", "--reflink=never", sparseCopy, denseCopy))
        .assertSuccess();
    fillVolume(mountPoint);

    assertThatThrownBy(() -> openStore(sparseCopy, true)).hasMessageContaining("missingBytes=");
    openStore(denseCopy, true).close();

    Files.write(mountPoint.resolve("filler"), new byte[0]);
    try (RecordStore moved = openStore(sparseCopy, true)) {
      assertThat(moved.getDiskId()).isEqualTo(diskId);
    }
  }

  @Test
  void sparseCopyStartsOnAFileSystemWithoutFallocate() throws Exception {
    Path mountPoint = mountImage(Facility.EXT4_IMAGES, "mkfs.ext4 -q -O ^extent,^64bit", "64m");
    openStore(mountPoint.resolve("data"), false).close();
    openStore(mountPoint.resolve("data"), false).close();
    Path sparseCopy = copyDirectory(mountPoint.resolve("data"), "mount/sparse");

    openStore(sparseCopy, true).close();

    assertFullVolumeOverwritesSegments(mountPoint, sparseCopy);
  }

  @ParameterizedTest
  @CsvSource({"XFS_IMAGES, mkfs.xfs -q", "BTRFS_IMAGES, mkfs.btrfs -q"})
  void reflinkCopyStartsOnlyOnceItsExtentsAreUnshared(Facility facility, String mkfsCommand)
      throws Exception {
    Path mountPoint = mountImage(facility, mkfsCommand, "320m");
    Path data = mountPoint.resolve("data");
    openStore(data, false).close();
    byte[] content = overwriteSegments(data);
    Path copy = mountPoint.resolve("copy");
    FileDisk.open(copy, scheduler).close(); // Disables copy-on-write on btrfs.
    runProcess(createProcess("cp", "-rT", "--reflink=always", data, copy)).assertSuccess();
    fillVolume(mountPoint);

    assertThatThrownBy(() -> openStore(copy, true)).hasMessageContaining("missingBytes=");

    Files.delete(mountPoint.resolve("filler"));
    runProcess(createProcess("sync", "-f", mountPoint)).assertSuccess();
    openStore(copy, true).close();
    assertThat(copy.resolve("segment-%016x.log".formatted(0))).hasBinaryContent(content);
    assertFullVolumeOverwritesSegments(mountPoint, copy);
  }

  @ParameterizedTest
  @CsvSource({"XFS_IMAGES, mkfs.xfs -q", "BTRFS_IMAGES, mkfs.btrfs -q"})
  void commitIntoSharedExtentsWaitsForSpace(Facility facility, String mkfsCommand)
      throws Exception {
    Path mountPoint = mountImage(facility, mkfsCommand, "320m");
    Path data = mountPoint.resolve("data");
    openStore(data, false).close();
    byte[] expected = overwriteSegments(data);
    Path copy = mountPoint.resolve("copy");
    FileDisk.open(copy, scheduler).close(); // Disables copy-on-write on btrfs.
    FileDisk disk = closeAfterTest(FileDisk.open(data, scheduler));
    runProcess(createProcess("cp", "-rT", "--reflink=always", data, copy)).assertSuccess();

    assertCommitWaitsForSpace(disk, data, expected, copy);
  }

  /** btrfs copies a block on its first write after a snapshot, although FIEMAP shows no sharing. */
  @Test
  void commitAfterADeletedSnapshotWaitsForSpace() throws Exception {
    Path mountPoint = mountImage(Facility.BTRFS_IMAGES, "mkfs.btrfs -q", "320m");
    Path data = mountPoint.resolve("data");
    openStore(data, false).close();
    byte[] expected = overwriteSegments(data);
    FileDisk disk = closeAfterTest(FileDisk.open(data, scheduler));
    Path snapshot = mountPoint.resolve("snapshot");
    runProcess(createProcess("btrfs", "subvolume", "snapshot", "-r", mountPoint, snapshot))
        .assertSuccess();
    runProcess(createProcess("btrfs", "subvolume", "delete", "-c", snapshot)).assertSuccess();
    // This wakes the cleaner, which otherwise runs every 30 s.
    runProcess(createProcess("btrfs", "filesystem", "sync", mountPoint)).assertSuccess();
    runProcess(createProcess("btrfs", "subvolume", "sync", mountPoint)).assertSuccess();

    assertCommitWaitsForSpace(disk, data, expected, mountPoint.resolve("filler"));
  }

  /** Fills the volume, and expects a commit to complete only once {@code deletedPath} is gone. */
  private void assertCommitWaitsForSpace(
      FileDisk disk, Path data, byte[] expected, Path deletedPath) throws Exception {
    Path mountPoint = data.getParent();
    fillVolume(mountPoint);
    String fileName = "segment-%016x.log".formatted(0);
    var zeros = ByteBuffer.allocate(expected.length - Disk.BLOCK_BYTES);
    List<Optional<Throwable>> completions = new ArrayList<>();

    disk.commit(
        List.of(new Disk.Write(fileName, Disk.BLOCK_BYTES, zeros)),
        failure -> completions.add(Optional.ofNullable(failure)));
    var isTimerExpired = new AtomicBoolean();
    scheduler.schedule(TimeUnit.SECONDS.toNanos(1), () -> isTimerExpired.set(true));
    scheduler.runUntil(isTimerExpired::get);
    assertThat(completions).isEmpty();

    runProcess(createProcess("rm", "-r", deletedPath)).assertSuccess();
    runProcess(createProcess("sync", "-f", mountPoint)).assertSuccess();
    waitUntil(
        () -> {
          scheduler.runReadyTasks();
          return !completions.isEmpty();
        });
    assertThat(completions).containsExactly(Optional.empty());
    Arrays.fill(expected, Disk.BLOCK_BYTES, expected.length, (byte) 0);
    assertThat(data.resolve(fileName)).hasBinaryContent(expected);
  }

  /** An expected failure: both failed overwrites are a known issue of the manual. */
  @Test
  void reflinkCopyOfARunningNodeFailsItsOverwritesOnAFullVolume() throws Exception {
    Path mountPoint = mountImage(Facility.XFS_IMAGES, "mkfs.xfs -q", "320m");
    Path data = mountPoint.resolve("data");
    openStore(data, false).close();
    ByteBuffer content = ByteBuffer.wrap(overwriteSegments(data));
    try (FileDisk disk = FileDisk.open(data, scheduler)) {
      runProcess(createProcess("cp", "-r", "--reflink=always", data, mountPoint.resolve("copy")))
          .assertSuccess();
      fillVolume(mountPoint);
      var write = new Disk.Write("segment-%016x.log".formatted(0), 0, content);

      assertThatThrownBy(() -> disk.overwriteBlocks(write)).hasMessageContaining("No space left");
    }
    openStore(data, false).close();
    assertThatThrownBy(() -> overwriteSegments(data)).hasMessageContaining("No space left");

    Files.delete(mountPoint.resolve("filler"));
    runProcess(createProcess("sync", "-f", mountPoint)).assertSuccess();
    openStore(data, false).close();
    assertFullVolumeOverwritesSegments(mountPoint, data);
  }

  private void assertFullVolumeOverwritesSegments(Path mountPoint, Path data) throws Exception {
    fillVolume(mountPoint);
    assertThat(overwriteSegments(data))
        .isEqualTo(Files.readAllBytes(data.resolve("segment-%016x.log".formatted(0))));
  }

  /** Fills each segment with the same random bytes, and returns them. */
  private byte[] overwriteSegments(Path data) {
    byte[] content = new byte[StorageConfig.SMALL.minSegmentBytes()];
    new SplittableRandom().nextBytes(content);
    try (FileDisk disk = FileDisk.open(data, scheduler)) {
      disk.listFiles().keySet().stream()
          .filter(name -> name.startsWith("segment-"))
          .forEach(name -> disk.overwriteBlocks(new Disk.Write(name, 0, ByteBuffer.wrap(content))));
    }
    return content;
  }

  private RecordStore openStore(Path data, boolean isMoved) {
    StorageConfig config = StorageConfig.SMALL.withMovedDirectory(isMoved);
    return RecordStore.open(
        FileDisk.open(data, scheduler), config, "a", "a", new SplittableRandom(), scheduler);
  }

  private Path copyDirectory(Path source, String name) throws Exception {
    runProcess(createProcess("cp", "-r", "--sparse=always", source, directory.resolve(name)))
        .assertSuccess();
    return directory.resolve(name);
  }

  private static void fillVolume(Path mountPoint) throws Exception {
    runProcess(
            createProcess(
                "sh", "-c", "dd if=/dev/zero bs=4k >>\"$0\"", mountPoint.resolve("filler")))
        .assertFailure("No space left");
  }

  /** The port comes from a file, which ranks below the variables. */
  private ProcessBuilder createNodeProcess(String setting) throws Exception {
    String settings = "name=a\nrack=a\nprofile=small\nport=%d\n%s\n".formatted(port, setting);
    Path config = Files.writeString(directory.resolve("lumen.conf"), settings);
    return createLumenProcess(
        "node", "--config", config, "--data-directory", directory.resolve("data"));
  }

  /** Returns the node's log once it listens or has exited. */
  private String startNode(ProcessBuilder builder) throws Exception {
    Path log = directory.resolve("node.log");
    Process node = builder.redirectError(log.toFile()).start();
    closeAfterTest((AutoCloseable) () -> node.destroyForcibly().waitFor());
    waitUntil(() -> !node.isAlive() || Files.readString(log).contains("is listening"));
    return Files.readString(log);
  }

  @Test
  void ignoresTheVariableOfAKubernetesService() throws Exception {
    ProcessBuilder builder = createNodeProcess("");
    builder.environment().put("LUMEN_PORT", "tcp://127.0.0.1:" + (port + 3));

    assertThat(startNode(builder)).contains("is listening on 127.0.0.1:" + port);
  }

  @Test
  void refusesAHostNameThatResolvesToLoopback() throws Exception {
    Path hostsFile = Files.writeString(directory.resolve("hosts"), "127.0.1.1 a.test\n");
    ProcessBuilder builder = createNodeProcess("host=a.test");
    builder.command().add(2, "-Djdk.net.hosts.file=" + hostsFile);

    assertThat(startNode(builder))
        .contains("127.0.1.1", "/etc/hosts")
        .doesNotContain("is listening");
  }

  @Test
  void advertisesAnotherPortThanItBinds() throws Exception {
    assertThat(startNode(createNodeProcess("bind-port=" + (port + 3)))).contains("is listening");

    CommandResult status = runLumen("status", "--seed", "127.0.0.1:" + (port + 3), "--json");

    assertThat(status.parseJson().at("/nodes/0/address").asText()).isEqualTo("127.0.0.1:" + port);
  }
}
