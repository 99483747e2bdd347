package io.lumen.cli;

import io.lumen.client.AdminClient;
import io.lumen.ring.Ring;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "abort-change",
    description = {
      "Return a ring change in progress to the old ring.",
      "An aborted join or eviction is not retried for an hour, unless that node restarts. An aborted removal fails."
    },
    footer = {"%nExample:", "  lumen abort-change"})
final class AbortChangeCommand implements Runnable {
  @Mixin ConnectionOptions connection;
  @Mixin Output output;
  @Mixin WaitOptions waitOptions;

  @Override
  public void run() {
    try (AdminClient admin = connection.connectAdminToMajority()) {
      Ring ring = fetchLatestRing(admin);
      if (!ring.isStable()) {
        waitOptions.repeatRequest(output, () -> admin.requestAbort(ring.getEpoch()));
      }
      output.printResult(
          Output.createObject().put("aborted", !ring.isStable()).put("epoch", ring.getEpoch()),
          () ->
              ring.isStable()
                  ? "No ring change is in progress."
                  : "Aborted the ring change of epoch " + ring.getEpoch() + ".");
    }
  }

  /** Returns a joint ring, or a stable one that the seed has confirmed with the other members. */
  private Ring fetchLatestRing(AdminClient admin) {
    Ring ring = admin.getTopology().ring();
    while (ring.isStable()) {
      int epoch = ring.getEpoch();
      try {
        waitOptions.repeatRequest(output, () -> admin.requestAbort(epoch));
        return ring;
      } catch (AdminClient.RefusedException e) {
        // The seed refuses the request if it has adopted a later epoch.
        ring = admin.getTopology().ring();
        if (ring.getEpoch() == epoch) {
          throw e;
        }
      }
    }
    return ring;
  }
}
