package io.lumen.simulation;

import io.lumen.network.Address;
import io.lumen.protocol.Frame;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The machines of a simulation and the faults between them. Each address is a machine of its own;
 * one where no process has started refuses connections. Partitions and rules name addresses, so
 * they outlast a restart.
 */
public final class SimulatedNetwork {
  /** The minimum retransmission timeout of Linux. */
  private static final long RETRANSMISSION_TIMEOUT_NANOS = 200_000_000;

  private static final int MAX_BACKOFF_SHIFT = 6;

  private final Simulation simulation;
  private final RandomGenerator random;
  private final Map<Address, SimulatedHost> hosts = new HashMap<>();
  private final List<FrameRule> rules = new ArrayList<>();
  private final Set<SimulatedConnection> stalledConnections = new LinkedHashSet<>();
  private final CRC32C checksum = new CRC32C();
  private final LinkHistory history;
  private NetworkConditions conditions = NetworkConditions.HEALTHY;
  private BiPredicate<Address, Address> datagramFilter = (_, _) -> false;
  private boolean isPartitionTcpOnly;
  private boolean hasHandshakeCost;
  private boolean hasHandshakeRoundTrips;
  private int socketBufferBytes = 256 << 10;
  private @Nullable ByteBuffer receiveBuffer;

  public SimulatedNetwork(Simulation simulation) {
    this.simulation = simulation;
    this.random = simulation.createRandom();
    this.history = new LinkHistory(simulation);
  }

  /** Powers the machine on if necessary, and starts a process. A client needs an address too. */
  public SimulatedProcess startProcess(Address address) {
    SimulatedHost host = getHost(address);
    if (host.process != null && host.process.isAlive()) {
      throw new IllegalStateException("A process is already running: address=" + address);
    }
    SimulatedProcess process = new SimulatedProcess(simulation, this, host);
    host.process = process;
    if (!host.isPoweredOn) {
      host.isPoweredOn = true;
      retryStalledConnections(RETRANSMISSION_TIMEOUT_NANOS);
    }
    return process;
  }

  public NetworkConditions getConditions() {
    return conditions;
  }

  public void setConditions(NetworkConditions newConditions) {
    conditions = newConditions;
    history.recordGlobalFaultEnd();
  }

  /** Charges the listening thread for each later connection, as a TLS handshake would. */
  public void enableHandshakeCost() {
    hasHandshakeCost = true;
  }

  /** Delays each later connection by the round trips of TLS. Its listener must stay alive. */
  public void enableHandshakeRoundTrips() {
    hasHandshakeRoundTrips = true;
  }

  boolean hasHandshakeRoundTrips() {
    return hasHandshakeRoundTrips;
  }

  boolean hasHandshakeCost() {
    return hasHandshakeCost;
  }

  /** Sets the capacity of each connection's kernel buffers and of each datagram receive buffer. */
  public void setSocketBufferBytes(int byteCount) {
    socketBufferBytes = byteCount;
  }

  /** Limits each direction of a machine's link, or lifts that with {@link Bandwidth#UNLIMITED}. */
  public void setLinkBandwidth(Address address, long bytesPerSecond) {
    getHost(address).outboundLink.setBytesPerSecond(bytesPerSecond);
    getHost(address).inboundLink.setBytesPerSecond(bytesPerSecond);
  }

  /** Limits the sum of the traffic from {@code sources} to {@code destinations}. */
  public void setUplinkBandwidth(
      Collection<Address> sources, Collection<Address> destinations, long bytesPerSecond) {
    var uplink = new Bandwidth();
    uplink.setBytesPerSecond(bytesPerSecond);
    for (Address source : sources) {
      destinations.forEach(it -> getHost(source).uplinks.put(getHost(it), uplink));
    }
  }

  /** Blocks both directions between the two groups, in addition to earlier partitions. */
  public void partition(Collection<Address> firstGroup, Collection<Address> secondGroup) {
    partitionOneWay(firstGroup, secondGroup);
    partitionOneWay(secondGroup, firstGroup);
  }

  /**
   * Blocks packets from {@code sources} to {@code destinations}. No connection opens in either
   * direction, and an open one carries at most one socket buffer of frames in the reverse
   * direction, because their acknowledgements are lost.
   */
  public void partitionOneWay(Collection<Address> sources, Collection<Address> destinations) {
    List<SimulatedHost> destinationHosts = destinations.stream().map(this::getHost).toList();
    for (Address source : sources) {
      SimulatedHost sourceHost = getHost(source);
      destinationHosts.forEach(host -> sourceHost.blockedDestinations.set(host.index));
    }
  }

