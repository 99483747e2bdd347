package io.lumen.faults;

import static io.lumen.cli.CommandResult.runLumen;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lumen.cli.CommandResult;
import io.lumen.cli.LumenCommand;
import io.lumen.client.AdminClient;
import io.lumen.client.Location;
import io.lumen.client.LumenClient;
import io.lumen.client.Reading;
import io.lumen.cluster.ClusterOptions;
import io.lumen.cluster.LocalCluster;
import io.lumen.cluster.LocalNode;
import io.lumen.protocol.Outcome;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A cluster of real processes and a client, which end with the test. */
abstract class ClusterTestBase {
  static final Duration TIMEOUT = Duration.ofMinutes(2);
  static final int KEY_COUNT = 1000;

  /** Kept after a failure, for the nodes' logs. */
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  LocalCluster cluster;
  LumenClient client;

  private final ArrayDeque<AutoCloseable> resources = new ArrayDeque<>();

  /** Continues after a failure, because a process that is left running blocks the build. */
  @AfterEach
  void closeResources() throws Exception {
    if (!resources.isEmpty()) {
      try (AutoCloseable _ = resources.removeLast()) {
        closeResources();
      }
    }
  }

  <T extends AutoCloseable> T closeAfterTest(T resource) {
    resources.push(resource);
    return resource;
  }

  void startCluster(int nodeCount, String... nodeArguments) {
    var options = ClusterOptions.onFreePorts(nodeCount).withNodeArguments(nodeArguments);
    useCluster(closeAfterTest(LocalCluster.start(directory.resolve("cluster"), options)));
  }

  void useCluster(LocalCluster startedCluster) {
    cluster = startedCluster;
    client = closeAfterTest(LumenClient.connect(cluster.getClientOptions()));
  }

  BackgroundLoad startLoad() {
    return closeAfterTest(new BackgroundLoad(cluster));
  }

  void startAndWait(String... names) {
    cluster.startNodes(names);
    cluster.waitUntilVoting(names);
  }

  /** Runs a command against the cluster. */
  CommandResult runCommand(Object... arguments) {
    Stream<String> seeds = cluster.getClientOptions().seeds().stream().map(it -> "--seed=" + it);
    return runLumen(Stream.concat(Stream.of(arguments), seeds).toArray());
  }

  /** Returns the command line of a {@code lumen} process on the test's class path. */
  static ProcessBuilder createLumenProcess(Object... arguments) {
    Stream<Object> java =
        Stream.of(
            Path.of(System.getProperty("java.home"), "bin", "java"),
            "@"
                + System.getProperty("lumen.checkout")
                + "/lumen-cli/src/main/resources/jvm/common.options",
            "-cp",
            System.getProperty("java.class.path"),
            LumenCommand.class.getName());
    return CommandResult.createProcess(Stream.concat(java, Stream.of(arguments)).toArray());
  }

  Ring getRing() {
    try (var admin = new AdminClient(cluster.getClientOptions())) {
      return admin.getTopology().ring();
    }
  }

  long getDiskId(String name) {
    return getRing().getMembers().stream()
        .filter(member -> member.name().equals(name))
        .findFirst()
        .orElseThrow()
        .diskId();
  }

  void waitForMembers(String... names) {
    waitUntil(
        () -> {
          Ring ring = getRing();
          List<String> members = ring.getMembers().stream().map(Member::name).sorted().toList();
          return ring.isStable() && members.equals(List.of(names));
        });
  }

  /**
   * Asserts that every {@code remove} fails, and repeats it until it names {@code homeName}. On a
   * loaded machine, its timeout may expire before the removal is final.
   */
  void assertRemovalReportsMissingHome(String removedName, String homeName) {
    // waitUntil would ignore the AssertionError of a command that succeeds.
    await()
        .atMost(TIMEOUT)
        .until(
            () -> runCommand("remove", removedName, "--timeout=3s").assertFailure("").errors(),
            errors ->
                errors.contains("no progress") && errors.contains("replace or remove " + homeName));
  }

  static void waitUntil(Callable<Boolean> condition) {
    await().atMost(TIMEOUT).ignoreExceptions().until(condition);
  }

  static void waitForLog(LocalNode node, String... messageParts) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> assertThat(Files.readString(node.getLogPath())).contains(messageParts));
  }

  static List<Reading> createReadings(long sequence) {
    return IntStream.range(0, KEY_COUNT)
        .mapToObj(index -> new Reading("key-" + index, sequence, toBytes(index + "@" + sequence)))
        .toList();
  }

  static byte[] toBytes(String text) {
    return text.getBytes(UTF_8);
  }

  /** Writes every key. It retries, because the client may not have noticed a restart yet. */
  void writeKeys(long sequence) {
    waitUntil(
        () -> client.putAll(createReadings(sequence)).stream().allMatch(Outcome.SAVED::equals));
  }

  /** Asserts that the first read which succeeds returns this sequence for every key. */
  void assertKeysHave(long sequence) {
    List<Reading> expected = createReadings(sequence);
    List<byte[]> keys = expected.stream().map(Reading::key).toList();
    List<Optional<Reading>> actual =
        await().atMost(TIMEOUT).ignoreExceptions().until(() -> client.getAll(keys), _ -> true);
    assertThat(actual).isEqualTo(expected.stream().map(Optional::of).toList());
  }

  /** Returns what each home holds, in rack order, once all of them answer. */
  List<Long> inspectHomes(byte[] key) {
    return await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .until(() -> client.locate(key), homes -> homes.stream().allMatch(Location::isReachable))
        .stream()
        .map(Location::sequence)
        .toList();
  }

  /** Asserts that all three homes of every key hold this sequence, with no read to repair them. */
  void assertEveryHomeHas(long sequence) {
    for (Reading reading : createReadings(sequence)) {
      assertThat(inspectHomes(reading.key())).as("%s", reading).hasSize(3).containsOnly(sequence);
    }
  }
}
