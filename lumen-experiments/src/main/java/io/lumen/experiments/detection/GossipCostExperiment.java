package io.lumen.experiments.detection;

import io.lumen.membership.LocalState;
import io.lumen.membership.Membership;
import io.lumen.membership.MembershipConfig;
import io.lumen.membership.MembershipListener;
import io.lumen.membership.NodeState;
import io.lumen.network.Address;
import io.lumen.ring.Ring;
import io.lumen.simulation.membership.MembershipCluster;
import io.lumen.simulation.membership.MembershipNode;
import io.lumen.transport.HeartbeatThread;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;

/**
 * Measures the steady-state CPU and bytes of membership per node, on real heartbeat threads and UDP
 * sockets in one JVM. The arguments are the first port, {@code default} or {@code small}, and the
 * node counts to run in turn.
 */
public final class GossipCostExperiment {
  private record Node(HeartbeatThread thread, ServerSocket peerPort, Membership membership) {
    long getCpuNanos() {
      return CompletableFuture.supplyAsync(
              ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime,
              thread.getScheduler()::execute)
          .join();
    }
  }

  private static final Duration SETTLING_TIME = Duration.ofSeconds(10);
  private static final Duration MEASUREMENT_TIME = Duration.ofSeconds(15);
  private static final MembershipListener IGNORING_LISTENER =
      new MembershipListener() {
        @Override
        public void onViewChanged() {}

        @Override
        public void onNewerEpoch(Address address, int epoch) {}
      };

  private GossipCostExperiment() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    MembershipConfig config =
        args[1].equals("small") ? MembershipConfig.SMALL : MembershipConfig.DEFAULT;
    for (String nodeCount : List.of(args).subList(2, args.length)) {
      measureCluster(config, Integer.parseInt(args[0]), Integer.parseInt(nodeCount));
    }
  }

  private static void measureCluster(MembershipConfig config, int firstPort, int nodeCount)
      throws IOException, InterruptedException {
    List<Node> nodes = startNodes(config, firstPort, nodeCount);
    long startNanos = System.nanoTime();
    while (!nodes.stream().allMatch(GossipCostExperiment::seesAllAlive)) {
      Thread.sleep(100);
    }
    long meetingMillis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
    Thread.sleep(SETTLING_TIME);
    long startCpuNanos = sumValues(nodes, Node::getCpuNanos);
    long startByteCount = sumValues(nodes, node -> node.membership().getSentByteCount());
    Thread.sleep(MEASUREMENT_TIME);
    long byteCount =
        sumValues(nodes, node -> node.membership().getSentByteCount()) - startByteCount;
    long cpuNanos = sumValues(nodes, Node::getCpuNanos) - startCpuNanos;
    long nodeSeconds = nodeCount * MEASUREMENT_TIME.toSeconds();
    System.out.printf(
        "nodeCount=%d, meetingMillis=%d, bytesPerSecond=%d, cpuMicrosPerSecond=%d, downVerdicts=%d%n",
        nodeCount,
        meetingMillis,
        byteCount / nodeSeconds,
        cpuNanos / 1_000 / nodeSeconds,
        sumValues(nodes, node -> node.membership().getDownVerdictCount()));
    for (Node node : nodes) {
      node.thread().close();
    }
    for (Node node : nodes) {
      node.peerPort().close();
    }
  }

  private static List<Node> startNodes(MembershipConfig config, int firstPort, int nodeCount)
      throws IOException {
    // The simulated cluster supplies only identities, idle health reports and the ring.
    MembershipCluster identities = new MembershipCluster(1, config);
    Ring ring = identities.createRing(identities.addNodes(nodeCount));
    List<Address> addresses = new ArrayList<>();
    List<Node> nodes = new ArrayList<>();
    for (MembershipNode identity : identities.getNodes()) {
      Address address = new Address("127.0.0.1", firstPort + nodes.size());
      addresses.add(address);
      HeartbeatThread thread = HeartbeatThread.start(address);
      Membership membership =
          new Membership(
              config,
              identity.toMember().name(),
              identity.getRack(),
              address,
              addresses.subList(0, Math.min(3, addresses.size())),
              new LocalState(identity.getDiskId(), 1, ring, true, 0),
              thread.getScheduler(),
              thread.getSender(),
              thread.getProbe(),
              identity,
              IGNORING_LISTENER,
              new SplittableRandom(identity.getDiskId()));
      ServerSocket peerPort =
          new ServerSocket(address.port(), 1_024, InetAddress.getLoopbackAddress());
      nodes.add(new Node(thread, peerPort, membership));
    }
    for (Node node : nodes) {
      node.thread().getScheduler().execute(node.membership()::start);
      node.thread().setReceiver(node.membership()::onDatagram);
    }
    return nodes;
  }

  private static boolean seesAllAlive(Node node) {
    return node.membership().getView().getNodes().stream()
        .allMatch(info -> info.state() == NodeState.ALIVE);
  }

  private static long sumValues(List<Node> nodes, ToLongFunction<Node> getter) {
    return nodes.stream().mapToLong(getter).sum();
  }
}
