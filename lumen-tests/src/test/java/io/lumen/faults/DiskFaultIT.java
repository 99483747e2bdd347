package io.lumen.faults;

import static io.lumen.cli.CommandResult.createProcess;
import static io.lumen.cli.CommandResult.runProcess;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.bench.NodeMetricsClient;
import io.lumen.cli.Facility;
import io.lumen.cli.SeedSelection;
import io.lumen.client.Reading;
import io.lumen.cluster.ClusterOptions;
import io.lumen.cluster.LocalCluster;
import io.lumen.cluster.LocalNode;
import io.lumen.membership.Problem;
import io.lumen.network.Address;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Outcome;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Full, read-only, hung and failing disks. The tests that mount a file system need root. */
class DiskFaultIT extends ClusterTestBase {
  private static final int HANG_MILLIS = 3_600_000;
  private static final int FAIL = -1;

  private LocalCluster createCluster() {
    return LocalCluster.create(directory.resolve("cluster"), ClusterOptions.onFreePorts(3));
  }

  /** Starts three nodes whose data directories are separate file systems of this size. */
  private void startOnTmpfs(String size) throws Exception {
    LocalCluster created = createCluster();
    for (LocalNode node : created.getNodes()) {
      Path path = Files.createDirectory(node.getDataPath());
      var mount = createProcess("mount", "-t", "tmpfs", "-o", "size=" + size, "tmpfs", path);
      Facility.MOUNTS.assumeSuccess(runProcess(mount));
      closeAfterTest(() -> runProcess(createProcess("umount", path)).assertSuccess());
      var probe =
          createProcess("dd", "if=/dev/null", "of=" + path.resolve("probe"), "oflag=direct");
      Facility.TMPFS_DIRECT_IO.assumeSuccess(runProcess(probe));
      Files.delete(path.resolve("probe"));
    }
    closeAfterTest(created).startNodes();
    created.initializeRing();
    created.waitUntilVoting();
    useCluster(created);
  }

  private static void remount(LocalNode node, String options) throws Exception {
    runProcess(createProcess("mount", "-o", "remount," + options, node.getDataPath()))
        .assertSuccess();
  }

  /** Starts three nodes with the library of fsync-fault.c preloaded. */
  private void startWithFsyncFaults() throws Exception {
    Path library = directory.resolve("fsync-fault.so");
    Path source = Path.of(getClass().getResource("/fsync-fault.c").toURI());
    runProcess(createProcess("cc", "-shared", "-fPIC", "-o", library, source)).assertSuccess();
    LocalCluster created = closeAfterTest(createCluster());
    ProcessBuilder start =
        createLumenProcess("cluster", "start", "--directory", created.getDirectory());
    start.environment().put("LD_PRELOAD", library.toString());
    start.environment().put("FSYNC_FAULT_DIRECTORY", directory.toString());
    runProcess(start).assertSuccess();
    useCluster(created);
  }

  private Path delayFsync(String name, int millis) throws IOException {
    Path control = directory.resolve(Long.toString(cluster.getNode(name).pid()));
    return Files.writeString(control, Integer.toString(millis));
  }

  @Test
  void fullDisksRefuseWritesAndRecoverWhenSpaceReturns() throws Exception {
    startOnTmpfs("96m");
    writeKeys(1);
    List<Reading> saved = new ArrayList<>();
    List<Reading> refused = new ArrayList<>();
    for (int round = 0; round < 200 && refused.size() < 500; round++) {
      List<Reading> readings = createLargeReadings(round);
      List<Outcome> outcomes = client.putAll(readings);
      for (int index = 0; index < readings.size(); index++) {
        if (outcomes.get(index) != Outcome.TIMEOUT) {
          (outcomes.get(index).isAcknowledged() ? saved : refused).add(readings.get(index));
        }
      }
    }
    assertThat(refused).isNotEmpty();
    var metrics = new NodeMetricsClient(cluster.getOptions());
    assertThat(cluster.getNodes())
        .anyMatch(node -> metrics.fetchMetrics(node).get("lumen_disk_full") == 1);
    assertKeysHave(1);

    cluster.killNodes();
    cluster.startNodes();
    for (LocalNode node : cluster.getNodes()) {
      remount(node, "size=1g");
    }

    cluster.waitUntilVoting();
    writeKeys(2);
    assertThat(saved).allMatch(it -> client.get(it.key()).orElseThrow().equals(it));
    assertThat(refused).allMatch(it -> client.get(it.key()).isEmpty());
  }

