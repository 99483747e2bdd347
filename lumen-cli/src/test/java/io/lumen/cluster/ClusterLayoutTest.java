package io.lumen.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.network.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterLayoutTest {
  @TempDir Path directory;

  @Test
  void givesEachNodeItsOwnLoopbackAddress() {
    ClusterOptions options = ClusterOptions.onPort(1000, 7400).withHostPerNode();

    assertThat(IntStream.range(0, 1000).mapToObj(index -> options.describeNode(index, "d").host()))
        .doesNotHaveDuplicates()
        .doesNotContain("127.0.0.1")
        .allMatch(host -> host.startsWith("127."));
  }

  @Test
  void numbersShareFromFirstIndexAndPortsFromZero() {
    var share = new ClusterOptions.Share(40, 120, List.of(new Address("127.0.0.1", 7400)), null);
    var options = new ClusterOptions(40, "127.0.0.2", 7400, false, "small", share, List.of());

    assertThat(options.describeNode(1, "d"))
        .isEqualTo(
            new LocalNode("node-41", "rack-2", 0, "d/node-41", "127.0.0.2", 7403, 7404, 7405, ""));
  }

  @Test
  void namesEveryShortageOfMachine() {
    var machine = new MachineCapacity(8000, 1000, 100_000);
    machine.checkFit("small", 40, 40);

    assertThatThrownBy(() -> machine.checkFit("small", 1000, 1000))
        .hasMessageContainingAll("1000 nodes", "memory, but 8000", "threads, but 1000")
        .hasMessageNotContaining("disk");
  }

  @Test
  void doesNotMistakeReusedPidForNode() {
    long pid = ProcessHandle.current().pid();
    var stale = new LocalNode("node-0", "rack-0", "d", new Address("127.0.0.1", 1), pid, "boot/1");

    assertThat(stale.isRunning()).isFalse();
    assertThat(stale.withProcess(pid).isRunning()).isTrue();
  }

  @Test
  void copyOfDirectoryDoesNotOwnOriginalProcesses() throws IOException {
    Path original = Files.createDirectory(directory.resolve("original"));
    Files.createDirectory(original.resolve("node-0"));
    var file = new ClusterFile(original);
    ClusterFile.Content content = file.describeCluster(ClusterOptions.onPort(3, 7400));
    LocalNode running = content.nodes().getFirst().withProcess(ProcessHandle.current().pid());
    file.createIfAbsent(content.withNodes(List.of(running)));
    Path copy = Files.createDirectory(directory.resolve("copy"));
    Files.copy(original.resolve("cluster.json"), copy.resolve("cluster.json"));

    assertThat(file.read().nodes()).containsExactly(running);
    LocalNode copied = new ClusterFile(copy).read().nodes().getFirst();
    assertThat(copied.isRunning()).isFalse();
    assertThat(copied.getDataPath()).isEqualTo(copy.resolve("node-0"));
  }

  @Test
  void namesDamagedClusterFile() throws IOException {
    Files.writeString(directory.resolve("cluster.json"), "{\"nodes\": []}");

    assertThatThrownBy(() -> LocalCluster.open(directory))
        .hasMessageContaining("cluster.json is damaged");
  }
}
