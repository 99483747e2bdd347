package io.lumen.cli;

import io.lumen.client.LumenException;
import io.lumen.cluster.LocalCluster;
import io.lumen.cluster.ProgressPoller;
import java.time.Duration;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** The mixin of commands that wait for the cluster. */
final class WaitOptions {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "Fail after this long without progress, such as 30s or 10m. Default: 120s.")
  Duration timeout = LocalCluster.DEFAULT_TIMEOUT;

  /**
   * Repeats a request until it returns an empty state. Seeds that never answer are an error at
   * once; after a first answer, they may be restarting.
   */
  void repeatRequest(Output output, Supplier<String> request) {
    if (!request.get().isEmpty()) {
      pollRequest(output, request);
    }
  }

  /** Repeats a request until it returns an empty state, also while no seed has started yet. */
  void pollRequest(Output output, Supplier<String> request) {
    new ProgressPoller(POLL_INTERVAL, timeout, output::printProgress)
        .pollUntilDone(
            () -> {
              try {
                return request.get();
              } catch (LumenException e) {
                return "no seed answers: " + e.getMessage();
              }
            });
  }
}