  private static List<Reading> createLargeReadings(int round) {
    return IntStream.range(0, 20)
        .mapToObj(index -> new Reading(round + "-" + index, 1, new byte[Limits.MAX_VALUE_BYTES]))
        .toList();
  }

  @Test
  void readOnlyDiskStopsTheStartAndLosesNothing() throws Exception {
    startOnTmpfs("256m");
    writeKeys(1);
    long diskId = getDiskId("node-1");
    LocalNode node = cluster.getNode("node-1");
    cluster.killNodes(node.name());
    remount(node, "ro");

    assertThatThrownBy(cluster::startNodes)
        .hasMessageContainingAll(node.dataDirectory(), "Read-only file system");

    remount(node, "rw");
    startAndWait();
    assertThat(getDiskId(node.name())).isEqualTo(diskId);
    assertEveryHomeHas(1);
  }

  @Test
  void failedFsyncStopsTheNode() throws Exception {
    startWithFsyncFaults();
    BackgroundLoad load = startLoad();
    LocalNode node = cluster.getNode("node-1");

    delayFsync(node.name(), FAIL);

    waitUntil(() -> !node.isRunning());
    waitForLog(node, "Input/output error", node.dataDirectory());
    startAndWait();
    assertThat(load.stopAndVerify()).as("failed requests").isZero();
  }

  @Test
  void removalDoesNotCountAHomeWithAHungDisk() throws Exception {
    startWithFsyncFaults();
    startAndWait(cluster.addNode().name());
    delayFsync("node-1", HANG_MILLIS);
    writeKeys(1);
    waitUntil(() -> runCommand("status").output().contains(Problem.DISK_STALLED.getRemedy()));

    assertRemovalReportsMissingHome("node-3", "node-1");
  }

  /** Like a seed whose TCP is blocked, it hears a majority by gossip, but does not vote. */
  @Test
  void ringCommandsSkipASeedWithAHungDisk() throws Exception {
    startWithFsyncFaults();
    List<Address> seeds =
        List.of(cluster.getNode("node-1").getAddress(), cluster.getNode("node-0").getAddress());
    waitUntil(() -> SeedSelection.findSelectedName(seeds).equals("node-1"));

    delayFsync("node-1", HANG_MILLIS);
    writeKeys(1);
    waitForLog(cluster.getNode("node-1"), "DISK_STALLED");

    waitUntil(() -> SeedSelection.findSelectedName(seeds).equals("node-0"));
  }

  @Test
  void hungFsyncIsReportedAndSigtermStillStopsTheNode() throws Exception {
    startWithFsyncFaults();
    LocalNode node = cluster.getNode("node-1");
    assertThat(fetchHealthStatus(node, "ready")).isEqualTo(200);

    delayFsync(node.name(), HANG_MILLIS);
    writeKeys(1);

    waitForLog(node, "DISK_STALLED", Problem.DISK_STALLED.getRemedy());
    assertThat(fetchHealthStatus(node, "ready")).isEqualTo(503);
    assertThat(fetchHealthStatus(node, "live")).isEqualTo(200);
    waitUntil(() -> runCommand("status").output().contains(Problem.DISK_STALLED.getRemedy()));
    ProcessHandle.of(node.pid()).orElseThrow().destroy();
    waitUntil(() -> !node.isRunning());
    startAndWait();
    assertEveryHomeHas(1);
  }

  private static int fetchHealthStatus(LocalNode node, String name) throws Exception {
    var uri = URI.create("http://%s:%d/health/%s".formatted(node.host(), node.httpPort(), name));
    try (var http = HttpClient.newHttpClient()) {
      return http.send(HttpRequest.newBuilder(uri).build(), BodyHandlers.discarding()).statusCode();
    }
  }

  @Test
  void oneHungFsyncFailsNoRequestAndTwoAcknowledgeNothing() throws Exception {
    startWithFsyncFaults();
    BackgroundLoad load = startLoad();

    Path firstControl = delayFsync("node-1", HANG_MILLIS);
    load.waitForWrites();
    assertThat(load.stopAndVerify()).as("failed requests").isZero();

    Path secondControl = delayFsync("node-2", HANG_MILLIS);
    assertThat(client.putAll(createReadings(1))).noneMatch(Outcome::isAcknowledged);
    Files.delete(firstControl);
    Files.delete(secondControl);
    writeKeys(2);
    assertKeysHave(2);
  }
}
