package io.lumen.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.cli.LumenCommand;
import io.lumen.client.LumenClient;
import io.lumen.client.Reading;
import io.lumen.cluster.ClusterOptions;
import io.lumen.cluster.LocalCluster;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Outcome;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The export and import commands against real node processes. */
class BackupIT {
  private record Result(int exitCode, String output) {}

  @TempDir Path directory;

  private static Result runCommand(LocalCluster cluster, Object... arguments) {
    var output = new StringWriter();
    var writer = new PrintWriter(output, true);
    String[] words =
        Stream.concat(
                Stream.of(arguments), Stream.of("--seed", cluster.getNode("node-0").getAddress()))
            .map(Object::toString)
            .toArray(String[]::new);
    int exitCode = LumenCommand.createCommandLine().setOut(writer).setErr(writer).execute(words);
    return new Result(exitCode, output.toString());
  }

  private LocalCluster startCluster(String name, int nodeCount) {
    return LocalCluster.start(directory.resolve(name), ClusterOptions.onFreePorts(nodeCount));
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
    try (LocalCluster source = startCluster("source", 3);
        LumenClient client = LumenClient.connect(source.getClientOptions())) {
      assertThat(client.putAll(readings)).containsOnly(Outcome.SAVED);
      source.killNodes("node-1");
      assertThat(runCommand(source, "export", csv).output()).contains("Exported 9,000 records");
      assertThat(runCommand(source, "export", jsonLines).exitCode()).isZero();

      long completeSize = Files.size(csv);
      source.killNodes("node-2");
      Result failed = runCommand(source, "export", csv, "--timeout", "0");
      assertThat(failed.exitCode()).isOne();
      assertThat(failed.output()).contains("incomplete", "UNAVAILABLE");
      assertThat(csv).hasSize(completeSize);
      assertThat(directory).isDirectoryNotContaining("glob:**.partial");
    }

    try (LocalCluster target = startCluster("target", 4);
        LumenClient client = LumenClient.connect(target.getClientOptions())) {
      assertThat(runCommand(target, "import", csv).output()).contains("9,000 saved");
      // Equal records are saved again; any difference would be a conflict or a further key.
      assertThat(runCommand(target, "import", jsonLines).output()).contains("9,000 saved");

      List<Reading> restored = client.scan().toList();
      assertThat(restored).hasSize(readings.size());
      assertThat(Set.copyOf(restored)).isEqualTo(Set.copyOf(readings));
    }
  }

  /** The files are exports of commits 5585528 and 0beeb8a. Never regenerate them. */
  @Test
  void restoresTheExportsOfEarlierReleases() throws Exception {
    List<Reading> expected = new ArrayList<>();
    expected.add(new Reading("rewritten", 5, "new".getBytes(UTF_8)));
    try (LocalCluster cluster = startCluster("cluster", 3);
        LumenClient client = LumenClient.connect(cluster.getClientOptions())) {
      for (String release : List.of("0.1.0", "0.2.0")) {
        expected.add(new Reading("007@" + release, 0, new byte[0]));
        expected.add(new Reading("=A1@" + release, Long.MAX_VALUE, "-1.5".getBytes(UTF_8)));
        expected.add(new Reading("Zähler@" + release, 3, "a,\"b\"\nc".getBytes(UTF_8)));
        expected.add(new Reading("\0@" + release, 4, new byte[] {0, 1}));
        // Equal records are saved again; any difference would be a conflict or a further key.
        for (String suffix : List.of(".csv", ".jsonl", "-spreadsheet.csv")) {
          Path file = Path.of(getClass().getResource("/exports/" + release + suffix).toURI());
          Result result = runCommand(cluster, "import", file);
          assertThat(result.output())
              .as("%s", file)
              .contains(release.equals("0.1.0") ? "4 saved" : "7 saved");
          assertThat(result.exitCode()).isZero();
        }
      }

      assertThat(client.scan()).containsExactlyInAnyOrderElementsOf(expected);
      assertThat(runCommand(cluster, "get", "rewritten", "--json").output()).contains("1799494300");
      assertThat(client.put("deleted", 9000, new byte[0])).isEqualTo(Outcome.SUPERSEDED);
    }
  }

  @Test
  void importsNothingFromAMalformedFileAndReportsConflicts() throws IOException {
    Path file = directory.resolve("readings.csv");
    try (LocalCluster cluster = startCluster("cluster", 3);
        LumenClient client = LumenClient.connect(cluster.getClientOptions())) {
      Files.writeString(file, "key,sequence,value\n" + "a,1,v\n".repeat(5000) + "b,x,v\n");
      Result malformed = runCommand(cluster, "import", file);
      assertThat(malformed.exitCode()).isOne();
      assertThat(malformed.output()).contains("line 5002: sequence", "Nothing was imported");
      assertThat(client.get("a")).isEmpty();

      client.put("a", 2, "newer".getBytes(UTF_8));
      Files.writeString(file, "key,sequence,value\na,1,older\na,2,other\nb,1,v\n");
      Result conflicting = runCommand(cluster, "import", file);
      assertThat(conflicting.exitCode()).isOne();
      assertThat(conflicting.output()).contains("1 saved, 1 superseded", "lines [3]");
      assertThat(client.get("a").orElseThrow().value()).asString(UTF_8).isEqualTo("newer");
    }
  }

  @Test
  void importsAFileWithColumnsAndTimesOfItsOwn() throws IOException {
    Path file = directory.resolve("usage.csv");
    Files.writeString(
        file,
        """
        Day;Hour;Meter;Register;kWh
        02.04.2026;02:15;7001;Import;1,5
        02.04.2026;02:15;7001;Export;0,0
        """);
    try (LocalCluster cluster = startCluster("cluster", 3);
        LumenClient client = LumenClient.connect(cluster.getClientOptions())) {
      assertThat(importUsageFile(cluster, file, "meter,register").output()).contains("2 saved");
      Reading reading = client.get("7001:Import").orElseThrow();
      assertThat(Instant.ofEpochMilli(reading.sequence())).isEqualTo("2026-04-02T00:15:00Z");
      assertThat(reading.value()).asString(UTF_8).isEqualTo("1,5");

      Result conflicting = importUsageFile(cluster, file, "3");
      assertThat(conflicting.exitCode()).isOne();
      assertThat(conflicting.output()).contains("CONFLICT", "lines [3]");
      assertThat(importUsageFile(cluster, file, "0").exitCode()).isEqualTo(2);
    }
  }

  private static Result importUsageFile(LocalCluster cluster, Path file, String keyColumns) {
    return runCommand(
        cluster,
        "import",
        file,
        "--key-column=" + keyColumns,
        "--sequence-column=1,2",
        "--value-column=5",
        "--time-format=dd.MM.yyyy HH:mm",
        "--time-zone=Europe/Berlin");
  }
}
