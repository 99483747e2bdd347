package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.network.Address;
import io.lumen.network.Link;
import io.lumen.network.LinkOwner;
import io.lumen.network.ReplyHandler;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;
import io.lumen.ring.CutoffRequest;
import io.lumen.ring.Ring;
import io.lumen.ring.RingCodec;
import io.lumen.simulation.SimulatedEndpoint;
import io.lumen.simulation.SimulatedProcess;
import io.lumen.simulation.SimulatedThread;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Sends admin requests from a machine of its own, and repeats each as the command line does. */
public final class Operator {
  private static final long REPEAT_NANOS = MILLISECONDS.toNanos(300);
  private static final long REPLY_TIMEOUT_NANOS = SECONDS.toNanos(1);

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final SimulatedThread thread;
  private final SimulatedEndpoint endpoint;
  private int pendingCount;

  Operator(SimulatedCluster cluster) {
    this.cluster = cluster;
    random = cluster.getSimulation().createRandom();
    SimulatedProcess process = cluster.getNetwork().startProcess(cluster.createAddress("operator"));
    thread = process.createThread("event-loop");
    endpoint = process.createEndpoint(thread);
  }

  void initialize(int nodeCount) {
    ByteBuffer body = new ByteSink().putInt(nodeCount).toBuffer();
    repeat(FrameType.INITIALIZE, body, reply -> !cluster.getRings().isEmpty(), () -> {});
  }

  /** Gives the nodes a first ring that initialization would not create. */
  void announceFirstRing(Ring ring) {
    ByteBuffer body = ByteBuffer.wrap(RingCodec.encode(ring));
    repeat(FrameType.ANNOUNCE_RING, body, reply -> !cluster.getRings().isEmpty(), () -> {});
  }

  /** Asks for the removal until the latest ring shows it, and then retires the node. */
  public void remove(SimulatedNode node) {
    repeat(
        FrameType.REMOVE,
        Frame.encodeText(node.getName()),
        // A machine that was destroyed before its join was final is unknown, which is a refusal.
        reply -> (isComplete(reply) || node.isRetired()) && isRemoved(node),
        node::retire);
  }

  /** Asks for a recovery until a node has nothing left to wait for. */
  public void recover() {
    repeat(FrameType.RECOVER, Frame.EMPTY_BODY, Operator::isComplete, () -> {});
  }

  /** Repeats the request until it is complete or refused; the future has the refusal, or "". */
  public CompletableFuture<String> changeCutoffs(CutoffRequest request) {
    return repeatUntilEnd(FrameType.CHANGE_CUTOFFS, request.encode());
  }

  /** The same for a removal. */
  CompletableFuture<String> requestRemoval(SimulatedNode node) {
    return repeatUntilEnd(FrameType.REMOVE, Frame.encodeText(node.getName()));
  }

  /** The same for a maintenance window. */
  CompletableFuture<String> setMaintenance(SimulatedNode node, long endUnixMillis) {
    return repeatUntilEnd(
        FrameType.SET_MAINTENANCE,
        new ByteSink().putString(node.getName()).putLong(endUnixMillis).toBuffer());
  }

  private CompletableFuture<String> repeatUntilEnd(FrameType type, ByteBuffer body) {
    var refusal = new CompletableFuture<String>();
    repeat(
        type,
        body,
        reply ->
            (isComplete(reply) || reply.status() == Status.REFUSED)
                && refusal.complete(reply.decodeText()),
        () -> {});
    return refusal;
  }

  /** Sends one request of a recovery to this node. */
  void requestRecoveryStep(SimulatedNode node) {
    thread.execute(
        () -> call(node.getAddress(), FrameType.RECOVER, Frame.EMPTY_BODY, (link, reply) -> {}));
  }

  Address getAddress() {
    return thread.getProcess().getAddress();
  }

  public boolean isIdle() {
    return pendingCount == 0;
  }

  private boolean isRemoved(SimulatedNode node) {
    Ring ring = cluster.getRings().getLatest();
    return !ring.isEvicted(node.getName())
        && ring.getMembers().stream().noneMatch(member -> member.name().equals(node.getName()));
  }

  private static boolean isComplete(Frame reply) {
    return reply.status() == Status.OK && !reply.body().hasRemaining();
  }

  private void repeat(FrameType type, ByteBuffer body, Predicate<Frame> isDone, Runnable action) {
    pendingCount++;
    thread.execute(() -> send(type, body, isDone, action));
  }

  private void call(Address address, FrameType type, ByteBuffer body, ReplyHandler handler) {
    new Link(thread, endpoint, LinkOwner.ANONYMOUS, Link.ANY_DISK)
        .callOnce(address, type, body, REPLY_TIMEOUT_NANOS, handler);
  }

  private void send(FrameType type, ByteBuffer body, Predicate<Frame> isDone, Runnable action) {
    List<Address> seeds = cluster.getSeeds();
    Address seed = seeds.get(random.nextInt(seeds.size()));
    call(
        seed,
        type,
        body,
        (link, reply) -> {
          String text = reply == null ? "no reply" : reply.status() + " " + reply.decodeText();
          cluster.trace("%s at %s: %s", type, seed, text);
          if (reply != null && isDone.test(reply)) {
            pendingCount--;
            action.run();
          } else {
            thread.schedule(REPEAT_NANOS, () -> send(type, body, isDone, action));
          }
        });
  }
}
