package io.lumen.mirror;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import io.lumen.client.LumenClient;
import io.lumen.client.RecordList;
import io.lumen.cluster.ClusterOptions;
import io.lumen.cluster.LocalCluster;
import io.lumen.protocol.Outcome;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Two clusters of real processes, and the mirror commands of docs/operations/second-site.md. */
abstract class TwoSites {
  private static final int KEY_COUNT = 3000;
  private static final long SWAP_MILLIS = 1_700_000_000_000L;

  private final Random random = new Random(1);
  @TempDir Path directory;
  @AutoClose LocalCluster north;
  @AutoClose LocalCluster south;
  private long sequence;
  private int metricsPort;

  @BeforeEach
  void startClusters() {
    north = LocalCluster.start(directory.resolve("north"), ClusterOptions.onFreePorts(3));
    south = LocalCluster.start(directory.resolve("south"), ClusterOptions.onFreePorts(3));
  }

  static String formatSeeds(LocalCluster cluster) {
    return cluster.getNodes().stream()
        .map(node -> node.getAddress().toString())
        .collect(Collectors.joining(","));
  }

  GuideCommand startMirror(String sourceName, String... options) throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      metricsPort = socket.getLocalPort();
    }
    return new GuideCommand(
        directory,
        "operations/second-site.md",
        "lumen mirror --from " + sourceName,
        Map.of(
            "north:7400",
            formatSeeds(north),
            "south:7400",
            formatSeeds(south),
            "port 7499",
            "port " + metricsPort + " " + String.join(" ", options),
            "port 7498",
            "port " + metricsPort));
  }

  /** Writes readings with and without a time, deletes and swaps, until each is acknowledged. */
  void writeChanges(LocalCluster cluster) {
    var records = new RecordList();
    sequence++;
    for (int index = 0; index < KEY_COUNT; index++) {
      byte[] key = ("meter-" + index).getBytes(UTF_8);
      byte[] value = new byte[random.nextInt(100) == 0 ? 20_000 : 50];
      random.nextBytes(value);
      long generation = random.nextInt(4) == 0 ? SWAP_MILLIS + sequence : 0;
      switch (random.nextInt(12)) {
        case 0 -> records.addDeletion(key, generation, sequence);
        case 1 -> records.addReset(key, SWAP_MILLIS + sequence);
        case 2, 3 ->
            records.add(
                key, generation, sequence, Instant.ofEpochSecond(1_700_000_000 + index), value);
        case 4, 5 -> records.add(key, generation, sequence, value);
        default -> {}
      }
    }
    try (LumenClient client = LumenClient.connect(cluster.getClientOptions())) {
      await()
          .atMost(Duration.ofSeconds(90))
          .until(
              () ->
                  client.putAll(records).stream()
                      .allMatch(it -> it.isAcknowledged() || it == Outcome.STALE_GENERATION));
    }
  }

  /** Includes a writer's time. A home's own clock differs between the homes of one cluster too. */
  static List<String> listContent(LocalCluster cluster) {
    var keys = new RecordList();
    IntStream.range(0, KEY_COUNT).forEach(index -> keys.addKey(("meter-" + index).getBytes(UTF_8)));
    try (LumenClient client = LumenClient.connect(cluster.getClientOptions())) {
      RecordList records = client.getAll(keys);
      return IntStream.range(0, KEY_COUNT)
          .mapToObj(
              index ->
                  "%d %s %d %d"
                      .formatted(
                          index,
                          records.getVersion(index),
                          records.getWriterTime(index),
                          Arrays.hashCode(records.getValue(index))))
          .toList();
    }
  }

  /** Waits until the published lag shows that a round has begun and ended after the call. */
  void waitForRound() {
    long startNanos = System.nanoTime();
    await()
        .atMost(Duration.ofSeconds(120))
        .ignoreExceptions()
        .until(
            () -> {
              double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
              try (InputStream input =
                  URI.create("http://127.0.0.1:" + metricsPort + "/metrics").toURL().openStream()) {
                Matcher lag =
                    Pattern.compile("\nlumen_mirror_lag_seconds ([0-9.E-]+)")
                        .matcher(new String(input.readAllBytes(), UTF_8));
                return lag.find() && Double.parseDouble(lag.group(1)) < elapsedSeconds;
              }
            });
  }
}
