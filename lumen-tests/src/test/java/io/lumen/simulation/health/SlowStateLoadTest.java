package io.lumen.simulation.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.membership.NodeState;
import io.lumen.protocol.FrameType;
import io.lumen.simulation.FrameRule;
import io.lumen.simulation.Simulation;
import io.lumen.simulation.cluster.Gateway;
import io.lumen.simulation.cluster.SimulatedNode;
import io.lumen.simulation.health.MonitoredCluster.Senders;
import io.lumen.simulation.load.LoadKeys;
import io.lumen.simulation.load.Resource;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The SLOW state for different senders, shapes of load, and ratios of capacity to load. */
class SlowStateLoadTest {
  private static final int WRITES_PER_SECOND = 3_000;
  private static final int RUN_SECONDS = 90;

  private MonitoredCluster monitored;
  private SimulatedNode subject;

  static List<Arguments> listSlowHomes() {
    List<Arguments> cases = new ArrayList<>();
    for (Senders senders : Senders.values()) {
      for (Resource resource : Resource.values()) {
        // A link at 1% of this load could not carry the heartbeats.
        cases.add(Arguments.of(senders, resource, resource == Resource.LINK ? 0.03 : 0.01));
        cases.add(Arguments.of(senders, resource, 0.05));
        cases.add(Arguments.of(senders, resource, 0.3));
        cases.add(Arguments.of(senders, resource, 0.5));
      }
    }
    return cases;
  }

  @ParameterizedTest(name = "{0} {1} {2}")
  @MethodSource("listSlowHomes")
  void slowHomeIsFoundForEverySenderAndCapacity(Senders senders, Resource resource, double share) {
    startCluster(senders);
    limitCapacity(subject, resource, share);

    assertSubjectStaysImpaired();
  }

  @Test
  void briefWaitsForCreditDoNotHideSlowHome() {
    startCluster(Senders.DIRECT_CLIENTS);
    scheduleBursts(1_000, 1, 3_000_000, WRITES_PER_SECOND);
    limitCapacity(subject, Resource.DISK, 1.5);

    assertSubjectStaysImpaired();
  }

  @Test
  void intervalsWithoutWritesDoNotHideSlowHome() {
    startCluster(Senders.DIRECT_CLIENTS);
    scheduleBursts(15_000, 2_000, 7.5 * WRITES_PER_SECOND, 0);
    limitCapacity(subject, Resource.DISK, 0.5);

    assertSubjectStaysImpaired();
  }

  @Test
  void saturatedCoReplicasDoNotHideMuchSlowerHome() {
    startCluster(Senders.DIRECT_CLIENTS);
    monitored.nodes.forEach(it -> limitCapacity(it, Resource.DISK, it.equals(subject) ? 0.2 : 0.8));

    assertSubjectStaysImpaired();
  }

  @ParameterizedTest
  @EnumSource
  void slowestHomeIsNotSlowUnderUniformOverload(Senders senders) {
    for (Resource resource : Resource.values()) {
      startCluster(senders);
      monitored.nodes.forEach(it -> limitCapacity(it, resource, it.equals(subject) ? 0.35 : 0.4));

      monitored.assertNoProblemsFor(RUN_SECONDS);
    }
  }

  @ParameterizedTest(name = "{0}, {1} s in every {2} s")
  @CsvSource({
    "DIRECT_CLIENTS, 2, 5",
    "DIRECT_CLIENTS, 2, 3",
    "DIRECT_CLIENTS, 12, 15",
    "FORWARDING_CLIENTS, 2, 5",
    "NODES, 2, 5"
  })
  void frequentPausesAreNotSlow(Senders senders, int pauseSeconds, int periodSeconds) {
    startCluster(senders);

    schedulePauses(pauseSeconds, periodSeconds);

    monitored.assertNoProblemsFor(RUN_SECONDS);
  }

