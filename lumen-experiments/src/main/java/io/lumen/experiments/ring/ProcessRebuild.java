package io.lumen.experiments.ring;

import io.lumen.client.AdminClient;
import io.lumen.client.LumenClient;
import io.lumen.client.Reading;
import io.lumen.cluster.ClusterOptions;
import io.lumen.cluster.LocalCluster;
import io.lumen.protocol.Outcome;
import io.lumen.ring.Ring;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeoutException;

/**
 * Prints the time from the joint to the final epoch on idle node processes, for a node with 400,000
 * records and this build's token count. Results are in journal/decisions/token-count.md.
 */
public final class ProcessRebuild {
  private static final int REPEAT_COUNT = 3;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private ProcessRebuild() {}

  public static void main(String[] arguments) throws InterruptedException, TimeoutException {
    if (arguments.length != 2) {
      throw new IllegalArgumentException("Usage: NEW_DIRECTORY CLUSTER_SIZE");
    }
    ClusterOptions options =
        ClusterOptions.onFreePorts(Integer.parseInt(arguments[1]))
            .withNodeArguments("--eviction-delay=10s");
    try (LocalCluster cluster = LocalCluster.startTemporary(Path.of(arguments[0]), options);
        var admin = new AdminClient(cluster.getClientOptions());
        LumenClient client = LumenClient.connect(cluster.getClientOptions())) {
      String name = cluster.getNodes().getLast().name();
      NodeRecords.generateKeys(
          LocalCluster.findRing(admin).orElseThrow(),
          name,
          keys -> {
            var value = new byte[NodeRecords.VALUE_BYTES];
            List<Reading> readings = keys.stream().map(key -> new Reading(key, 1, value)).toList();
            if (!client.putAll(readings).stream().allMatch(Outcome::isAcknowledged)) {
              throw new IllegalStateException("A write to %s was not acknowledged".formatted(name));
            }
          });
      for (int index = 0; index < REPEAT_COUNT; index++) {
        int epoch = fetchEpoch(admin);
        cluster.eraseNode(name);
        cluster.startNodes(name);
        printChangeDuration(admin, "Disk replacement", epoch + 1);
        cluster.killNodes(name);
        printChangeDuration(admin, "Eviction", epoch + 3);
        cluster.eraseNode(name);
        cluster.startNodes(name);
        printChangeDuration(admin, "Rejoin with an empty disk", epoch + 5);
        cluster.waitUntilVoting();
      }
    }
  }

  private static void printChangeDuration(AdminClient admin, String name, int jointEpoch)
      throws InterruptedException, TimeoutException {
    long startNanos = waitForEpoch(admin, jointEpoch);
    long endNanos = waitForEpoch(admin, jointEpoch + 1);
    System.out.printf("%s: %.2f s%n", name, (endNanos - startNanos) / 1e9);
  }

  private static long waitForEpoch(AdminClient admin, int epoch)
      throws InterruptedException, TimeoutException {
    long startNanos = System.nanoTime();
    while (fetchEpoch(admin) < epoch) {
      if (System.nanoTime() - startNanos > LocalCluster.DEFAULT_TIMEOUT.toNanos()) {
        throw new TimeoutException("The ring did not reach epoch=" + epoch);
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return System.nanoTime();
  }

  private static int fetchEpoch(AdminClient admin) {
    return LocalCluster.findRing(admin).map(Ring::getEpoch).orElse(0);
  }
}
