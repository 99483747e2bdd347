package io.lumen.cli;

import io.lumen.client.AdminClient;
import io.lumen.network.Address;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;
import io.lumen.ring.Member;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.Ring;
import io.lumen.routing.Topology;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "remove",
    description = {
      "Take a live or dead node out of the cluster for good.",
      "Its partitions move within its rack. Waits until they have three copies without it."
    },
    footer = {"%nExample:", "  lumen remove node-4"})
final class RemoveCommand implements Runnable {
  @Mixin ConnectionOptions connection;
  @Mixin Output output;
  @Mixin WaitOptions waitOptions;

  @Parameters(paramLabel = "NAME", description = "The node's name, as 'lumen status' shows it.")
  String name;

  @Override
  public void run() {
    Topology initial;
    try (AdminClient admin = connection.connectAdminToMajority()) {
      initial = admin.getTopology();
    }
    // The removed node exits, and may be the only seed: send the requests to the other members.
    try (AdminClient admin = connection.connectAdminToMajority(findOtherMembers(initial))) {
      waitOptions.repeatRequest(output, () -> admin.requestRemoval(name));
      List<PartitionRange> ranges = findPartitions(initial.ring());
      waitOptions.pollRequest(output, () -> describeMissingCopies(admin, ranges));
    }
    output.printResult(Output.createObject().put("removed", name), () -> "Removed " + name + ".");
  }

  /**
   * Returns the partitions that the node has in {@code ring}. Those of a node that was already
   * removed or evicted are unknown, so all are checked.
   */
  private List<PartitionRange> findPartitions(Ring ring) {
    boolean hasLeft =
        ring.findMember(name) == null
            && (ring.isEvicted(name)
                || ring.getFormerMembers().stream()
                    .anyMatch(it -> it.name().equals(name) && ring.wasRemoved(it.diskId())));
    return ring.getReplicaSets().stream()
        .filter(set -> hasLeft || set.homes().stream().anyMatch(it -> it.name().equals(name)))
        .flatMap(set -> set.ranges().stream())
        .toList();
  }

  /** Returns an empty string if all three homes of each partition of {@code ranges} vote. */
  private String describeMissingCopies(AdminClient admin, List<PartitionRange> ranges) {
    Topology topology;
    Set<String> votingNames;
    try {
      topology = admin.getTopology();
      votingNames = VotingView.parseStatus(admin.getStatus()).votingNames();
    } catch (AdminClient.RefusedException e) {
      // Slow disks have not stored the final ring yet.
      return "the removal of %s is final, but %s".formatted(name, e.getMessage());
    }
    Map<String, CompletableFuture<Boolean>> votesByName = new TreeMap<>();
    for (PartitionRange range : ranges) {
      for (int partition = range.first(); partition <= range.last(); partition++) {
        List<Member> homes = topology.ring().getReplicaSet(partition).homes();
        for (Member home : homes.subList(0, Ring.RACK_COUNT)) {
          votesByName.computeIfAbsent(home.name(), _ -> requestVotingState(admin, topology, home));
        }
      }
    }
    // Neither suffices: a status lags behind a crash, and a home's reply ignores its problems.
    votesByName
        .entrySet()
        .removeIf(it -> it.getValue().join() && votingNames.contains(it.getKey()));
    return votesByName.isEmpty()
        ? ""
        : "the removal of %s is final, but partitions have fewer than three copies; keep its directory, and start, replace or remove %s"
            .formatted(name, String.join(", ", votesByName.keySet()));
  }

  private CompletableFuture<Boolean> requestVotingState(
      AdminClient admin, Topology topology, Member home) {
    return admin
        .callMember(topology, home, FrameType.GET_READINESS, Frame.EMPTY_BODY)
        .thenApply(reply -> reply.status() == Status.OK && reply.decodeText().isEmpty())
        .exceptionally(_ -> false);
  }

  private List<Address> findOtherMembers(Topology topology) {
    return topology.ring().getMembers().stream()
        .filter(member -> !member.name().equals(name))
        .map(member -> topology.endpoints().get(member.diskId()))
        .filter(endpoint -> endpoint != null && !endpoint.isSuspected())
        .map(Topology.Endpoint::address)
        .toList();
  }
}