  /** No pause is long enough for DOWN. */
  @ParameterizedTest(name = "{0} s in every {1} s")
  @CsvSource({"25, 26", "18, 21"})
  void homeThatIsPausedForMostOfEachReportingPeriodIsSlow(int pauseSeconds, int periodSeconds) {
    startCluster(Senders.DIRECT_CLIENTS);

    for (int pauseIndex = 0; pauseIndex < 12; pauseIndex++) {
      subject.getProcess().pause();
      monitored.runSeconds(pauseSeconds);
      assertThat(pauseIndex < 5 || isImpaired(subject)).as("pause %d", pauseIndex).isTrue();
      subject.getProcess().resume();
      monitored.runSeconds(periodSeconds - pauseSeconds);
    }

    monitored.assertWithin(20, "it has recovered", () -> !isImpaired(subject));
  }

  @Test
  void pauseInEachBurstIsNotSlow() {
    startCluster(Senders.DIRECT_CLIENTS);
    scheduleBursts(15_000, 3_000, 5 * WRITES_PER_SECOND, 0);

    schedulePauses(1, 15);

    monitored.assertNoProblemsFor(RUN_SECONDS);
  }

  /** An expected-to-fail test: it passes while this known issue exists. */
  @Test
  void pausesThatCoverEveryBurstHideSlowHome() {
    startCluster(Senders.DIRECT_CLIENTS);
    limitCapacity(subject, Resource.LINK, 1);
    schedulePauses(3, 15);
    monitored.runSeconds(2);
    scheduleBursts(15_000, 1_000, 5 * WRITES_PER_SECOND, 0);

    assertNoNodeIsImpairedFor(RUN_SECONDS);

    scheduleBursts(15_000, 1_000, 5 * WRITES_PER_SECOND, 0);
    monitored.assertWithin(RUN_SECONDS, "it is SLOW without pauses", () -> isImpaired(subject));
  }

  @Test
  void pausesDoNotHideSlowHome() {
    startCluster(Senders.DIRECT_CLIENTS);
    schedulePauses(2, 6);

    limitCapacity(subject, Resource.DISK, 0.5);

    monitored.assertWithin(80, "it is SLOW", () -> isImpaired(subject));
  }

  @ParameterizedTest(name = "{0} ms in every {1} ms")
  @CsvSource({"250, 1000", "400, 1300", "1000, 2000"})
  void pausesWithShortIntervalsDoNotHideSlowHome(long pauseMillis, long periodMillis) {
    startCluster(Senders.DIRECT_CLIENTS);
    Simulation simulation = monitored.cluster.getSimulation();
    for (long millis = 1000; millis < 240_000; millis += periodMillis) {
      simulation.schedule(MILLISECONDS.toNanos(millis), subject.getProcess()::pause);
      simulation.schedule(MILLISECONDS.toNanos(millis + pauseMillis), subject.getProcess()::resume);
    }

    limitCapacity(subject, Resource.LINK, 0.2);

    monitored.assertWithin(240, "it is SLOW", () -> isImpaired(subject));
  }

  @ParameterizedTest(name = "isPause={0}")
  @ValueSource(booleans = {true, false})
  void longOutageAfterShortPartitionIsNotSlow(boolean isPause) {
    startCluster(Senders.DIRECT_CLIENTS);
    isolateSubject(7);
    monitored.runSeconds(3);

    if (isPause) {
      subject.getProcess().pause();
      monitored.runSeconds(30);
      subject.getProcess().resume();
    } else {
      isolateSubject(30);
    }

    assertNoNodeIsImpairedFor(30);
  }

  @ParameterizedTest
  @EnumSource(names = {"NODES", "DIRECT_CLIENTS"})
  void oneBrokenLinkIsNotSlowAndDoesNotHideSlowHome(Senders senders) {
    startCluster(senders);
    Gateway sender =
        senders == Senders.NODES
            ? monitored.nodes.get(1).getGateway()
            : monitored.cluster.getClients().getLast();
    monitored.cluster.getNetwork().restrictPartitionsToTcp();
    monitored
        .cluster
        .getNetwork()
        .partition(List.of(subject.getAddress()), List.of(sender.getAddress()));

    assertNoNodeIsImpairedFor(RUN_SECONDS);

    limitCapacity(subject, Resource.LINK, 0.2);
    assertSubjectStaysImpaired();
  }

