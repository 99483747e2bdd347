package io.lumen.simulation.health;

import static io.lumen.simulation.health.MonitoredCluster.findNode;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.lumen.membership.Problem;
import io.lumen.network.Address;
import io.lumen.protocol.Frame;
import io.lumen.protocol.Partitions;
import io.lumen.simulation.FrameRule;
import io.lumen.simulation.SimulatedNetwork;
import io.lumen.simulation.cluster.ClusterSettings;
import io.lumen.simulation.cluster.SimulatedNode;
import io.lumen.simulation.load.LoadKeys;
import io.lumen.simulation.load.LoadStream;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each fault that heartbeats do not show is in the log, the status and an alert within 30 s, and
 * clears afterwards. The nodes are simulated; promtool evaluates the alerts.
 */
class ProblemReportIT {
  private static final int REPORT_SECONDS = 30;

  private final MonitoredCluster monitored = new MonitoredCluster(9, 600);
  private final SimulatedNetwork network = monitored.cluster.getNetwork();
  private final SimulatedNode subject = monitored.nodes.getFirst();
  private final SimulatedNode coReplica = monitored.nodes.get(1);
  private final SimulatedNode source = monitored.nodes.getLast();
  private final PrintStream standardError = System.err;
  private final ByteArrayOutputStream log = new ByteArrayOutputStream();

  @TempDir Path directory;

  @BeforeEach
  void captureLog() {
    System.setErr(new PrintStream(log, true, UTF_8));
  }

  @AfterEach
  void restoreLog() {
    System.setErr(standardError);
  }

  @ParameterizedTest
  @ValueSource(ints = {600, 0})
  void reportsDroppedLargePackets(int writeRate) throws Exception {
    monitored.stream.setWriteRate(writeRate);
    List<FrameRule> rules = holdFrames(monitored.cluster.getAddresses(), 1500);
    assertCutOff(Problem.LARGE_PACKETS_DROPPED);

    rules.forEach(network::removeRule);
    assertCleared();
  }

  @Test
  void reportsBlockedTcp() throws Exception {
    network.restrictPartitionsToTcp();
    network.partition(List.of(subject.getAddress()), monitored.cluster.getAddresses());
    assertCutOff(Problem.PEER_TCP_BLOCKED);

    network.heal();
    assertCleared();
  }

  private void assertCutOff(Problem problem) throws Exception {
    assertReported(problem);
    assertThat(monitored.checkStop(source, coReplica)).isFalse();
    monitored.runSeconds(60);
    assertThat(monitored.listProblems()).containsExactly(subject + " " + problem);
  }

  @Test
  void brokenPathBetweenTwoNodesIsAWarningOnBoth() {
    List<FrameRule> rules = holdFrames(List.of(coReplica.getAddress()), 0);

    monitored.runSeconds(REPORT_SECONDS);

    assertThat(monitored.listProblems())
        .containsExactlyInAnyOrder(subject + " PEER_UNREACHABLE", coReplica + " PEER_UNREACHABLE");
    assertThat(log.toString(UTF_8)).contains("peer=" + subject, "peer=" + coReplica);
    rules.forEach(network::removeRule);
    monitored.assertWithin(REPORT_SECONDS, "it clears", () -> monitored.listProblems().isEmpty());
  }

  private List<FrameRule> holdFrames(List<Address> peers, int maxFrameBytes) {
    Predicate<Frame> isHeld = frame -> frame.getSize() > maxFrameBytes;
    List<FrameRule> rules = new ArrayList<>();
    for (Address peer : peers) {
      rules.add(network.addRule(FrameRule.holdFrames(peer, subject.getAddress(), isHeld)));
      rules.add(network.addRule(FrameRule.holdFrames(subject.getAddress(), peer, isHeld)));
    }
    return rules;
  }

  @ParameterizedTest(name = "inbound={0}, outbound={1}")
  @CsvSource({"true, true", "true, false", "false, true"})
  void reportsBlockedUdpAndEvictsNothing(boolean isInbound, boolean isOutbound) throws Exception {
    Address address = subject.getAddress();
    network.dropDatagrams(
        (from, to) -> (isOutbound && from.equals(address)) || (isInbound && to.equals(address)));

    assertReported(Problem.UDP_BLOCKED);
    monitored.stream.setWriteRate(20);
    monitored.runSeconds(400);
    assertThat(monitored.cluster.getRings().getLatest().getFormerMembers()).isEmpty();
    assertThat(monitored.nodes)
        .allMatch(node -> node.getNode().getMembership().getDownVerdictCount() == 0);

    network.dropDatagrams((_, _) -> false);
    assertCleared();
    assertThat(monitored.countFailures()).isZero();
  }

