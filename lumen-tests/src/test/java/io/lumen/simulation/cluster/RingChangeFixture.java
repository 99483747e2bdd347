package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.network.Link;
import io.lumen.network.LinkOwner;
import io.lumen.network.ReplyHandler;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Status;
import io.lumen.ring.Ring;
import io.lumen.simulation.FrameRule;
import io.lumen.simulation.SimulatedDisk;
import io.lumen.simulation.SimulatedThread;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** A simulated cluster with one client, and the steps that ring change tests share. */
abstract class RingChangeFixture {
  private static final int VALUE_BYTES = 200;
  private static final int MAX_REQUEST_COUNT = 400;

  final List<Meter> meters = new ArrayList<>();
  SimulatedCluster cluster;
  Gateway client;

  void startCluster(int nodeCount) {
    startCluster(1, nodeCount, ClusterSettings.DEFAULT);
  }

  void startCluster(long seed, int nodeCount, ClusterSettings settings) {
    cluster = new SimulatedCluster(seed, nodeCount, settings);
    client = cluster.addClient();
    runForSeconds(1);
  }

  SimulatedNode getNode(int index) {
    return cluster.getNodes().get(index);
  }

  Ring getRing() {
    return cluster.getRings().getLatest();
  }

  void runForSeconds(long seconds) {
    cluster.getSimulation().runFor(SECONDS.toNanos(seconds));
  }

  void assertWithinSeconds(long seconds, BooleanSupplier condition) {
    assertThat(cluster.pollUntil(condition, SECONDS.toNanos(seconds)))
        .as("condition within %d s, in %s", seconds, getRing())
        .isTrue();
  }

  void waitUntilJoint() {
    assertThat(cluster.getSimulation().runUntil(() -> !getRing().isStable(), SECONDS.toNanos(30)))
        .isTrue();
  }

  void addMeters(int count) {
    for (int index = 0; index < count; index++) {
      meters.add(cluster.getMeters().add("meter-" + meters.size()));
      assertThat(writeMeter(meters.getLast())).isEqualTo(Outcome.SAVED);
    }
  }

  Outcome writeMeter(Meter meter) {
    var versions = List.of(meter.createNextVersion(VALUE_BYTES));
    return cluster.join(cluster.getRequests().write(client, versions)).getFirst();
  }

  void assertAllMetersWritable() {
    assertThat(meters.stream().map(this::writeMeter).toList()).containsOnly(Outcome.SAVED);
  }

  void assertAllMetersReadable() {
    assertThat(cluster.join(cluster.getRequests().read(cluster.addClient(), meters)))
        .isEqualTo(meters.stream().map(Meter::getAcknowledgedSequence).toList());
  }

  void eraseAndRestart(SimulatedNode node) {
    cluster.getDurability().loseDisk(node, SimulatedDisk::erase);
    node.start();
  }

  /** Lets the node pass every check, but not complete a copy. */
  List<FrameRule> stallCopies(SimulatedNode node) {
    return new FrameHolds(cluster).holdCopies(node);
  }

  /** Starts {@code joiner} with its copy stalled, and waits for the joint epoch. */
  List<FrameRule> startStalledJoin(SimulatedNode joiner) {
    List<FrameRule> rules = stallCopies(joiner);
    joiner.start();
    waitUntilJoint();
    return rules;
  }

  Link createClientLink() {
    return createClientLink(LinkOwner.ANONYMOUS);
  }

  Link createClientLink(LinkOwner owner) {
    SimulatedThread thread = client.thread();
    return new Link(thread, thread.getProcess().createEndpoint(thread), owner, Link.ANY_DISK);
  }

  /** Returns the reply, or null if the connection has closed. */
  Frame sendRequest(Link link, SimulatedNode node, FrameType type, ByteBuffer body) {
    var future = new CompletableFuture<Frame>();
    ReplyHandler handler = (_, reply) -> future.complete(reply == null ? null : reply.copy());
    client.thread().execute(() -> link.call(node.getAddress(), type, body, handler));
    return cluster.join(future);
  }

  /** Repeats an operator's request as its command does, and returns the last reply. */
  Frame runCommand(SimulatedNode node, FrameType type, ByteBuffer body) {
    Link link = createClientLink();
    for (int requestIndex = 0; requestIndex < MAX_REQUEST_COUNT; requestIndex++) {
      Frame reply = sendRequest(link, node, type, body);
      if (reply.status() != Status.OK || !reply.body().hasRemaining()) {
        return reply;
      }
      cluster.getSimulation().runFor(MILLISECONDS.toNanos(250));
    }
    throw new AssertionError("The command did not end: type=" + type);
  }
}
