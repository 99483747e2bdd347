package io.lumen.mirror;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lumen.cli.CommandResult;
import io.lumen.client.AdminClient;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A mirror whose target loses acknowledged records, while the source has no change to send. */
class MirrorRecoveryIT extends TwoSites {
  @Test
  void mirrorCopiesEverythingAfterARecoveryOfTheTarget() throws IOException {
    writeChanges(north);
    try (GuideCommand mirror = startMirror("north")) {
      waitForRound();
      south.killNodes("node-2");
      writeChanges(north);
      waitForRound();
      south.killNodes("node-0", "node-1");
      south.eraseNode("node-0");
      south.eraseNode("node-1");
      south.startNodes();

      CommandResult.runLumen("recover", "--accept-data-loss", "--seed", formatSeeds(south))
          .assertSuccess();

      mirror.waitForOutput("copying everything again");
      waitForRound();
    }
    assertThat(listContent(south)).isEqualTo(listContent(north));
  }

  @Test
  void mirrorStopsWhenTheTargetIsRebuiltAsAnotherCluster() throws Exception {
    writeChanges(north);
    try (GuideCommand mirror = startMirror("north")) {
      waitForRound();
      south.killNodes();
      south.getNodes().forEach(node -> south.eraseNode(node.name()));
      south.startNodes();
      try (var admin = new AdminClient(south.getClientOptions())) {
        await()
            .atMost(Duration.ofSeconds(90))
            .ignoreExceptions()
            .untilAsserted(() -> admin.initialize(3));
      }
      south.waitUntilVoting();

      assertThat(mirror.waitForExit()).isOne();
      assertThat(mirror.readOutput()).contains("cluster");
    }
    try (GuideCommand mirror = startMirror("north")) {
      assertThat(mirror.waitForExit()).isOne();
      assertThat(mirror.readOutput()).contains("belongs to another target");
    }

    Files.delete(directory.resolve("north.cursor"));
    try (GuideCommand _ = startMirror("north")) {
      waitForRound();
    }
    assertThat(listContent(south)).isEqualTo(listContent(north));
  }

  @Test
  void watchMarksARecoveryInItsOutput() throws IOException {
    writeChanges(north);
    var replacements =
        Map.of(
            " watch --match 'f017-*'",
            " watch --seed " + formatSeeds(north) + " --match 'meter-1?'");
    try (var watch =
        new GuideCommand(directory, "clients/dashboards.md", "lumen watch --match", replacements)) {
      watch.waitForOutput("{\"key\"");
      // A range that has read no page has no version that a recovery could lower.
      await()
          .atMost(Duration.ofSeconds(120))
          .until(
              () ->
                  FeedProgress.readFile(directory.resolve("f017.cursor"))
                      .filter(progress -> progress.findCoveredMillis() > 0)
                      .isPresent());
      north.killNodes("node-0", "node-1");
      north.eraseNode("node-0");
      north.eraseNode("node-1");
      north.startNodes();

      CommandResult.runLumen("recover", "--accept-data-loss", "--seed", formatSeeds(north))
          .assertSuccess();

      watch.waitForOutput("A recovery may have lowered versions");
      watch.waitForOutput("{\"event\":\"recovered\",\"first_partition\":0,");
    }
  }
}