  /** Probes and reports queue behind the copies until their connection times out. */
  @Test
  void homeIsSlowIfItsLinkDeliversCopiesButNoReports() {
    startCluster(Senders.NODES);
    monitored.stream.setWriteRate(0);
    Gateway sender = monitored.nodes.get(1).getGateway();
    startStream(sender, WRITES_PER_SECOND);
    monitored
        .cluster
        .getNetwork()
        .addRule(
            FrameRule.dropFrames(
                sender.getAddress(), subject.getAddress(), it -> it.type() == FrameType.PROBE));
    monitored
        .cluster
        .getNetwork()
        .addRule(
            FrameRule.dropFrames(
                subject.getAddress(),
                sender.getAddress(),
                it -> it.type() == FrameType.CHECK_PATH));

    limitCapacity(subject, Resource.LINK, 0.2);

    assertSubjectStaysImpaired();
  }

  @ParameterizedTest
  @EnumSource
  void slowClientDoesNotHideSlowHome(Resource resource) {
    startCluster(Senders.DIRECT_CLIENTS);
    Gateway slowClient = monitored.scenario.addClients(1).getFirst();
    monitored.cluster.getNetwork().setLinkBandwidth(slowClient.getAddress(), 200_000);
    startStream(slowClient, WRITES_PER_SECOND / 3.0);

    limitCapacity(subject, resource, 0.7);

    monitored.assertWithin(60, "it is SLOW", () -> isImpaired(subject));
    assertSubjectStaysImpaired();
  }

  /** The fastest home has spare capacity, but the quorum needs one of the others. */
  @ParameterizedTest
  @EnumSource
  void slowestHomeIsNotSlowBesideOneSaturatedCoReplica(Resource resource) {
    startCluster(Senders.DIRECT_CLIENTS);

    limitCapacity(subject, resource, 0.35);
    limitCapacity(monitored.nodes.get(1), resource, 0.4);

    monitored.assertNoProblemsFor(RUN_SECONDS);
  }

  @Test
  void slowestLinkIsNotSlowIfOneClientSaturatesAllLinks() {
    startCluster(Senders.DIRECT_CLIENTS);
    monitored.stream.setWriteRate(0);
    startStream(monitored.cluster.getClients().getLast(), WRITES_PER_SECOND);

    monitored.nodes.forEach(
        it -> limitCapacity(it, Resource.LINK, it.equals(subject) ? 0.35 : 0.4));

    monitored.assertNoProblemsFor(RUN_SECONDS);
  }

  @Test
  void congestedPathFromTheOnlySenderMakesNoHomeSlow() {
    startCluster(Senders.NODES);
    monitored.stream.setWriteRate(0);
    Gateway sender = monitored.nodes.get(1).getGateway();
    startStream(sender, WRITES_PER_SECOND);
    assertNoNodeIsImpairedFor(45);

    limitPath(sender, subject, 100_000);

    assertNoNodeIsImpairedFor(RUN_SECONDS);
  }

  /** The simulator shares a link equally, so two limits stand for unequal shares of one uplink. */
  @Test
  void senderWithACongestedUplinkMakesNoHomeSlow() {
    startCluster(Senders.NODES);
    monitored.stream.setWriteRate(0);
    Gateway sender = monitored.nodes.get(1).getGateway();
    startStream(sender, WRITES_PER_SECOND);

    limitPath(sender, subject, 100_000);
    limitPath(sender, monitored.nodes.getLast(), 300_000);

    assertNoNodeIsImpairedFor(RUN_SECONDS);
  }

  /** Jitter delays a healthy home's own probes too, so those cannot show that its link is slow. */
  @Test
  void senderWithACongestedUplinkMakesNoHomeSlowUnderJitter() {
    startCluster(Senders.NODES);
    monitored.stream.setWriteRate(0);
    Gateway sender = monitored.nodes.get(1).getGateway();
    startStream(sender, WRITES_PER_SECOND);
    var network = monitored.cluster.getNetwork();
    network.setConditions(network.getConditions().withDelay(50_000, MILLISECONDS.toNanos(20)));

    limitPath(sender, subject, 100_000);
    limitPath(sender, monitored.nodes.getLast(), 300_000);

    assertNoNodeIsImpairedFor(45);
  }

