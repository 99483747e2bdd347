package io.lumen.simulation.cluster;

import io.lumen.network.Address;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.simulation.FrameRule;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Stalls connections at their next frame of one type, as a long retransmission would. */
final class FrameHolds {
  private final SimulatedCluster cluster;

  FrameHolds(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /**
   * Returns the type by which faults select a frame. Relays count as plain writes, and all kinds of
   * fetch as one.
   */
  static FrameType getTargetType(Frame frame) {
    return switch (frame.type()) {
      case RELAY_WRITE -> FrameType.WRITE;
      case FETCH_CHANGES, FETCH_STORED_KEYS, FETCH_CUTOFF -> FrameType.FETCH_RECORDS;
      default -> frame.type();
    };
  }

  List<FrameRule> hold(List<Address> sources, List<Address> destinations, FrameType type) {
    cluster.trace("holding %s from %s to %s", type, sources, destinations);
    List<FrameRule> rules = new ArrayList<>();
    for (Address source : sources) {
      for (Address destination : destinations) {
        rules.add(FrameRule.holdFrames(source, destination, frame -> getTargetType(frame) == type));
      }
    }
    rules.forEach(cluster.getNetwork()::addRule);
    return rules;
  }

  List<FrameRule> hold(SimulatedNode source, SimulatedNode destination, FrameType type) {
    return hold(List.of(source.getAddress()), List.of(destination.getAddress()), type);
  }

  List<FrameRule> holdInbound(SimulatedNode node, FrameType type) {
    return hold(cluster.getAddresses(), List.of(node.getAddress()), type);
  }

  /** Keeps the node from fetching records. */
  List<FrameRule> holdCopies(SimulatedNode node) {
    return hold(List.of(node.getAddress()), cluster.getAddresses(), FrameType.FETCH_RECORDS);
  }

  /** Keeps the node from learning any ring that another node sees chosen. */
  List<FrameRule> withholdRings(SimulatedNode node) {
    List<FrameRule> rules = holdInbound(node, FrameType.ANNOUNCE_RING);
    rules.addAll(hold(List.of(node.getAddress()), cluster.getAddresses(), FrameType.GET_TOPOLOGY));
    return rules;
  }

  /** Drops these frames to and from the node. Unlike a hold, it lets all later frames pass. */
  List<FrameRule> drop(SimulatedNode node, FrameType... types) {
    Predicate<Frame> filter =
        frame ->
            List.of(types)
                .contains(
                    frame.type() == FrameType.FETCH_CHANGES
                            || frame.type() == FrameType.FETCH_STORED_KEYS
                        ? getTargetType(frame)
                        : frame.type());
    List<FrameRule> rules = new ArrayList<>();
    for (Address peer : cluster.getAddresses()) {
      rules.add(FrameRule.dropFrames(peer, node.getAddress(), filter));
      rules.add(FrameRule.dropFrames(node.getAddress(), peer, filter));
    }
    rules.forEach(cluster.getNetwork()::addRule);
    return rules;
  }

  void release(List<FrameRule> rules) {
    rules.forEach(cluster.getNetwork()::removeRule);
  }
}
