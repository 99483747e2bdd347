package io.lumen.kafka.testing;

import static io.lumen.cli.CommandResult.createProcess;
import static io.lumen.cli.CommandResult.runProcess;
import static io.lumen.kafka.testing.KafkaTestBase.CHECKOUT;
import static org.junit.jupiter.api.Assumptions.abort;

import io.lumen.cli.CommandResult;
import io.lumen.cluster.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The unpacked tarball of the previous release, built from the repository's history. */
record PreviousRelease(Path homeDirectory) {
  static final int FEATURE_LEVEL = 4;

  private static final String VERSION = "0.4.0";
  private static final String COMMIT = "4fc445050a882423a902bc25ade258f008c080a3";

  /** Builds the release unless an earlier run has. Skips the test if the commit is missing. */
  static PreviousRelease buildRelease() throws Exception {
    Path homeDirectory = CHECKOUT.resolve("lumen-kafka-tests/target/lumen-" + VERSION);
    if (!Files.exists(homeDirectory)) {
      assumeCommitExists();
      Path sourceDirectory = Files.createTempDirectory(homeDirectory.getParent(), "source");
      Files.move(buildTarball(sourceDirectory), homeDirectory);
      LocalCluster.deleteTree(sourceDirectory);
    }
    return new PreviousRelease(homeDirectory);
  }

  private static void assumeCommitExists() throws Exception {
    // With env, a missing git executable is an exit code too.
    CommandResult result =
        runProcess(createProcess("env", "git", "-C", CHECKOUT, "cat-file", "commit", COMMIT));
    if (result.exitCode() != 0) {
      String message =
          "Cannot build release %s: commit %s is not in the checkout, as in a shallow clone or a source archive. %s"
              .formatted(VERSION, COMMIT, result.errors().strip());
      // Maven prints only the number of skipped tests.
      System.err.println("SKIPPED: " + message);
      abort(message);
    }
  }

  /** Returns the directory of the unpacked tarball. Installs nothing in the local repository. */
  private static Path buildTarball(Path sourceDirectory) throws Exception {
    Path archive = sourceDirectory.resolve("source.tar");
    runProcess(createProcess("git", "-C", CHECKOUT, "archive", "--output=" + archive, COMMIT))
        .assertSuccess();
    extractArchive(archive, sourceDirectory);
    ProcessBuilder maven =
        createProcess(
            Path.of(System.getProperty("maven.home"), "bin/mvn"),
            "--quiet",
            "--batch-mode",
            "-Dmaven.repo.local=" + System.getProperty("maven.local.repository"),
            "-Dmaven.test.skip",
            "-Dlint.skip",
            "-Daot.skip",
            "--projects=lumen-cli",
            "--also-make",
            "package");
    maven.environment().put("JAVA_HOME", System.getProperty("java.home"));
    maven.environment().merge("MAVEN_OPTS", " -XX:TieredStopAtLevel=1", String::concat);
    runProcess(maven.directory(sourceDirectory.toFile())).assertSuccess();
    String name = "lumen-" + VERSION;
    extractArchive(
        sourceDirectory.resolve("lumen-cli/target/" + name + ".tar.gz"), sourceDirectory);
    return sourceDirectory.resolve(name);
  }

  private static void extractArchive(Path archive, Path outputDirectory) throws Exception {
    runProcess(createProcess("tar", "-xf", archive, "-C", outputDirectory)).assertSuccess();
  }

  Path getPluginArchive() {
    return homeDirectory.resolve("kafka/lumen-kafka-%s-plugin.zip".formatted(VERSION));
  }

  CommandResult runLumen(Object... arguments) throws Exception {
    Stream<Path> launcher = Stream.of(homeDirectory.resolve("bin/lumen"));
    return runProcess(createProcess(Stream.concat(launcher, Stream.of(arguments)).toArray()));
  }
}
