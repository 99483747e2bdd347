package io.lumen.resp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lumen.client.Directory;
import io.lumen.client.LumenException;
import io.lumen.network.Address;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Partitions;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The CLUSTER commands. Each partition is advertised as a slot whose only node is the home that
 * should coordinate it. Any node serves any key, so an outdated map costs one hop and no error.
 */
final class ClusterCommands {
  private record Master(String name, String host, int port) {}

  private record SlotRange(int first, int last, Master master) {}

  private final String nodeName;
  private final Directory directory;

  ClusterCommands(String nodeName, Directory directory) {
    this.nodeName = nodeName;
    this.directory = directory;
  }

  /** {@code localAddress} is where this node accepted the connection. */
  void execute(Arguments arguments, InetSocketAddress localAddress, ReplyWriter writer) {
    var self = new Master(nodeName, localAddress.getHostString(), localAddress.getPort());
    switch (arguments.getKeyword(0)) {
      case "SLOTS" -> writeSlots(computeSlotRanges(self), writer);
      case "NODES" -> writer.writeBulk(formatNodes(self));
      case "INFO" -> writer.writeBulk(formatInfo());
      case "MYID" -> writer.writeBulk(computeNodeId(nodeName));
      case "KEYSLOT" -> {
        arguments.checkPresent(1, "key");
        writer.writeInteger(Partitions.compute(arguments.copyBytes(1)));
      }
      default ->
          throw Session.refuseSubcommand(arguments, "CLUSTER SLOTS, NODES, INFO, MYID or KEYSLOT");
    }
  }

  /** Returns 40 hexadecimal digits that stay the same when the node's disk or address changes. */
  private static String computeNodeId(String name) {
    return UUID.nameUUIDFromBytes(name.getBytes(UTF_8)).toString().replace("-", "") + "00000000";
  }

  private List<SlotRange> computeSlotRanges(Master self) {
    Ring ring = directory.getRing();
    if (ring == null) {
      throw new LumenException(Outcome.UNAVAILABLE, "this node has no ring yet");
    }
    // Indexed by replica set and preferred home.
    @Nullable Master[] masters = new Master[ring.getReplicaSets().size() * Ring.RACK_COUNT];
    List<SlotRange> ranges = new ArrayList<>();
    int first = 0;
    Master previous = self;
    for (int partition = 0; partition < Partitions.COUNT; partition++) {
      int preferredHome = ring.getPreferredHome(partition);
      int route = ring.getReplicaSetIndex(partition) * Ring.RACK_COUNT + preferredHome;
      Master master = masters[route];
      if (master == null) {
        master = chooseMaster(ring.getReplicaSet(partition).homes(), preferredHome, self);
        masters[route] = master;
      }
      if (partition > 0 && !master.equals(previous)) {
        ranges.add(new SlotRange(first, partition - 1, previous));
        first = partition;
      }
      previous = master;
    }
    ranges.add(new SlotRange(first, Partitions.COUNT - 1, previous));
    return ranges;
  }

  /** Falls back to this node, because clients refuse to start while a slot has no node. */
  private Master chooseMaster(List<Member> homes, int preferredHome, Master self) {
    for (int step = 0; step < Ring.RACK_COUNT; step++) {
      Member home = homes.get((preferredHome + step) % Ring.RACK_COUNT);
      Address address = directory.findAddress(home.diskId());
      if (address != null && !directory.isSuspected(home.diskId())) {
        return new Master(home.name(), address.host(), address.getRespPort());
      }
    }
    return self;
  }

  private static void writeSlots(List<SlotRange> ranges, ReplyWriter writer) {
    writer.writeArrayHeader(ranges.size());
    for (SlotRange range : ranges) {
      Master master = range.master();
      writer.writeArrayHeader(3).writeInteger(range.first()).writeInteger(range.last());
      writer.writeArrayHeader(3).writeBulk(master.host()).writeInteger(master.port());
      writer.writeBulk(computeNodeId(master.name()));
    }
  }

  private String formatNodes(Master self) {
    Map<String, StringBuilder> linesByName = new LinkedHashMap<>();
    for (SlotRange range : computeSlotRanges(self)) {
      linesByName
          .computeIfAbsent(range.master().name(), name -> formatNode(range.master()))
          .append(" %d-%d".formatted(range.first(), range.last()));
    }
    linesByName.computeIfAbsent(nodeName, name -> formatNode(self));
    return String.join("\n", linesByName.values()) + "\n";
  }

  private StringBuilder formatNode(Master master) {
    return new StringBuilder(
        "%s %s:%d@%d %smaster - 0 0 %d connected"
            .formatted(
                computeNodeId(master.name()),
                master.host(),
                master.port(),
                master.port() - 1,
                master.name().equals(nodeName) ? "myself," : "",
                getEpoch()));
  }

  private int getEpoch() {
    Ring ring = directory.getRing();
    return ring == null ? 0 : ring.getEpoch();
  }

  private String formatInfo() {
    Ring ring = directory.getRing();
    int slotCount = ring == null ? 0 : Partitions.COUNT;
    int memberCount = ring == null ? 0 : ring.getMembers().size();
    return """
    cluster_state:%s\r
    cluster_slots_assigned:%d\r
    cluster_known_nodes:%d\r
    cluster_size:%d\r
    cluster_current_epoch:%d\r
    """
        .formatted(ring == null ? "fail" : "ok", slotCount, memberCount, memberCount, getEpoch());
  }
}
