package io.lumen.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.cli.CommandResult;
import io.lumen.client.LumenClient;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** The procedures of docs/operations/second-site.md. */
class MirrorIT extends TwoSites {
  @Test
  void killedMirrorLeavesFaultyClustersEqualAndFailsBack() throws IOException {
    writeChanges(north);
    try (GuideCommand _ = startMirror("north")) {
      waitForRound();
      assertThat(listContent(south)).isEqualTo(listContent(north));
      north.killNodes("node-1");
      south.killNodes("node-0", "node-2");
      writeChanges(north);
    }
    writeChanges(north);
    try (GuideCommand mirror = startMirror("north")) {
      mirror.waitForOutput("Retrying writes to the target");
      south.startNodes("node-0", "node-2");
      north.startNodes("node-1");
      north.waitUntilVoting();
      north.pauseNodes("node-0");
      writeChanges(north);
      waitForRound();
      north.resumeNodes("node-0");
      assertThat(listContent(south)).isEqualTo(listContent(north));
    }

    writeChanges(north);
    north.killNodes();
    writeChanges(south);
    north.startNodes();
    north.waitUntilVoting();
    try (GuideCommand _ = startMirror("north")) {
      waitForRound();
      try (GuideCommand _ = startMirror("south")) {
        waitForRound();
      }
    }
    assertThat(listContent(north)).isEqualTo(listContent(south));
  }

  @Test
  void mirrorReportsWhatItCannotMerge() throws Exception {
    try (LumenClient source = LumenClient.connect(north.getClientOptions());
        LumenClient target = LumenClient.connect(south.getClientOptions())) {
      source.put("twice", 1, new byte[] {1});
      target.put("twice", 1, new byte[] {2});
      target.put("reset", 2, 5, new byte[1]);
      try (GuideCommand mirror = startMirror("north")) {
        mirror.waitForOutput("CONFLICT", "key=twice");

        source.put("reset", 3, 1, new byte[1]);

        assertThat(mirror.waitForExit()).isOne();
        assertThat(mirror.readOutput())
            .contains("key=reset, version=3:1, targetVersion=2:5", "--trust-generations");
      }
      assertThat(target.getVersion("reset")).hasToString("2:5");
    }
    CommandResult.runLumen(
            "mirror",
            "--from",
            formatSeeds(south),
            "--to",
            formatSeeds(north),
            "--cursor-file",
            directory.resolve("north.cursor"))
        .assertFailure("belongs to another target");
    CommandResult.runLumen(
            "mirror",
            "--from",
            formatSeeds(south),
            "--to",
            formatSeeds(south),
            "--cursor-file",
            directory.resolve("new.cursor"))
        .assertFailure("same cluster");
  }
}
