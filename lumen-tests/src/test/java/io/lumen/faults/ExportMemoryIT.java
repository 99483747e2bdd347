package io.lumen.faults;

import static io.lumen.cli.CommandResult.runProcess;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.Reading;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Outcome;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The export command in a process with a small heap. */
class ExportMemoryIT extends ClusterTestBase {
  private static final int BATCH_COUNT = 20;

  /** A large value among small ones makes the result buffer of its page grow to 4 MiB. */
  @Test
  void exportOfMixedValuesFitsASmallHeap() throws Exception {
    startCluster(3);
    for (int batchIndex = 0; batchIndex < BATCH_COUNT; batchIndex++) {
      List<Reading> readings =
          IntStream.range(batchIndex * KEY_COUNT, (batchIndex + 1) * KEY_COUNT)
              .mapToObj(ExportMemoryIT::createReading)
              .toList();
      waitUntil(() -> client.putAll(readings).stream().allMatch(Outcome.SAVED::equals));
    }
    Path file = directory.resolve("export.jsonl");
    String seed = "--seed=" + cluster.getNode("node-0").getAddress();
    ProcessBuilder export = createLumenProcess("export", file, "--parallelism=128", seed);
    export.command().add(1, "-Xmx64m");

    runProcess(export).assertSuccess();

    try (Stream<String> lines = Files.lines(file)) {
      assertThat(lines.count()).isEqualTo(BATCH_COUNT * KEY_COUNT);
    }
  }

  /** The small values come first, so their size says nothing about the later ones. */
  @Test
  void exportOfListedKeysFitsASmallHeap() throws Exception {
    startCluster(3);
    writeKeys(1);
    List<String> keys = IntStream.range(0, KEY_COUNT).mapToObj(index -> "key-" + index).toList();
    for (int start = KEY_COUNT / 2; start < KEY_COUNT; start += 50) {
      List<Reading> readings =
          keys.subList(start, start + 50).stream()
              .map(key -> new Reading(key, 2, new byte[Limits.MAX_VALUE_BYTES]))
              .toList();
      waitUntil(() -> client.putAll(readings).stream().allMatch(Outcome.SAVED::equals));
    }
    Path list = Files.write(directory.resolve("keys.txt"), keys);
    Path file = directory.resolve("export.jsonl");
    String seed = "--seed=" + cluster.getNode("node-0").getAddress();
    ProcessBuilder export = createLumenProcess("export", file, "--keys", list, seed);
    export.command().add(1, "-Xmx64m");

    runProcess(export).assertSuccess();

    try (Stream<String> lines = Files.lines(file)) {
      assertThat(lines.count()).isEqualTo(KEY_COUNT);
    }
  }

  private static Reading createReading(int index) {
    return new Reading("key-" + index, 1, new byte[index % 50 == 0 ? Limits.MAX_VALUE_BYTES : 1]);
  }
}
