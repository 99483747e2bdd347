package io.lumen.faults;

import static io.lumen.cli.CommandResult.createProcess;
import static io.lumen.cli.CommandResult.runProcess;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.lumen.cluster.ClusterOptions;
import io.lumen.cluster.LocalCluster;
import io.lumen.cluster.LocalNode;
import io.lumen.ring.Member;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Cuts the power of all three disks at once. Each node has ext4 on a loop device of
 * power-cut-disks.c, which drops or tears unflushed writes, direct I/O included. Needs root.
 */
class PowerCutIT extends ClusterTestBase {
  private Path imageDirectory;

  @BeforeEach
  void startClusterOnVolatileDisks() throws Exception {
    assumeTrue(
        Files.isWritable(Path.of("/dev/fuse")) && Files.isWritable(Path.of("/dev/loop-control")),
        "a power cut needs root, FUSE and loop devices");
    startDisks();
    cluster = LocalCluster.create(directory.resolve("cluster"), ClusterOptions.onFreePorts(3));
    for (LocalNode node : cluster.getNodes()) {
      runProgram("/sbin/mkfs.ext4", "-q", "-b", 4096, "-E", "nodiscard", getImagePath(node));
      Files.createDirectory(node.getDataPath());
    }
    closeAfterTest(this::unmountDisks);
    mountDisks();
    closeAfterTest(cluster).startNodes();
    cluster.initializeRing();
    cluster.waitUntilVoting();
    useCluster(cluster);
  }

  @Test
  void acknowledgedWritesAndDiskIdsSurviveDroppedAndTornWrites() throws Exception {
    List<Member> members = getRing().getMembers();
    BackgroundLoad load = startLoad();
    int sequence = 0;

    for (int survivalPercent : List.of(0, 50, 90)) {
      writeKeys(++sequence);
      sendCommand("cut " + survivalPercent);
      waitUntil(() -> !cluster.getNodes().stream().allMatch(LocalNode::isRunning));
      restorePower();

      assertEveryKeyAndDiskSurvived(sequence, members);
      load.waitForWrites();
    }
    load.stopAndVerify();
  }

  @Test
  void sameCheckFailsWhenFlushesAreIgnored() throws Exception {
    List<Member> members = getRing().getMembers();
    writeKeys(1);
    sendCommand("ignore-flushes");
    writeKeys(2);

    sendCommand("cut 0");
    restorePower();

    assertThatThrownBy(() -> assertEveryKeyAndDiskSurvived(2, members))
        .isInstanceOf(AssertionError.class);
    assertKeysHave(1);
  }

  private void assertEveryKeyAndDiskSurvived(long sequence, List<Member> members) {
    assertKeysHave(sequence);
    assertThat(getRing().getMembers()).isEqualTo(members);
  }

  private void startDisks() throws Exception {
    Path program = directory.resolve("power-cut-disks");
    Path source = Path.of(getClass().getResource("/power-cut-disks.c").toURI());
    runProgram("cc", "-O2", "-o", program, source, "-lfuse3");
    imageDirectory = Files.createDirectory(directory.resolve("images"));
    Process process =
        createProcess(program, "-f", "-s", imageDirectory)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    closeAfterTest(
        () -> {
          process.destroy(); // It unmounts itself.
          process.waitFor();
        });
    waitUntil(() -> Files.exists(imageDirectory.resolve("control")));
  }

  private void restorePower() throws Exception {
    cluster.killNodes();
    unmountDisks();
    sendCommand("restore");
    mountDisks();
    startAndWait();
  }

  private void mountDisks() throws Exception {
    for (LocalNode node : cluster.getNodes()) {
      runProgram("mount", "-t", "ext4", "-o", "loop", getImagePath(node), node.getDataPath());
    }
  }

  /** Waits until the loop devices are detached too, so that none of their caches is reused. */
  private void unmountDisks() throws Exception {
    for (LocalNode node : cluster.getNodes()) {
      // The last thread of a killed node may still hold its files.
      waitUntil(() -> runProcess(createProcess("umount", node.getDataPath())).exitCode() == 0);
      var listDevices = createProcess("/sbin/losetup", "-j", getImagePath(node));
      waitUntil(() -> runProcess(listDevices).output().isEmpty());
    }
  }

  private Path getImagePath(LocalNode node) {
    return imageDirectory.resolve(node.name().replace("node", "disk"));
  }

  private void sendCommand(String command) throws Exception {
    Files.writeString(imageDirectory.resolve("control"), command, StandardOpenOption.WRITE);
  }

  private static void runProgram(Object... arguments) throws Exception {
    runProcess(createProcess(arguments)).assertSuccess();
  }
}
