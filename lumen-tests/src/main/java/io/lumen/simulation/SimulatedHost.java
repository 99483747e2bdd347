package io.lumen.simulation;

import io.lumen.network.Address;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The state of the machine at one address, which outlives its processes. */
final class SimulatedHost {
  final Address address;
  final int index;

  /** The indexes of the hosts that receive nothing from this one. */
  final BitSet blockedDestinations = new BitSet();

  final Bandwidth outboundLink = new Bandwidth();
  final Bandwidth inboundLink = new Bandwidth();

  /** By destination, the links that it shares with other hosts and uses instead of its own. */
  final Map<SimulatedHost, Bandwidth> uplinks = new HashMap<>();

  boolean isPoweredOn = true;

  /** The process that started here last, alive or not. */
  @Nullable SimulatedProcess process;

  /** Receives the connecting end of each new connection; null if nothing listens. */
  @Nullable Consumer<SimulatedConnection> acceptor;

  /** Receives each datagram on arrival; null if nothing listens. */
  @Nullable DatagramSocket datagramSocket;

  /** The kernel side of a bound datagram port. */
  interface DatagramSocket {
    void enqueue(Address source, byte[] datagram);
  }

  SimulatedHost(Address address, int index) {
    this.address = address;
    this.index = index;
  }

  Bandwidth getOutboundLink(SimulatedHost destination) {
    return uplinks.getOrDefault(destination, outboundLink);
  }

  /** Queues bytes on both machines' links, and returns the nanoseconds until they have passed. */
  long reserveLinks(SimulatedHost destination, long nowNanos, long byteCount) {
    return Math.max(
        getOutboundLink(destination).reserveBytes(nowNanos, byteCount),
        destination.inboundLink.reserveBytes(nowNanos, byteCount));
  }

  boolean canReach(SimulatedHost destination) {
    return isPoweredOn && destination.isPoweredOn && !blockedDestinations.get(destination.index);
  }
}
