package io.lumen.cli;

import io.lumen.client.AdminClient;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "recover",
    description = {
      "Bring back partitions that lost two of their three disks.",
      "Gives up the lost disks and merges what the others hold. First start every node that"
          + " still has its data."
    },
    footer = {"%nExample:", "  lumen recover --accept-data-loss"})
final class RecoverCommand implements Runnable {
  @Mixin ConnectionOptions connection;
  @Mixin Output output;
  @Mixin WaitOptions waitOptions;

  @Option(
      names = "--accept-data-loss",
      description = "Required: acknowledged writes that only the lost disks held are gone.")
  boolean isDataLossAccepted;

  @Override
  public void run() {
    if (!isDataLossAccepted) {
      throw new CommandException(
          "recovery gives up acknowledged writes that only the lost disks held; pass"
              + " --accept-data-loss to proceed");
    }
    try (AdminClient admin = connection.connectAdmin()) {
      Ring initialRing = admin.getTopology().ring();
      waitOptions.repeatRequest(output, admin::requestRecovery);
      Ring finalRing = admin.getTopology().ring();
      output.printResult(
          Output.createObject().put("recovered", true),
          () -> describeResult(initialRing, finalRing));
    }
  }

  private static String describeResult(Ring initialRing, Ring finalRing) {
    List<String> lostNames =
        initialRing.getMembers().stream()
            .filter(it -> !it.isJoining() && finalRing.findMember(it.diskId()) == null)
            .filter(it -> !finalRing.wasRemoved(it.diskId()) && !finalRing.isEvicted(it.name()))
            .map(Member::name)
            .toList();
    return lostNames.isEmpty()
        ? "No partition needs recovery now."
        : "Gave up the lost disks of %s. Every partition has a quorum."
            .formatted(String.join(", ", lostNames));
  }
}
