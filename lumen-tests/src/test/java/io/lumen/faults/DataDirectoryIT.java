package io.lumen.faults;

import static io.lumen.cli.CommandResult.createProcess;
import static io.lumen.cli.CommandResult.runProcess;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.bench.NodeMetricsClient;
import io.lumen.cli.CommandResult;
import io.lumen.cli.Facility;
import io.lumen.cluster.LocalCluster;
import io.lumen.cluster.LocalNode;
import io.lumen.history.DataDirectories;
import io.lumen.simulation.BlockingScheduler;
import io.lumen.storage.FileDisk;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Damaged, copied and touched data directories, on real files. */
class DataDirectoryIT extends ClusterTestBase {
  /** Renames a file durably while the process has no free file descriptor. */
  static final class RenameWithoutDescriptors {
    private RenameWithoutDescriptors() {}

    public static void main(String[] arguments) {
      Path path = Path.of(arguments[0]);
      FileDisk disk = FileDisk.open(path, new BlockingScheduler());
      disk.writeFile("first", new byte[1]);
      List<FileChannel> channels = new ArrayList<>();
      try {
        while (true) {
          channels.add(FileChannel.open(path));
        }
      } catch (IOException e) {
        disk.renameFile("first", "second");
      }
      System.out.println(channels.size());
    }
  }

  @Test
  void verifyRepairsAFlippedBitBeforeASecondDiskIsLost() throws IOException {
    startCluster(3);
    writeKeys(1);
    runCommand("verify").assertSuccess();
    client.put(toBytes("later"), 1, toBytes("commit"));
    LocalNode node = cluster.getNode("node-0");
    long diskId = getDiskId(node.name());
    flipBit(node.getDataPath().resolve("segment-0000000000000000.log"), "key-500");

    CommandResult verification = runCommand("verify", "--json").assertSuccess();
    var metrics = new NodeMetricsClient(cluster.getOptions()).fetchMetrics(node);
    cluster.killNodes();
    cluster.eraseNode("node-1");
    startAndWait();

    assertKeysHave(1);
    assertThat(getDiskId(node.name())).isEqualTo(diskId);
    assertThat(verification.parseJson().get("scrub_repairs")).hasToString("{\"node-0\":1}");
    assertThat(metrics).containsEntry("lumen_log_damage_total", 1.0);
    waitForLog(node, "Rewriting damaged data", "segment-0000000000000000.log");
  }

  @Test
  void directoryOfAnotherNodeIsAWrongSetting() throws Exception {
    startCluster(3);
    cluster.stopNodes();
    LocalNode node = cluster.getNode("node-0");

    CommandResult result =
        runProcess(
            createLumenProcess(
                "node",
                "--name=other",
                "--rack=" + node.rack(),
                "--port=" + node.peerPort(),
                "--data-directory=" + node.dataDirectory()));

    assertThat(result.assertFailure("node-0", "other").exitCode()).isEqualTo(2);
  }

  @Test
  void moveOfEveryDirectoryCanBeDeclaredAfterTheFirstStart() throws Exception {
    startCluster(3);
    writeKeys(1);
    cluster.stopNodes();
    for (LocalNode node : cluster.getNodes()) {
      Path original = Files.move(node.getDataPath(), directory.resolve(node.name()));
      DataDirectories.copyFiles(original, node.getDataPath());
    }
    cluster.startNodes();
    cluster.getNodes().forEach(node -> waitForLog(node, "is a copy"));
    cluster.stopNodes("node-0", "node-1");
    cluster.killNodes("node-2");

    ProcessBuilder start =
        createLumenProcess("cluster", "start", "--directory", cluster.getDirectory());
    start.environment().put("LUMEN_MOVED", "true");
    runProcess(start).assertSuccess();

    assertKeysHave(1);
    assertThat(getRing().getEpoch()).isEqualTo(1);
  }

  @Test
  void fingerprintWithoutABirthTimeIgnoresTouchAndDetectsAReusedInode() throws Exception {
    Path image = directory.resolve("image");
    Path mountPoint = Files.createDirectory(directory.resolve("mount"));
    // An ext4 inode of 128 bytes has no field for the birth time.
    String script = "mkfs.ext4 -q -I 128 \"$0\" 8m && mount -o loop \"$0\" \"$1\"";
    Facility.EXT4_IMAGES.assumeSuccess(
        runProcess(createProcess("sh", "-c", script, image, mountPoint)));
    closeAfterTest(() -> runProcess(createProcess("umount", mountPoint)).assertSuccess());
    Path path = mountPoint.resolve("data");
    String fingerprint = getFingerprint(path);

    Files.setLastModifiedTime(path.resolve("fingerprint"), FileTime.fromMillis(1_000_000));
    assertThat(getFingerprint(path)).isEqualTo(fingerprint);

    LocalCluster.deleteTree(path);
    assertThat(getFingerprint(path)).isNotEqualTo(fingerprint);
  }

  @Test
  void directoryFsyncNeedsNoFreeDescriptor() throws Exception {
    Path java = Path.of(System.getProperty("java.home"), "bin", "java");
    String classPath = System.getProperty("java.class.path");
    String mainClass = RenameWithoutDescriptors.class.getName();

    runProcess(
            createProcess("prlimit", "--nofile=512", java, "-cp", classPath, mainClass, directory))
        .assertSuccess();

    assertThat(directory.resolve("second")).exists();
  }

  private static String getFingerprint(Path path) {
    try (FileDisk disk = FileDisk.open(path, new BlockingScheduler())) {
      return disk.getFingerprint();
    }
  }

  private static void flipBit(Path path, String text) throws IOException {
    int offset = Files.readString(path, ISO_8859_1).indexOf(text);
    try (var file = new RandomAccessFile(path.toFile(), "rws")) {
      file.seek(offset);
      file.write(text.charAt(0) ^ 1);
    }
  }
}
