package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.network.Address;
import io.lumen.protocol.FrameType;
import io.lumen.ring.Member;
import io.lumen.simulation.FrameRule;
import io.lumen.simulation.NetworkConditions;
import io.lumen.simulation.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** The faults of the random mix that lose, delay or block messages. */
final class NetworkFaults implements FaultGroup {
  static final List<FrameType> RING_CHANGE_TYPES =
      List.of(
          FrameType.PREPARE,
          FrameType.ACCEPT,
          FrameType.ANNOUNCE_RING,
          FrameType.GET_DIGESTS,
          FrameType.FETCH_RECORDS);
  static final List<FrameType> DATA_TYPES =
      List.of(
          FrameType.HELLO,
          FrameType.WRITE,
          FrameType.REPLICATE,
          FrameType.READ_RECORDS,
          FrameType.WRITE_BACK,
          FrameType.LIST_VERSIONS,
          FrameType.LIST_SILENT,
          FrameType.FETCH_RECORDS);

  /** The frames of the watermarks, the change feed, the counts and the cut-offs. */
  static final List<FrameType> QUERY_TYPES =
      List.of(
          FrameType.GET_WATERMARK,
          FrameType.QUERY,
          FrameType.LIST_CHANGES,
          FrameType.SUMMARIZE_SILENT,
          FrameType.GET_CUTOFF_REPORT,
          FrameType.READ_CUTOFF);

  private final SimulatedCluster cluster;
  private final SimulatedNetwork network;
  private final RandomGenerator random;
  private final FaultSchedule schedule;
  private final FrameHolds holds;
  private final List<Runnable> partitions = new ArrayList<>();

  NetworkFaults(SimulatedCluster cluster, RandomGenerator random, FaultSchedule schedule) {
    this.cluster = cluster;
    this.random = random;
    this.schedule = schedule;
    network = cluster.getNetwork();
    holds = new FrameHolds(cluster);
  }

  @Override
  public void registerFaults(FaultMix mix) {
    mix.register(Fault.LOSSY_NETWORK, _ -> degradeNetwork());
    mix.register(
        Fault.CONNECTION_RESET,
        node -> chooseGateway(node).thread().getProcess().resetConnections());
    mix.register(
        Fault.SLOW_HANDSHAKE,
        node ->
            delayHandshakes(chooseGateway(node), chooseAddresses(), schedule.drawDurationNanos()));
    mix.register(Fault.HELD_FRAMES, this::holdFrames);
    mix.register(
        Fault.ISOLATION,
        node -> partition(List.of(node.getAddress()), cluster.getAddresses(), false));
    mix.register(Fault.PARTITION, _ -> partition(chooseAddresses(), cluster.getAddresses(), false));
    mix.register(Fault.ONE_WAY_PARTITION, this::blockOneDirection);
    mix.register(Fault.BROKEN_LINK, this::breakLink);
  }

  private void blockOneDirection(SimulatedNode node) {
    List<Address> own = List.of(node.getAddress());
    if (random.nextBoolean()) {
      partition(own, cluster.getAddresses(), true);
    } else {
      partition(cluster.getAddresses(), own, true);
    }
  }

  private void breakLink(SimulatedNode node) {
    partition(List.of(node.getAddress()), List.of(chooseCoReplica(node)), random.nextBoolean());
  }

  private void degradeNetwork() {
    network.setConditions(
        new NetworkConditions(
            MICROSECONDS.toNanos(50),
            MILLISECONDS.toNanos(1L << random.nextInt(9)),
            random.nextDouble(0.3),
            random.nextDouble(0.3),
            random.nextBoolean() ? 0 : random.nextDouble(0.1)));
    schedule.scheduleEnd(() -> network.setConditions(NetworkConditions.HEALTHY));
  }

  /** Stalls the connections in one direction at their next frame of one type. */
  private void holdFrames(SimulatedNode node) {
    FrameType type =
        schedule.choose(
            switch (random.nextInt(7)) {
              case 0, 1 -> RING_CHANGE_TYPES;
              case 2, 3 -> DATA_TYPES;
              case 4, 5 -> List.of(FrameType.REPLICATE, FrameType.ACKNOWLEDGE, FrameType.REPLY);
              default -> QUERY_TYPES;
            });
    List<Address> own = List.of(node.getAddress());
    List<Address> peers =
        random.nextBoolean() ? cluster.getAddresses() : List.of(chooseCoReplica(node));
    List<FrameRule> rules =
        random.nextBoolean() ? holds.hold(own, peers, type) : holds.hold(peers, own, type);
    schedule.scheduleEnd(() -> holds.release(rules));
  }

  /** Resets the gateway's connections to the peers, and keeps the new ones in their handshake. */
  void delayHandshakes(Gateway gateway, List<Address> peers, long durationNanos) {
    peers.forEach(gateway.thread().getProcess()::resetConnections);
    List<FrameRule> rules = holds.hold(List.of(gateway.getAddress()), peers, FrameType.HELLO);
    // No connection is left and no handshake can complete, whether or not the gateway attempts one.
    rules.forEach(FrameRule::markMatched);
    schedule.scheduleEnd(durationNanos, () -> holds.release(rules));
  }

  void partition(List<Address> sources, List<Address> others, boolean isOneWay) {
    schedule.scheduleEnd(startPartition(sources, others, isOneWay));
  }

  /** Returns the action that ends the partition. */
  Runnable startPartition(List<Address> sources, List<Address> others, boolean isOneWay) {
    List<Address> destinations =
        others.stream().filter(it -> others.size() == 1 || !sources.contains(it)).toList();
    cluster.trace("blocking %s to %s: isOneWay=%s", sources, destinations, isOneWay);
    Runnable partition =
        isOneWay
            ? () -> network.partitionOneWay(sources, destinations)
            : () -> network.partition(sources, destinations);
    partition.run();
    partitions.add(partition);
    return () -> {
      partitions.remove(partition);
      network.heal();
      partitions.forEach(Runnable::run);
    };
  }

  private Gateway chooseGateway(SimulatedNode node) {
    return random.nextInt(3) == 0 ? schedule.choose(cluster.getClients()) : node.getGateway();
  }

  List<Address> chooseAddresses() {
    return cluster.getAddresses().stream().filter(address -> random.nextBoolean()).toList();
  }

  private Address chooseCoReplica(SimulatedNode node) {
    List<Member> members =
        List.copyOf(cluster.getRings().getLatest().findCoReplicas(node.getDiskId()));
    return members.isEmpty()
        ? schedule.choose(cluster.getAddresses())
        : cluster.getNode(schedule.choose(members)).getAddress();
  }
}
