package io.lumen.simulation.membership;

import static io.lumen.membership.NodeState.ALIVE;
import static io.lumen.membership.NodeState.DOWN;
import static io.lumen.membership.NodeState.SUSPECT;
import static io.lumen.simulation.membership.MembershipCluster.getAddresses;
import static io.lumen.simulation.membership.Scenarios.CLUSTER_SIZE;
import static io.lumen.simulation.membership.Scenarios.assertWithin;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.membership.LocalState;
import io.lumen.membership.NodeInfo;
import io.lumen.network.Address;
import io.lumen.simulation.NetworkConditions;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

/** Faults that must make a node DOWN everywhere, and ALIVE again when it returns. */
class DeadNodeTest {
  private final MembershipCluster cluster = Scenarios.createCluster();
  private final MembershipNode subject = cluster.getNodes().getLast();

  @Test
  void detectsAKilledProcess() {
    checkOutage("killed process", 3, () -> subject.getProcess().kill(), this::restartSubject);
  }

  @Test
  void detectsASilentMachine() {
    checkOutage("silent machine", 10, () -> subject.getProcess().powerOff(), this::restartSubject);
  }

  @Test
  void detectsASilentMachineUnderTenPercentLoss() {
    cluster.getNetwork().setConditions(NetworkConditions.HEALTHY.withLoss(0.1));
    cluster.runFor(Duration.ofSeconds(30));
    subject.getProcess().powerOff();

    assertWithin("silent machine at 10% loss is DOWN", cluster.waitUntilState(subject, DOWN), 10);
  }

  @Test
  void detectsAFrozenProcess() {
    checkOutage("frozen process", 40, subject.getProcess()::pause, subject.getProcess()::resume);
  }

  @Test
  void detectsAHungDisk() {
    checkHang("hung disk", subject::setPendingCommitAge);
  }

  @Test
  void detectsAHungEventLoop() {
    checkHang("hung event loop", subject::setEventLoopLag);
  }

  @Test
  void spreadsAnAnnouncedShutdown() {
    Runnable shutDown =
        () -> {
          subject.getMembership().announceShutdown();
          cluster.runFor(Duration.ofNanos(1));
          subject.getProcess().kill();
        };
    checkOutage("announced shutdown", 1, shutDown, this::restartSubject);
  }

  @Test
  void followsANodeToANewAddress() {
    Address newAddress = new Address("10.9.9.9", 7500);
    subject.getProcess().kill();
    subject.setAddress(newAddress);
    restartSubject();

    assertWithin(
        "new address is known",
        cluster.waitUntilEvery(
            node ->
                node.findState(subject) == ALIVE
                    && node.findInfo(subject).address().equals(newAddress)),
        3);
  }

  @Test
  void detectsADiskThatAnotherOneReplacedAtItsAddress() {
    long oldDiskId = subject.getDiskId();
    subject.getProcess().kill();
    subject.setState(new LocalState(cluster.drawId(), 0, null, false, 0));
    restartSubject();

    assertWithin("erased disk is DOWN", waitUntilReplaced(oldDiskId), 3);
  }

  @Test
  void retiresItsDiskIdAtRunTime() {
    LocalState old = subject.getState();
    subject.setState(new LocalState(cluster.drawId(), old.runId(), old.ring(), false, 0));

    assertWithin("retired disk is DOWN", waitUntilReplaced(old.diskId()), 2);
    cluster.runFor(Duration.ofSeconds(40));
    assertThat(waitUntilReplaced(old.diskId())).isZero();
  }

  @Test
  void detectsAWholeRackAndThenAnotherNode() {
    List<MembershipNode> rack = cluster.getRack(0);
    MembershipNode survivor = cluster.getNodes().get(1);
    rack.forEach(node -> node.getProcess().powerOff());

    assertWithin("rack is DOWN", waitUntilDown(cluster.getNodes(), rack), 10);
    cluster.runFor(Duration.ofSeconds(70));
    assertThat(survivor.getMembership().getDownVerdictCount()).isEqualTo(rack.size());

    MembershipNode target = cluster.getNodes().get(2);
    target.getProcess().kill();
    assertWithin("killed with a rack gone is DOWN", cluster.waitUntilState(target, DOWN), 3);
  }

  @Test
  void showsTwoSilentRacksAsSuspect() {
    cluster.getRack(0).forEach(node -> node.getProcess().powerOff());
    cluster.getRack(1).forEach(node -> node.getProcess().powerOff());
    cluster.runFor(Duration.ofSeconds(20));

    for (MembershipNode survivor : cluster.getRack(2)) {
      assertThat(cluster.selectNodes(node -> !node.isRunning() && survivor.observes(node)))
          .isNotEmpty()
          .allMatch(node -> survivor.findState(node) == SUSPECT);
    }
  }

