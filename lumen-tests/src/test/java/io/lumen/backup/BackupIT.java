package io.lumen.backup;

import static io.lumen.cli.CommandResult.createProcess;
import static io.lumen.cli.CommandResult.runLumen;
import static io.lumen.cli.CommandResult.runProcess;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lumen.cli.CommandResult;
import io.lumen.client.LumenClient;
import io.lumen.client.Reading;
import io.lumen.cluster.ClusterOptions;
import io.lumen.cluster.LocalCluster;
import io.lumen.credentials.CredentialsWriter;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Role;
import io.lumen.security.CredentialFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The export and import commands against real node processes. Every import has only the write
 * token. The tests of the shared cluster use distinct keys.
 */
class BackupIT {
  private static final long GENERATION = 1_700_000_000_000L;
  private static final byte[] VALUE = {'v'};

  @TempDir static Path sharedDirectory;
  private static CredentialFiles credentials;
  private static LocalCluster cluster;
  private static LumenClient client;

  @TempDir Path directory;

  @BeforeAll
  static void startSharedCluster() throws Exception {
    credentials = new CredentialFiles(sharedDirectory.resolve("credentials"));
    new CredentialsWriter(credentials.directory(), List.of(), Duration.ofDays(1)).createCluster();
    for (Role role : List.of(Role.READ, Role.WRITE)) {
      var files = new CredentialFiles(Files.createDirectory(sharedDirectory.resolve(role.name())));
      Files.copy(credentials.getSecretFile(role), files.getSecretFile(role));
    }
    cluster = startCluster(sharedDirectory.resolve("cluster"), 3);
    client = LumenClient.connect(cluster.getClientOptions());
  }

  @AfterAll
  static void stopSharedCluster() {
    try (LocalCluster _ = cluster) {
      client.close();
    }
  }

  private static LocalCluster startCluster(Path path, int nodeCount) {
    return LocalCluster.start(
        path, ClusterOptions.onFreePorts(nodeCount).withCredentials(credentials.directory(), true));
  }

  private static CommandResult runCommand(LocalCluster target, Role role, Object... arguments) {
    Stream<String> options =
        Stream.of(
            "--seed=" + target.getNode("node-0").getAddress(),
            "--credentials=" + sharedDirectory.resolve(role.name()),
            "--plaintext");
    return runLumen(Stream.concat(Stream.of(arguments), options).toArray());
  }

  private static CommandResult importFile(LocalCluster target, Path file, String... options) {
    Object[] arguments = Stream.concat(Stream.of("import", file), Stream.of(options)).toArray();
    return runCommand(target, Role.WRITE, arguments);
  }

  private CommandResult importText(String content, String... options) throws IOException {
    return importFile(cluster, Files.writeString(directory.resolve("input.csv"), content), options);
  }

  private static Path getResource(String name) throws Exception {
    return Path.of(BackupIT.class.getResource(name).toURI());
  }

  private static List<String> listVersions(LumenClient reader, String... keys) {
    return Stream.of(keys).map(key -> reader.getVersion(key).toString()).toList();
  }

  private static List<Reading> createReadings() {
    var random = new Random(1);
    List<Reading> readings = new ArrayList<>();
    for (int index = 0; index < 9000; index++) {
      byte[] value = new byte[index % 100 == 0 ? Limits.MAX_VALUE_BYTES : index % 300];
      random.nextBytes(value);
      byte[] key = ((index % 2 == 0 ? "00" : "=\0") + index).getBytes(UTF_8);
      readings.add(new Reading(key, random.nextLong(Long.MAX_VALUE), value));
    }
    return readings;
  }

