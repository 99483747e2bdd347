package io.lumen.resp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lumen.client.LumenException;
import io.lumen.network.Address;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Versions;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import io.lumen.routing.Directory;
import io.lumen.status.ClusterSummary;
import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The CLUSTER commands. Each partition is advertised as a slot whose only node is one of its homes.
 * Any node serves any key, so an outdated map costs one hop and no error.
 *
 * <p>A cluster client sends DBSIZE and SCAN to every node of its map, and adds the results. Only
 * its port tells it from a standalone client, so maps name the HTTP port, where {@link Session}
 * refuses those two. See journal/decisions/cluster-client-counts.md.
 */
final class ClusterCommands {
  private record Master(String name, Address address) {}

  private record SlotRange(int first, int last, Master master) {}

  private final String nodeName;
  private final Directory directory;
  private final Supplier<ClusterSummary> summarySupplier;

  ClusterCommands(String nodeName, Directory directory, Supplier<ClusterSummary> summarySupplier) {
    this.summarySupplier = summarySupplier;
    this.nodeName = nodeName;
    this.directory = directory;
  }

  void execute(
      Arguments arguments, Channel channel, byte @Nullable [] clientName, ReplyWriter writer) {
    var self = new Master(nodeName, getLocalAddress(channel));
    InetAddress clientAddress = ((InetSocketAddress) channel.remoteAddress()).getAddress();
    int rackIndex = SlotMap.computeRackIndex(clientAddress, clientName);
    switch (arguments.getKeyword(0)) {
      case "SLOTS" -> writeSlots(selectSlotRanges(self, rackIndex), writer);
      case "NODES" -> writer.writeBulk(formatNodes(self, rackIndex));
      case "INFO" ->
          writer.writeBulk(ClusterInfo.formatInfo(directory.getRing(), summarySupplier.get()));
      case "MYID" -> writer.writeBulk(computeNodeId(nodeName));
      case "KEYSLOT" -> {
        arguments.checkPresent(1, "key");
        writer.writeInteger(Partitions.compute(arguments.copyBytes(1)));
      }
      default ->
          throw Session.refuseSubcommand(arguments, "CLUSTER SLOTS, NODES, INFO, MYID or KEYSLOT");
    }
  }

  /** Returns the host to which the client has connected, with this node's peer port. */
  static Address getLocalAddress(Channel channel) {
    var local = (InetSocketAddress) channel.localAddress();
    int portOffset = RespService.isClusterChannel(channel) ? 2 : 1;
    return new Address(local.getHostString(), local.getPort() - portOffset);
  }

  /** Release 0.4.0 serves no RESP on its HTTP port. */
  private int getMappedPort(Master master) {
    return directory.getFeatureLevel() >= Versions.LEVEL_5
        ? master.address().getHttpPort()
        : master.address().getRespPort();
  }

  /** Returns 40 hexadecimal digits that stay the same when the node's disk or address changes. */
  private static String computeNodeId(String name) {
    return UUID.nameUUIDFromBytes(name.getBytes(UTF_8)).toString().replace("-", "") + "00000000";
  }

  private Ring requireRing() {
    Ring ring = directory.getRing();
    if (ring == null) {
      throw new LumenException(Outcome.UNAVAILABLE, "this node has no ring yet");
    }
    return ring;
  }

  private boolean isAvailable(Member member) {
    return directory.findAddress(member.diskId()) != null
        && !directory.isSuspected(member.diskId());
  }

  private boolean mayBeAlive(Member member) {
    return directory.findAddress(member.diskId()) != null && !directory.isDown(member.diskId());
  }

  private List<SlotRange> computeSlotRanges(
      Master self, int rackIndex, Predicate<Member> isUsable) {
    return SlotMap.computeRanges(requireRing(), rackIndex, isUsable).stream()
        .map(range -> new SlotRange(range.first(), range.last(), toMaster(range.master(), self)))
        .toList();
  }

  /** Falls back to this node, because clients refuse to start while a slot has no node. */
  private Master toMaster(@Nullable Member home, Master self) {
    Address address = home == null ? null : directory.findAddress(home.diskId());
    return home == null || address == null ? self : new Master(home.name(), address);
  }

  /** redis-py replaces its seeds with the nodes of a map, so a map of one node would strand it. */
  private List<SlotRange> selectSlotRanges(Master self, int rackIndex) {
    List<SlotRange> ranges = computeSlotRanges(self, rackIndex, this::isAvailable);
    if (collectMasterNames(ranges).size() > 1) {
      return ranges;
    }
    // The other homes may be only busy, or wrongly suspected.
    ranges = computeSlotRanges(self, rackIndex, this::mayBeAlive);
    if (collectMasterNames(ranges).size() == 1) {
      // At any error without this word, redis-py 4 does not ask its next seed.
      throw new LumenException(
          Outcome.UNAVAILABLE, "this node knows no partition with a quorum (CLUSTERDOWN)");
    }
    return ranges;
  }

  private static Set<String> collectMasterNames(List<SlotRange> ranges) {
    return ranges.stream().map(range -> range.master().name()).collect(Collectors.toSet());
  }

  private void writeSlots(List<SlotRange> ranges, ReplyWriter writer) {
    writer.writeArrayHeader(ranges.size());
    for (SlotRange range : ranges) {
      Master master = range.master();
      writer.writeArrayHeader(3).writeInteger(range.first()).writeInteger(range.last());
      writer
          .writeArrayHeader(3)
          .writeBulk(master.address().host())
          .writeInteger(getMappedPort(master));
      writer.writeBulk(computeNodeId(master.name()));
    }
  }

  /**
   * Also lists the members without slots, unless they are DOWN. Lettuce closes its connection to a
   * node that leaves the list. That fails the commands in flight to a live node, such as a
   * substitute whose slots have gone back, and reroutes the commands queued for a dead one.
   */
  private String formatNodes(Master self, int rackIndex) {
    Map<String, StringBuilder> linesByName = new LinkedHashMap<>();
    for (SlotRange range : computeSlotRanges(self, rackIndex, this::isAvailable)) {
      linesByName
          .computeIfAbsent(range.master().name(), name -> formatNode(range.master()))
          .append(" %d-%d".formatted(range.first(), range.last()));
    }
    for (Member member : requireRing().getMembers()) {
      if (!directory.isDown(member.diskId())) {
        Master master = toMaster(member, self);
        linesByName.computeIfAbsent(master.name(), name -> formatNode(master));
      }
    }
    linesByName.computeIfAbsent(nodeName, name -> formatNode(self));
    return String.join("\n", linesByName.values()) + "\n";
  }

  private StringBuilder formatNode(Master master) {
    return new StringBuilder(
        "%s %s:%d@%d %smaster - 0 0 %d connected"
            .formatted(
                computeNodeId(master.name()),
                master.address().host(),
                getMappedPort(master),
                master.address().port(),
                master.name().equals(nodeName) ? "myself," : "",
                getEpoch()));
  }

  private int getEpoch() {
    Ring ring = directory.getRing();
    return ring == null ? 0 : ring.getEpoch();
  }
}
