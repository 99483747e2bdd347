package io.lumen.mirror;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lumen.client.LumenClient;
import io.lumen.cluster.LocalNode;
import io.lumen.protocol.Outcome;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A deleted value leaves the second site's files. It mostly waits for the log eraser's timers. */
class MirrorErasureIT extends TwoSites {
  private static final String VALUE = "a reading that must be erased";

  @Test
  void valueLeavesTheTargetWhenTheFeedSkipsItsDelete() throws IOException {
    try (LumenClient source = LumenClient.connect(north.getClientOptions())) {
      source.put("meter", 1, VALUE.getBytes(UTF_8));
      try (GuideCommand _ = startMirror("north")) {
        waitForRound();
      }
      await().until(() -> south.getNodes().stream().allMatch(MirrorErasureIT::containsValue));
      assertThat(source.delete("meter", 1)).isEqualTo(Outcome.SAVED);
      assertThat(source.put("meter", 2, new byte[1])).isEqualTo(Outcome.SAVED);
    }

    try (GuideCommand _ = startMirror("north", "--erasure-interval", "5s")) {
      await()
          .atMost(Duration.ofMinutes(10))
          .pollInterval(Duration.ofSeconds(10))
          .until(() -> south.getNodes().stream().noneMatch(MirrorErasureIT::containsValue));
    }
  }

  /** A file that is renamed during the search may hold the value. */
  private static boolean containsValue(LocalNode node) {
    try (Stream<Path> files = Files.walk(node.getDataPath())) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (Files.readString(file, ISO_8859_1).contains(VALUE)) {
          return true;
        }
      }
      return false;
    } catch (NoSuchFileException e) {
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