  @Test
  void restoresAnExportTakenWithANodeDownIntoAClusterOfAnotherSize() throws IOException {
    List<Reading> readings = createReadings();
    Path csv = directory.resolve("backup.csv");
    Path jsonLines = directory.resolve("backup.jsonl");
    Path nodeFile = directory.resolve("node.csv");
    try (LocalCluster source = startCluster(directory.resolve("source"), 3);
        LumenClient writer = LumenClient.connect(source.getClientOptions())) {
      source.killNodes("node-1");
      assertThat(writer.putAll(readings)).containsOnly(Outcome.SAVED);
      assertThat(
              List.of(
                  writer.put("swapped", GENERATION, 1, VALUE),
                  writer.delete("deleted", GENERATION, 9),
                  writer.reset("reset", GENERATION)))
          .containsOnly(Outcome.SAVED);
      assertThat(runCommand(source, Role.READ, "export", csv).errors())
          .contains("Exported 9,003 records");
      runCommand(source, Role.READ, "export", jsonLines).assertSuccess();
      Path dataPath = source.getNode("node-2").getDataPath();
      runLumen("export", "--directory", dataPath, nodeFile).assertFailure(dataPath.toString());

      long completeSize = Files.size(csv);
      source.killNodes("node-2");
      runCommand(source, Role.READ, "export", csv, "--timeout", "0")
          .assertFailure("incomplete", "UNAVAILABLE");
      assertThat(csv).hasSize(completeSize);
      assertThat(directory).isDirectoryNotContaining("glob:**.partial");
      runLumen("export", "--directory", dataPath, nodeFile).assertSuccess();
      assertThat(Files.readAllLines(nodeFile).getFirst()).doesNotContain("lumen_origin");
    }

    try (LocalCluster target = startCluster(directory.resolve("target"), 4);
        LumenClient reader = LumenClient.connect(target.getClientOptions())) {
      // A standby that has missed the swap, the delete and the reset.
      Stream.of("swapped", "deleted", "reset").forEach(key -> reader.put(key, 9000, VALUE));
      // Equal records are saved again; any difference would be a conflict or a further key.
      for (Path file : List.of(csv, jsonLines, nodeFile)) {
        assertThat(importFile(target, file).assertSuccess().output()).contains("9,003 saved");
      }

      assertThat(listVersions(reader, "swapped", "deleted", "reset"))
          .containsExactly(GENERATION + ":1", GENERATION + ":9:deleted", GENERATION + ":none");
      readings.add(new Reading("swapped", 1, VALUE));
      List<Reading> restored = reader.scan().toList();
      assertThat(restored).hasSize(readings.size());
      assertThat(Set.copyOf(restored)).isEqualTo(Set.copyOf(readings));
    }
  }

  /**
   * The files are exports of commits 5585528, 8fcc7be, 0beeb8a, 358eb0c and 4fc44505. Never
   * regenerate them.
   */
  @ParameterizedTest
  @CsvSource({"0.1.0, 4", "8fcc7be, 4", "0.2.0, 7", "0.3.0, 8", "0.4.0, 7"})
  void restoresTheExportsOfEarlierReleases(String release, int recordCount) throws Exception {
    // Equal records are saved again; any difference would be a conflict or a further key.
    for (String suffix : List.of(".csv", ".jsonl", "-spreadsheet.csv")) {
      Path file = getResource("/exports/" + release + suffix);
      assertThat(importFile(cluster, file).assertSuccess().output())
          .contains("%d records: %d saved".formatted(recordCount, recordCount));

      // Release 0.1.0 wrote no end mark.
      if (!release.equals("0.1.0")) {
        List<String> lines = Files.readAllLines(file);
        Path truncated = directory.resolve("truncated" + suffix);
        Files.write(truncated, lines.subList(0, 2));
        importFile(cluster, truncated).assertFailure("truncated", "Nothing was imported");
      }
    }

    assertThat(client.scan().toList())
        .contains(
            new Reading("007@" + release, 0, new byte[0]),
            new Reading("=A1@" + release, Long.MAX_VALUE, "-1.5".getBytes(UTF_8)),
            new Reading("Zähler@" + release, 3, "a,\"b\"\nc".getBytes(UTF_8)),
            new Reading("\0@" + release, 4, new byte[] {0, 1}));
    if (release.equals("0.2.0")) {
      assertThat(listVersions(client, "deleted", "reset", "rewritten"))
          .containsExactly("0:9000:deleted", "1:none", "1:5");
      Reading rewritten = client.get("rewritten").orElseThrow();
      assertThat(rewritten.value()).asString(UTF_8).isEqualTo("new");
      assertThat(rewritten.receivedAt().getEpochSecond()).isEqualTo(1_799_494_300);
    } else if (release.equals("0.3.0")) {
      assertThat(
              listVersions(
                  client, "deleted@0.3.0", "reset@0.3.0", "rewritten@0.3.0", "reset-deleted@0.3.0"))
          .containsExactly("0:9000:deleted", "1:none", "2:5", "1:5:deleted");
    } else if (release.equals("0.4.0")) {
      assertThat(listVersions(client, "deleted@0.4.0", "reset@0.4.0", "rewritten@0.4.0"))
          .containsExactly("0:9000:deleted", "1700000000000:none", "1700000000000:5");
      assertThat(client.get("rewritten@0.4.0").orElseThrow().receivedAt().getEpochSecond())
          .isEqualTo(1_790_000_000);
    }
  }

  private Path extractDataDirectory(String name) throws Exception {
    Path dataPath = Files.createDirectory(directory.resolve(name));
    Path archive = getResource("/data-directory-%s.tar.gz".formatted(name));
    runProcess(createProcess("tar", "-xzf", archive, "-C", dataPath)).assertSuccess();
    return dataPath;
  }