  @Test
  void delayedProbesOfTheSenderDoNotHideSlowHome() {
    startCluster(Senders.NODES);
    monitored.stream.setWriteRate(0);
    Gateway sender = monitored.nodes.get(1).getGateway();
    startStream(sender, WRITES_PER_SECOND);

    limitPath(sender, monitored.nodes.getLast(), 300_000);
    monitored.cluster.getNetwork().setLinkBandwidth(subject.getAddress(), 100_000);

    assertSubjectStaysImpaired();
  }

  @Test
  void homeWithOverHalfTheSpeedIsSlowOnceCoReplicasKeepUp() {
    startCluster(Senders.DIRECT_CLIENTS);
    monitored.nodes.forEach(it -> limitCapacity(it, Resource.DISK, it.equals(subject) ? 0.5 : 0.8));
    monitored.assertNoProblemsFor(45);

    monitored.stream.setWriteRate(0.6 * WRITES_PER_SECOND);

    monitored.assertWithin(60, "it is SLOW", () -> isImpaired(subject));
  }

  private void limitPath(Gateway sender, SimulatedNode home, long bytesPerSecond) {
    monitored
        .cluster
        .getNetwork()
        .setUplinkBandwidth(
            List.of(sender.getAddress()), List.of(home.getAddress()), bytesPerSecond);
  }

  private void startStream(Gateway sender, double writesPerSecond) {
    var keys = new LoadKeys(MonitoredCluster.KEY_COUNT, _ -> true);
    monitored.scenario.addStream("second", List.of(sender), keys).setWriteRate(writesPerSecond);
  }

  private void assertNoNodeIsImpairedFor(int seconds) {
    for (int second = 0; second < seconds; second++) {
      monitored.runSeconds(1);
      assertThat(monitored.nodes).noneMatch(this::isImpaired);
    }
  }

  private void isolateSubject(int seconds) {
    monitored
        .cluster
        .getNetwork()
        .partition(List.of(subject.getAddress()), monitored.cluster.getAddresses());
    monitored.runSeconds(seconds);
    monitored.cluster.getNetwork().heal();
  }

  private void schedulePauses(int pauseSeconds, int periodSeconds) {
    Simulation simulation = monitored.cluster.getSimulation();
    for (int second = 1; second < RUN_SECONDS; second += periodSeconds) {
      simulation.schedule(SECONDS.toNanos(second), subject.getProcess()::pause);
      simulation.schedule(SECONDS.toNanos(second + pauseSeconds), subject.getProcess()::resume);
    }
  }

  private void startCluster(Senders senders) {
    monitored = new MonitoredCluster(3, WRITES_PER_SECOND, senders);
    subject = monitored.nodes.getFirst();
  }

  private void limitCapacity(SimulatedNode node, Resource resource, double share) {
    monitored.scenario.limitCapacity(node, resource, share * WRITES_PER_SECOND);
  }

  private void scheduleBursts(
      int periodMillis, int burstMillis, double burstRate, double baseRate) {
    Simulation simulation = monitored.cluster.getSimulation();
    for (long startMillis = 0; startMillis < 1_000 * RUN_SECONDS; startMillis += periodMillis) {
      simulation.schedule(
          MILLISECONDS.toNanos(startMillis), () -> monitored.stream.setWriteRate(burstRate));
      simulation.schedule(
          MILLISECONDS.toNanos(startMillis + burstMillis),
          () -> monitored.stream.setWriteRate(baseRate));
    }
  }

  /** Eviction needs SLOW or DOWN without interruption, and no second impaired node. */
  private void assertSubjectStaysImpaired() {
    monitored.runSeconds(45);
    for (int second = 45; second < RUN_SECONDS; second++) {
      assertThat(monitored.nodes.stream().filter(this::isImpaired))
          .as("impaired nodes in second %d; problems=%s", second, monitored.listProblems())
          .containsExactly(subject);
      monitored.runSeconds(1);
    }
  }

  private boolean isImpaired(SimulatedNode node) {
    SimulatedNode observer = monitored.nodes.getLast();
    NodeState state = observer.getNode().getMembership().getView().find(node.getDiskId()).state();
    return state == NodeState.SLOW || state == NodeState.DOWN;
  }
}
