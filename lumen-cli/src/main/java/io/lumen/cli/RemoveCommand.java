package io.lumen.cli;

import io.lumen.client.AdminClient;
import io.lumen.network.Address;
import io.lumen.routing.Topology;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "remove",
    description = {
      "Take a live or dead node out of the cluster for good.",
      "Its partitions move within its rack. Waits until the ring change is final."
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
    // The removed node exits, and may be the only seed: send the requests to the other members.
    try (AdminClient admin = connection.connectAdmin(findOtherMembers())) {
      waitOptions.repeatRequest(output, () -> admin.requestRemoval(name));
    }
    output.printResult(Output.createObject().put("removed", name), () -> "Removed " + name + ".");
  }

  private List<Address> findOtherMembers() {
    try (AdminClient admin = connection.connectAdmin()) {
      Topology topology = admin.getTopology();
      return topology.ring().getMembers().stream()
          .filter(member -> !member.name().equals(name))
          .map(member -> topology.endpoints().get(member.diskId()))
          .filter(endpoint -> endpoint != null && !endpoint.isSuspected())
          .map(Topology.Endpoint::address)
          .toList();
    }
  }
}