  @Test
  void rowsOfAnUnconvertedDirectoryReplaceNothingUnlessTrusted() throws Exception {
    Path file = directory.resolve("suspect.jsonl");
    runLumen("export", "--directory", extractDataDirectory("format-1"), file).assertSuccess();
    client.put("meter-0", 1, VALUE);

    assertThat(importFile(cluster, file).assertFailure("--trust-generations").output())
        .contains("602 records: 601 saved", "1 in conflict");
    assertThat(listVersions(client, "meter-0", "meter-1")).containsExactly("0:1", "0:30");

    importFile(cluster, file, "--trust-generations").assertSuccess();
    assertThat(listVersions(client, "meter-0")).containsExactly("0:30");
  }

  @Test
  void exportsTheTombstonesOfADirectoryAndReportsItsDamage() throws Exception {
    Path dataPath = extractDataDirectory("0.2.0");
    Path file = directory.resolve("node.csv");
    runLumen("export", "--directory", dataPath, file).assertSuccess();
    assertThat(file)
        .content()
        .containsPattern("\ndeleted,9000,,,deleted,.*,,unconverted\n")
        .containsPattern("\nreset,-1,,,reset,.*,1,unconverted\n")
        .contains("end:605:");

    Path segment = dataPath.resolve("segment-0000000000800000.log");
    try (var channel = FileChannel.open(segment, StandardOpenOption.WRITE)) {
      channel.write(UTF_8.encode("damage".repeat(1000)), 100_000);
    }
    Files.delete(file);
    runLumen("export", "--directory", dataPath, file).assertFailure("damaged commits");
    assertThat(file).content().contains("end:");
  }

  @Test
  void oldBackupKeepsItsReceiveTimesAndRevivesNothing() throws IOException {
    String backup =
        "key,sequence,value,lumen_received_at\nb-old,9,v,1000\nb-deleted,9,v,1000\nb-reset,9,v,1000\nb-renewed,9,v,1000\n";
    importText(backup).assertSuccess();
    client.delete("b-deleted");
    client.reset("b-reset", GENERATION);
    client.put("b-renewed", GENERATION, 1, VALUE);

    assertThat(importText(backup).assertSuccess().output()).contains("1 saved, 3 superseded");

    assertThat(listVersions(client, "b-deleted", "b-reset", "b-renewed"))
        .containsExactly("0:9:deleted", GENERATION + ":none", GENERATION + ":1");
    assertThat(runCommand(cluster, Role.READ, "silent", "--for=1d", "--match=b-*").output())
        .startsWith("b-old\t9\t1970-")
        .hasLineCount(1);
  }

  /** Release 0.3.0 imported this row in generation 0, and counted it as superseded. */
  @Test
  void resetCountOfAnotherClusterIsAConflictUnlessTrusted() throws IOException {
    client.put("counted", 9000, VALUE);
    String backup =
        "key,sequence,value,lumen_received_at,lumen_generation\ncounted,1,new,2000,1:00000000000000aa:1500000\n";

    importText(backup).assertFailure("CONFLICT", "lines [2]", "--trust-generations");
    assertThat(listVersions(client, "counted")).containsExactly("0:9000");

    importText(backup, "--trust-generations").assertSuccess();
    importText("key,sequence,value\ncounted,9000,v\n").assertFailure("--trust-generations");
    assertThat(listVersions(client, "counted")).containsExactly("1:1");
  }

  @Test
  void everyOrderOfImportsGivesOneStateAcrossGenerations31And32() throws IOException {
    var random = new Random(1);
    List<List<String>> versionsByKey = new ArrayList<>();
    for (int keyIndex = 0; keyIndex < 200; keyIndex++) {
      var versions =
          new ArrayList<>(List.of("9000", "30:7", "31:8", "31:8", "32:1", "32:2", "32:2"));
      Collections.shuffle(versions, random);
      versionsByKey.add(versions);
    }

    for (int fileIndex = 0; fileIndex < versionsByKey.getFirst().size(); fileIndex++) {
      var content = new StringBuilder("key,sequence,value\n");
      for (int keyIndex = 0; keyIndex < versionsByKey.size(); keyIndex++) {
        content.append(
            "order-%d,%s,v\n".formatted(keyIndex, versionsByKey.get(keyIndex).get(fileIndex)));
      }
      assertThat(importText(content.toString()).output()).contains("Imported 200 records");
    }

    for (int keyIndex = 0; keyIndex < versionsByKey.size(); keyIndex++) {
      assertThat(listVersions(client, "order-" + keyIndex)).containsExactly("32:2");
    }
  }

