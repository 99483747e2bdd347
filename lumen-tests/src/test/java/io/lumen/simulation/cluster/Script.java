package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.allocation.RingChanges;
import io.lumen.membership.NodeInfo;
import io.lumen.network.Address;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Partitions;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import io.lumen.simulation.FrameRule;
import io.lumen.simulation.SimulatedDisk;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * The nodes of a scripted execution. A, B and C are the homes of {@link #meter}. D is paused; once
 * resumed, it joins A's rack and takes the meter over from A. B is the first to propose.
 */
final class Script {
  static final int JOINT_EPOCH = 2;

  final SimulatedCluster cluster;
  final FrameHolds holds;
  final SimulatedNode a;
  final SimulatedNode b;
  final SimulatedNode c;
  final SimulatedNode d;
  final Meter meter;
  private final Ring jointRing;
  private int keyIndex;

  Script() {
    cluster = new SimulatedCluster(1, 3, ClusterSettings.DEFAULT);
    holds = new FrameHolds(cluster);
    b = cluster.getNodes().get(0);
    c = cluster.getNodes().get(1);
    a = cluster.getNodes().get(2);
    d = addPausedNode(a.getRack());
    var joiner = new Member(d.getName(), d.getRack(), d.getDiskId());
    jointRing =
        RingChanges.begin(getRing(), JOINT_EPOCH, Ring.Kind.JOINT, List.of(joiner), Map.of());
    meter = addMovingMeter();
    cluster.getReplicas().startSampling();
    runFor(500);
  }

  SimulatedNode addPausedNode(String rack) {
    SimulatedNode node = cluster.addNode(rack);
    node.start();
    node.getProcess().pause();
    return node;
  }

  Meter addMovingMeter() {
    String key = "meter-" + keyIndex++;
    return jointRing.getReplicaSet(Partitions.compute(key.getBytes(UTF_8))).isMoving()
        ? cluster.getMeters().add(key)
        : addMovingMeter();
  }

  Ring getRing() {
    return cluster.getRings().getLatest();
  }

  void runFor(long millis) {
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(millis));
  }

  /** Stops at the event after which {@code condition} first holds. */
  void runUntil(BooleanSupplier condition) {
    assertThat(cluster.getSimulation().runUntil(condition, MINUTES.toNanos(1))).isTrue();
  }

  void runUntilEpoch(int epoch) {
    runUntil(() -> getRing().getEpoch() == epoch);
  }

  void beginJoin() {
    d.getProcess().resume();
    runUntilEpoch(JOINT_EPOCH);
  }

  /** Keeps any further epoch from being chosen. */
  List<FrameRule> holdPaxos() {
    return holds.hold(cluster.getAddresses(), cluster.getAddresses(), FrameType.PREPARE);
  }

  /** Keeps the node's router from using any coordinator but the node itself. */
  Gateway pinCoordinator(SimulatedNode node) {
    holds.hold(List.of(node.getAddress()), cluster.getAddresses(), FrameType.WRITE);
    holds.hold(List.of(node.getAddress()), cluster.getAddresses(), FrameType.READ);
    return node.getGateway();
  }

  CompletableFuture<List<Outcome>> startWrite(Gateway gateway, Meter target) {
    return cluster.getRequests().write(gateway, List.of(target.createNextVersion(32)));
  }

  /**
   * Writes the next version so that it never reaches {@code excluded}, and returns its sequence.
   */
  long writeExcluding(SimulatedNode coordinator, SimulatedNode... excluded) {
    Gateway client = cluster.addDirectClient();

    List<Address> excludedAddresses = Stream.of(excluded).map(SimulatedNode::getAddress).toList();
    List<FrameRule> rules =
        holds.hold(List.of(client.getAddress()), excludedAddresses, FrameType.REPLICATE);
    CompletableFuture<List<Outcome>> outcomes = startWrite(client, meter);
    runFor(100);
    assertThat(outcomes.isDone()).isEqualTo(excluded.length < 2);
    client.thread().getProcess().powerOff();
    for (SimulatedNode node : excluded) {
      coordinator.getProcess().resetConnections(node.getAddress());
    }
    holds.release(rules);
    runFor(300);
    assertThat(getSequence(coordinator)).isEqualTo(meter.lastSequence);
    assertThat(excluded).allMatch(node -> getSequence(node) < meter.lastSequence);
    return meter.lastSequence;
  }

  long read(Gateway gateway) {
    return cluster.join(cluster.getRequests().read(gateway, List.of(meter))).getFirst();
  }

  long getSequence(SimulatedNode node) {
    return cluster.getReplicas().getSequence(node, meter);
  }

  /** Returns the joint epoch for which {@code observer} has heard the node's copy report. */
  int getReportedEpoch(SimulatedNode observer, SimulatedNode node) {
    NodeInfo info = observer.getNode().getMembership().getView().find(node.getDiskId());
    return info == null ? 0 : info.copiedEpoch();
  }

  /** Rolls the disk back, and asserts that it takes a new ID before it may vote or be a source. */
  void restoreAndExpectNewDiskId(SimulatedNode node, SimulatedDisk.Snapshot snapshot) {
    long diskId = node.getDiskId();
    cluster.getDurability().loseDisk(node, disk -> disk.restore(snapshot));
    node.start();
    assertThat(node.getDiskId()).isEqualTo(diskId);
    runUntil(() -> node.getDiskId() != diskId || node.getNode().getVotingState().isVerified());
    assertThat(node.getDiskId()).isNotEqualTo(diskId);
  }

  void finishJoin() {
    d.getProcess().resume();
    cluster.waitUntilStable();
  }
}