  @Test
  void nodeThatStartsWithoutNetworkSaysSo() {
    network.partition(List.of(subject.getAddress()), monitored.cluster.getAddresses());
    subject.kill();
    monitored.runSeconds(1); // The datagrams in flight must not reach the new process.
    subject.start();

    monitored.runSeconds(REPORT_SECONDS);

    assertThat(log.toString(UTF_8))
        .contains(subject + " has the problem NO_GOSSIP", "allow UDP", "address family");
    assertThat(findNode(monitored.fetchStatus(subject), subject).findValuesAsText("code"))
        .containsExactly("NO_GOSSIP");
  }

  @Test
  void reportsHungFsync() throws Exception {
    subject.getDisk().setHung(true);
    assertReported(Problem.DISK_STALLED);

    subject.getDisk().setHung(false);
    assertCleared();
  }

  @Test
  void reportsFullDisk() throws Exception {
    subject.getDisk().setCapacityBytes(subject.getDisk().getUsedBytes());
    fillSubject();
    assertReported(Problem.DISK_FULL);
    assertThat(monitored.checkStop(source, coReplica)).isFalse();

    subject.getDisk().setCapacityBytes(Long.MAX_VALUE);
    assertCleared();
  }

  @Test
  void reportsFullTable() throws Exception {
    restartSubject(1 << 20);
    fillSubject();
    assertReported(Problem.MEMORY_FULL);

    restartSubject(64 << 20);
    assertCleared();
  }

  private void restartSubject(long memoryLimitBytes) {
    subject.kill();
    subject.setStorageConfig(
        ClusterSettings.FOR_LOAD.storage().withMemoryLimitBytes(memoryLimitBytes));
    subject.start();
    monitored.assertWithin(REPORT_SECONDS, "it votes", subject::isVoting);
  }

  /** Ends the load too, so that the problem must clear without a write. */
  private void fillSubject() {
    var keys = new LoadKeys(400_000, monitored.scenario.selectPartitions(subject));
    LoadStream filler =
        monitored.scenario.addStream("new keys", monitored.cluster.getClients(), keys);
    filler.setWriteRate(5_000);
    monitored.assertWithin(80, "it is full", subject.getNode().getStore()::refusesNewKeys);
    filler.setWriteRate(0);
    monitored.stream.setWriteRate(0);
  }

  @ParameterizedTest(name = "isSharingKeys={0}")
  @ValueSource(booleans = {true, false})
  void twoDeadNodesAreCriticalOnlyIfTheyShareKeys(boolean isSharingKeys) throws Exception {
    List<SimulatedNode> dead = List.of(subject, isSharingKeys ? coReplica : monitored.nodes.get(4));
    dead.forEach(SimulatedNode::powerOff);

    monitored.runSeconds(REPORT_SECONDS);

    JsonNode status = monitored.fetchStatus(source);
    int expectedCount =
        isSharingKeys ? findNode(status, subject).get("partition_count").asInt() : 0;
    assertThat(status.at("/partitions/unavailable").asInt(-1)).isEqualTo(expectedCount);
    assertThat(log.toString(UTF_8).contains("partitions of this node have no quorum"))
        .isEqualTo(isSharingKeys);
    assertFiring("severity=\"critical\"", isSharingKeys);
    assertFiring("alertname=\"LumenNodeDown\"", true);

    dead.forEach(SimulatedNode::start);
    assertHealthy();
  }

  private void assertReported(Problem problem) throws Exception {
    monitored.runSeconds(REPORT_SECONDS);

    assertThat(monitored.listProblems()).containsExactly(subject + " " + problem);
    assertThat(log.toString(UTF_8)).contains(problem.getCause(), problem.getRemedy());
    JsonNode status = monitored.fetchStatus(source);
    JsonNode entry = findNode(status, subject);
    assertThat(entry.findValuesAsText("cause")).containsExactly(problem.getCause());
    assertThat(entry.findValuesAsText("remedy")).containsExactly(problem.getRemedy());
    boolean isWorking = problem == Problem.UDP_BLOCKED;
    assertThat(subject.getNode().isReady()).isEqualTo(isWorking);
    assertThat(status.at("/partitions/degraded").asInt())
        .isEqualTo(isWorking ? 0 : entry.get("partition_count").asInt());
    assertFiring("instance=\"%s\",problem=\"%s\"".formatted(subject, problem), true);
  }

  private void assertCleared() throws Exception {
    assertHealthy();
    assertThat(log.toString(UTF_8)).containsOnlyOnce("WARN LocalProblems");
  }

  private void assertHealthy() throws Exception {
    monitored.runSeconds(REPORT_SECONDS);

    JsonNode status = monitored.fetchStatus(source);
    assertThat(status.path("nodes").findValuesAsText("code")).isEmpty();
    assertThat(status.path("nodes").findValuesAsText("ready")).containsOnly("true");
    assertThat(status.at("/partitions/healthy").asInt()).isEqualTo(Partitions.COUNT);
    assertFiring("", false);
  }

  private void assertFiring(String alertSelector, boolean isExpected) throws Exception {
    AlertRules.assertFiring(monitored.cluster, directory, alertSelector, isExpected);
  }
}