  @Test
  void refusesTheReadRoleWithoutRetrying() throws IOException {
    Path file =
        Files.writeString(directory.resolve("input.csv"), "key,sequence,value\nrefused,1,v\n");

    var result =
        new FutureTask<>(() -> runCommand(cluster, Role.READ, "import", file, "--timeout=1h"));
    Thread.ofVirtual().start(result);

    assertThat(result)
        .succeedsWithin(LocalCluster.DEFAULT_TIMEOUT)
        .satisfies(it -> it.assertFailure("requires the role WRITE"));
  }

  @Test
  void survivesAClusterThatIsPausedAtItsStart() throws Exception {
    byte[] content = "key,sequence,value\npaused-1,1:5,v\npaused-2,5,v\n".getBytes(UTF_8);
    var parser = new ReadingParser("input", FileFormat.CSV, UTF_8, null);
    var options = cluster.getClientOptions().withTimeout(Duration.ofSeconds(2));
    try (LumenClient writer =
        await()
            .atMost(LocalCluster.DEFAULT_TIMEOUT)
            .ignoreExceptions()
            .until(() -> LumenClient.connect(options), _ -> true)) {
      var importer = new Importer(writer, parser, false, LocalCluster.DEFAULT_TIMEOUT);
      var savedCount =
          new FutureTask<>(
              () -> {
                importer.importFrom(new ByteArrayInputStream(content), _ -> {});
                return importer.getSummary().getSavedCount();
              });

      cluster.pauseNodes("node-0", "node-1", "node-2");
      boolean hasEndedDuringPause =
          Thread.ofPlatform().start(savedCount).join(Duration.ofSeconds(3));
      cluster.resumeNodes("node-0", "node-1", "node-2");

      assertThat(hasEndedDuringPause).isFalse();
      assertThat(savedCount).succeedsWithin(LocalCluster.DEFAULT_TIMEOUT).isEqualTo(2L);
    }
    cluster.waitUntilVoting();
  }

  @Test
  void importsNothingFromAMalformedFileAndReportsConflicts() throws IOException {
    importText("key,sequence,value\n" + "a,1,v\n".repeat(5000) + "b,x,v\n")
        .assertFailure("line 5002: sequence", "Nothing was imported");
    assertThat(client.get("a")).isEmpty();

    client.put("a", 2, "newer".getBytes(UTF_8));
    CommandResult conflicting = importText("key,sequence,value\na,1,older\na,2,other\nb,1,v\n");
    assertThat(conflicting.exitCode()).isOne();
    assertThat(conflicting.assertFailure("lines [3]").output()).contains("1 saved, 1 superseded");
    assertThat(client.get("a").orElseThrow().value()).asString(UTF_8).isEqualTo("newer");
  }

  @Test
  void importsAFileWithColumnsAndTimesOfItsOwn() throws IOException {
    assertThat(importUsageFile("meter,register").output()).contains("2 saved");
    Reading reading = client.get("7001:Import").orElseThrow();
    assertThat(Instant.ofEpochMilli(reading.sequence())).isEqualTo("2025-04-02T00:15:00Z");
    assertThat(reading.value()).asString(UTF_8).isEqualTo("1,5");
    assertThat(client.getVersion("7001:Import").generation()).isEqualTo(GENERATION);

    importUsageFile("3").assertFailure("CONFLICT", "lines [3]");
    assertThat(importUsageFile("0").exitCode()).isEqualTo(2);
  }

  @Test
  void backfillWithATimeFormatKeepsTheReadingOfACounter() throws IOException {
    client.put("counter", 10, VALUE);
    client.put("timestamp", 1_700_000_000_000L, VALUE);
    String content = "key,sequence,value\ncounter,2025-01-01,v\ntimestamp,2025-01-01,v\n";

    importText(content, "--time-format=iso").assertFailure("lines [2]", "block a meter");

    assertThat(listVersions(client, "counter", "timestamp"))
        .containsExactly("0:10", "0:1735689600000");
  }

  @Test
  void exportOfListedKeysFailsIfNoneIsStored() throws IOException {
    Path keyFile = Files.writeString(directory.resolve("keys.txt"), "'0042\n'0043\n");
    Path file = directory.resolve("listed.csv");

    runCommand(cluster, Role.READ, "export", "--keys", keyFile, file)
        .assertFailure("No listed key has a reading");
    assertThat(file).doesNotExist();
  }

  private CommandResult importUsageFile(String keyColumns) throws IOException {
    return importText(
        """
        Day;Hour;Meter;Register;kWh;Installed
        02.04.2025;02:15;7001;Import;1,5;1700000000000
        02.04.2025;02:15;7001;Export;0,0;1700000000000
        """,
        "--key-column=" + keyColumns,
        "--sequence-column=1,2",
        "--value-column=5",
        "--generation-column=installed",
        "--time-format=dd.MM.yyyy HH:mm",
        "--time-zone=Europe/Berlin");
  }
}