  @Test
  void detectsTwoKilledRacksWithoutCorroboration() {
    List<MembershipNode> targets = cluster.selectNodes(node -> !node.getRack().equals("rack-2"));
    targets.forEach(node -> node.getProcess().kill());

    assertWithin("two killed racks are DOWN", waitUntilDown(cluster.getNodes(), targets), 10);
  }

  @Test
  void healsAPartitionOfOneRack() {
    List<MembershipNode> minority = cluster.getRack(0);
    List<MembershipNode> majority = checkPartition("rack partition", minority);

    assertThat(minority).allMatch(node -> node.getMembership().getDownVerdictCount() == 0);
    assertThat(majority)
        .allMatch(node -> node.getMembership().getDownVerdictCount() == minority.size());
  }

  @Test
  void healsAPartitionAcrossRacksWithoutImportingItsVerdicts() {
    List<MembershipNode> minority = cluster.getNodes().subList(0, CLUSTER_SIZE / 3);
    List<MembershipNode> majority = checkPartition("cross-rack partition", minority);

    assertThat(majority)
        .allMatch(node -> node.getMembership().getDownVerdictCount() == minority.size());
  }

  @Test
  void detectsAMemberThatNeverReturnsAfterAFullRestart() {
    cluster.getNodes().forEach(node -> node.getProcess().powerOff());
    cluster.startNodes(cluster.selectNodes(node -> node != subject));

    assertThat(cluster.getNodes().getFirst().findState(subject)).isEqualTo(SUSPECT);
    assertWithin("absent member is DOWN", cluster.waitUntilState(subject, DOWN), 20);
    assertThat(cluster.countDownVerdicts()).isEqualTo(CLUSTER_SIZE - 1);
    restartSubject();
    assertWithin("absent member is ALIVE", cluster.waitUntilState(subject, ALIVE), 3);
  }

  @Test
  void forgetsADeadNodeOnlyIfItIsNotInTheRing() {
    MembershipNode joiner = cluster.addNodes(1).getFirst();
    joiner.start(cluster.getSeeds());
    cluster.waitUntilAllAlive();
    joiner.getProcess().powerOff();
    subject.getProcess().powerOff();

    assertWithin("silent joiner is DOWN", cluster.waitUntilState(joiner, DOWN), 10);
    cluster.waitUntilEvery(node -> node.findInfo(joiner) == null);
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.selectNodes(MembershipNode::isRunning))
        .allMatch(node -> node.findInfo(joiner) == null && node.findState(subject) == DOWN);
  }

  private void checkOutage(String fault, int limitSeconds, Runnable fail, Runnable recover) {
    fail.run();
    assertWithin(fault + " is DOWN", cluster.waitUntilState(subject, DOWN), limitSeconds);
    cluster.runFor(Duration.ofSeconds(10));
    recover.run();
    assertWithin(fault + " is ALIVE", cluster.waitUntilState(subject, ALIVE), 3);
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.countDownVerdicts()).as("one verdict per peer").isEqualTo(CLUSTER_SIZE - 1);
  }

  private void checkHang(String fault, Consumer<LongSupplier> delaySetter) {
    long startNanos = cluster.getSimulation().getNanos();
    checkOutage(
        fault,
        40,
        () -> delaySetter.accept(() -> cluster.getSimulation().getNanos() - startNanos),
        () -> delaySetter.accept(() -> 0));
  }

  /** Cuts the minority off for 90 s, checks detection and healing, and returns the majority. */
  private List<MembershipNode> checkPartition(String fault, List<MembershipNode> minority) {
    List<MembershipNode> majority = cluster.selectNodes(node -> !minority.contains(node));
    cluster.getNetwork().partition(getAddresses(minority), getAddresses(majority));
    assertWithin(fault + " is DOWN", waitUntilDown(majority, minority), 30);
    cluster.runFor(Duration.ofSeconds(90));
    cluster.getNetwork().heal();
    assertWithin(fault + " is ALIVE", cluster.waitUntilAllAlive(), 10);
    cluster.runFor(Duration.ofSeconds(10));
    return majority;
  }

  private Duration waitUntilDown(List<MembershipNode> observers, List<MembershipNode> targets) {
    return cluster.waitUntilEvery(
        node ->
            !observers.contains(node)
                || targets.stream().allMatch(target -> node.findState(target) == DOWN));
  }

  private Duration waitUntilReplaced(long oldDiskId) {
    return cluster.waitUntilEvery(
        node -> {
          NodeInfo old = node.getMembership().getView().find(oldDiskId);
          return node.findState(subject) == ALIVE && old != null && old.state() == DOWN;
        });
  }

  private void restartSubject() {
    subject.start(cluster.getSeeds());
  }
}