  /** Ends all partitions. Stalled connections resume within one retransmission timeout. */
  public void heal() {
    for (SimulatedHost source : hosts.values()) {
      hosts.values().stream()
          .filter(destination -> source.blockedDestinations.get(destination.index))
          .forEach(destination -> history.recordFaultEnd(source.address, destination.address));
      source.blockedDestinations.clear();
    }
    retryStalledConnections(RETRANSMISSION_TIMEOUT_NANOS);
  }

  /** Drops the datagrams whose source and destination match, in place of the previous filter. */
  public void dropDatagrams(BiPredicate<Address, Address> filter) {
    datagramFilter = filter;
  }

  /** Lets datagrams cross every partition from now on, like a firewall that blocks only TCP. */
  public void restrictPartitionsToTcp() {
    isPartitionTcpOnly = true;
  }

  boolean canDatagramReach(SimulatedHost source, SimulatedHost destination) {
    return isPartitionTcpOnly ? destination.isPoweredOn : source.canReach(destination);
  }

  boolean isDatagramDropped(Address source, Address destination) {
    return datagramFilter.test(source, destination);
  }

  /** Activates and returns the rule. */
  public FrameRule addRule(FrameRule rule) {
    rules.add(rule);
    return rule;
  }

  /** Deactivates the rule, and releases the frames that it holds. */
  public void removeRule(FrameRule rule) {
    rules.remove(rule);
    if (rule.hasMatched()) {
      history.recordFaultEnd(rule.getSource(), rule.getDestination());
    }
    retryStalledConnections(conditions.maxDelayNanos());
  }

  public boolean isLinkLimited(Address address) {
    return getHost(address).inboundLink.isLimited();
  }

  /** Returns whether no partition, rule or loss has affected the pair from that virtual time on. */
  public boolean isHealthySince(Address first, Address second, long sinceNanos) {
    return isDirectionHealthySince(first, second, sinceNanos)
        && isDirectionHealthySince(second, first, sinceNanos);
  }

  private boolean isDirectionHealthySince(Address source, Address destination, long sinceNanos) {
    return conditions.equals(NetworkConditions.HEALTHY)
        && getHost(source).canReach(getHost(destination))
        && rules.stream().noneMatch(it -> it.hasMatched() && it.appliesTo(source, destination))
        && history.getLastFaultEndNanos(source, destination) < sinceNanos;
  }

  SimulatedHost getHost(Address address) {
    return hosts.computeIfAbsent(address, key -> new SimulatedHost(key, hosts.size()));
  }

  /** Delivers frames off the heap, as Netty does. The table's fast path takes only those. */
  public void useDirectReceiveBuffer() {
    receiveBuffer = ByteBuffer.allocateDirect(0);
  }

  /** Returns {@code bytes}, or a copy that is valid until the next call. */
  ByteBuffer moveToReceiveBuffer(ByteBuffer bytes) {
    if (receiveBuffer == null) {
      return bytes;
    }
    if (receiveBuffer.capacity() < bytes.capacity()) {
      receiveBuffer = ByteBuffer.allocateDirect(2 * bytes.capacity());
    }
    return receiveBuffer
        .slice(0, bytes.capacity())
        .order(bytes.order())
        .put(0, bytes, 0, bytes.capacity());
  }

  int getSocketBufferBytes() {
    return socketBufferBytes;
  }

  @Nullable FrameRule findRule(Address source, Address destination, Frame frame) {
    for (FrameRule rule : rules) {
      if (rule.matchFrame(source, destination, frame)) {
        return rule;
      }
    }
    return null;
  }

  long drawDelayNanos() {
    return random.nextLong(conditions.minDelayNanos(), conditions.maxDelayNanos() + 1);
  }

  /** Returns a one-way delay plus the exponential backoff after each consecutive loss. */
  long drawReliableDelayNanos(Address source, Address destination) {
    long delayNanos = drawDelayNanos();
    for (int shift = 0; shift <= MAX_BACKOFF_SHIFT && drawLoss(); shift++) {
      delayNanos += RETRANSMISSION_TIMEOUT_NANOS << shift;
      history.recordFault(source, destination, delayNanos);
    }
    return delayNanos;
  }

  boolean drawLoss() {
    return drawBoolean(conditions.lossProbability());
  }

  boolean drawBoolean(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  /** Mixes a delivered message into the trace hash. */
  @SuppressWarnings("ByteBufferBackingArray") // Each message has an array of its own.
  void recordTrace(ByteBuffer message) {
    checksum.reset();
    checksum.update(message.array());
    simulation.recordTrace(checksum.getValue());
  }

  /** Registers a connection that cannot proceed until a partition, a rule or a power cut ends. */
  void addStalledConnection(SimulatedConnection connection) {
    stalledConnections.add(connection);
  }

  private void retryStalledConnections(long maxDelayNanos) {
    for (SimulatedConnection connection : stalledConnections) {
      connection.scheduleTransmission(random.nextLong(maxDelayNanos + 1));
    }
    stalledConnections.clear();
  }
}
