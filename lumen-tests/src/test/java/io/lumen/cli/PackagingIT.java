package io.lumen.cli;

import static io.lumen.cli.CommandResult.createProcess;
import static io.lumen.cli.CommandResult.runProcess;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lumen.cluster.FreePorts;
import io.lumen.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The tarball and the client artifact, used outside the checkout. */
class PackagingIT {
  private static final Path CHECKOUT = Path.of(System.getProperty("lumen.checkout")).normalize();
  private static final String VERSION = System.getProperty("lumen.version");
  private static final int PORT = FreePorts.reserve(15);
  private static final String SEED = "127.0.0.1:" + PORT;

  @TempDir static Path directory;

  private static Path installation;
  private static Path launcher;

  @BeforeAll
  static void startClusterFromTarball() throws Exception {
    Path parent = Files.createDirectory(directory.resolve("with space"));
    Path tarball = CHECKOUT.resolve("lumen-cli/target/lumen-" + VERSION + ".tar.gz");
    runProcess(createProcess("tar", "-xzf", tarball, "-C", parent)).assertSuccess();
    installation = parent.resolve("lumen-" + VERSION);
    launcher =
        Files.createSymbolicLink(directory.resolve("lumen"), installation.resolve("bin/lumen"));
    runProcess(createLauncher("cluster", "start", "--directory", "data", "--port", PORT))
        .assertSuccess();
  }

  @AfterAll
  static void killCluster() {
    LocalCluster.open(directory.resolve("data")).close();
  }

  private static ProcessBuilder createLauncher(Object... arguments) {
    ProcessBuilder builder = createProcess(arguments).directory(directory.toFile());
    builder.command().addFirst(launcher.toString());
    builder.environment().remove("JAVA_HOME");
    builder.environment().put("LUMEN_SEED", SEED);
    // No user can create a file in this temporary directory.
    builder.environment().put("LUMEN_JAVA_OPTIONS", "-Djava.io.tmpdir=/proc");
    return builder;
  }

  /** In a private mount namespace, a tmpfs stands for the hierarchy of cgroup version 2. */
  @Test
  void nodePlansForMemoryHigh() throws Exception {
    String setup =
        "mount -t tmpfs none /sys/fs/cgroup && echo max >/sys/fs/cgroup/memory.max"
            + " && echo 536870912 >/sys/fs/cgroup/memory.high && exec \"$@\"";
    List<String> prefix = List.of("unshare", "--mount", "sh", "-c", setup, "sh");
    Facility.MOUNTS.assumeSuccess(runProcess(new ProcessBuilder(prefix)));
    // The node logs its plan, and then cannot create its directory.
    ProcessBuilder node =
        createLauncher(
            "node",
            "--name=a",
            "--rack=a",
            "--data-directory=/proc/lumen",
            "--port=" + FreePorts.reserve(3));
    node.command().addAll(0, prefix);

    assertThat(runProcess(node).errors()).containsPattern("memoryMiB=512, .*heapMiB=15\\d,");
  }

  @Test
  void servesWithNothingOnStandardError() throws Exception {
    runProcess(createLauncher("put", "meter-1", 1, "a b")).assertSuccess();

    assertThat(runProcess(createLauncher("get", "meter-1")))
        .isEqualTo(new CommandResult(0, "meter-1\t1\ta b\n", ""));
    assertThat(installation.resolve("LICENSE")).exists();
    assertThat(installation.resolve("etc/lumen.service")).content().contains("bin/lumen node");
  }

  @Test
  @DisabledIfSystemProperty(named = "it.test", matches = ".+", disabledReason = "no cache is built")
  void nodesMapTheAotCacheOfTheTarball() throws IOException {
    long pid = LocalCluster.open(directory.resolve("data")).getNode("node-0").pid();

    assertThat(Files.readString(Path.of("/proc/" + pid + "/maps"))).contains("lib/lumen.aot");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"-Dcom.sun.management.jmxremote.local.only=true", "-XX:StartFlightRecording"})
  @DisabledIfSystemProperty(named = "it.test", matches = ".+", disabledReason = "no cache is built")
  void monitoringOptionsKeepTheAotCache(String option) throws Exception {
    ProcessBuilder builder = createLauncher("--version");
    builder.environment().put("LUMEN_JAVA_OPTIONS", option + " -showversion");

    assertThat(runProcess(builder).assertSuccess().errors()).contains("sharing");
  }

  @Test
  void printsTheVersionAndContainsTheKafkaPlugin() throws Exception {
    assertThat(runProcess(createLauncher("--version")))
        .isEqualTo(new CommandResult(0, "lumen " + VERSION + "\n", ""));
    assertThat(installation.resolve("CHANGELOG.md"))
        .content()
        .startsWith("# Changelog\n")
        .contains("\n## " + VERSION);
    assertThat(installation.resolve("kafka/lumen-kafka-" + VERSION + "-plugin.zip"))
        .isNotEmptyFile();
  }

  @Test
  void nodeNamesTheMissingNativeTransport() throws Exception {
    ProcessBuilder builder =
        createLauncher("node", "--name", "a", "--rack", "r", "--data-directory", "unused");
    builder.environment().put("LUMEN_PORT", Integer.toString(FreePorts.reserve(3)));
    builder.environment().put("LUMEN_JAVA_OPTIONS", "-Dio.netty.transport.noNative=true");

    runProcess(builder).assertFailure("native epoll transport", "explicit disabled");

    assertThat(directory.resolve("unused")).doesNotExist();
  }

  @Test
  void relativeLinksOfTheManualResolve() throws IOException {
    assertThat(MarkdownLinks.findBrokenLinks(installation)).isEmpty();
    assertThat(installation.resolve("journal")).doesNotExist();
  }

  @Test
  void runsNodeFromExampleConfigurationAndVariables() throws Exception {
    Path config =
        Files.copy(installation.resolve("etc/lumen.conf"), directory.resolve("node.conf"));
    Files.writeString(config, "\uFEFFprofile\t= small\n" + Files.readString(config));
    ProcessBuilder builder =
        createLauncher("node", "--config", config, "--port", PORT + 9, "--seeds", SEED);
    builder.environment().put("LUMEN_NAME", "extra");
    builder.environment().put("LUMEN_DATA_DIRECTORY", "extra");
    Process node =
        builder
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("extra.log").toFile())
            .start();
    try {
      await()
          .atMost(Duration.ofSeconds(90))
          .untilAsserted(
              () ->
                  assertThat(CommandResult.runLumen("status", "--seed", SEED).output())
                      .containsPattern("extra +rack-0 .* yes"));
      assertThat(Path.of("/proc/" + node.pid() + "/cmdline"))
          .as("the launcher's process is the JVM")
          .content()
          .contains("bin/java", "node-small.options");

      node.destroy();

      assertThat(node.waitFor(60, TimeUnit.SECONDS)).isTrue();
      assertThat(node.exitValue()).isIn(0, 143);
    } finally {
      node.destroyForcibly().waitFor();
    }
  }

  @Test
  void exitsWithACodeThatTheServiceDoesNotRestartWhenRefused() throws Exception {
    ProcessBuilder node =
        createLauncher(
            "node",
            "--name",
            "refused",
            "--rack",
            "rack-9",
            "--profile",
            "small",
            "--data-directory",
            "refused",
            "--port",
            PORT + 12,
            "--seeds",
            SEED);

    CommandResult result = runProcess(node).assertFailure("Rack rack-9 is not one of");

    assertThat(result.exitCode()).isEqualTo(3);
    assertThat(installation.resolve("etc/lumen.service"))
        .content()
        .contains("RestartPreventExitStatus=2 3");
  }

  @Test
  void exitsWithACodeThatTheServiceDoesNotRestartWithoutCredentials() throws Exception {
    Path config = installation.resolve("etc/lumen.conf");
    ProcessBuilder node =
        createLauncher("node", "--config", config, "--data-directory=exposed", "--bind=0.0.0.0");

    assertThat(runProcess(node).assertFailure("requires --credentials").exitCode()).isEqualTo(2);
  }

  @Test
  void runsTheManualsExampleWithOnlyTheClientJar() throws Exception {
    Path java = Path.of(System.getProperty("java.home"), "bin/java");
    String artifact = installation + "/client/lumen-client-" + VERSION;
    Path source = ManualExample.writeSource(directory, '"' + SEED + '"');

    ManualExample.assertOutput(runProcess(createProcess(java, "-cp", artifact + ".jar", source)));
    for (String suffix : List.of(".pom", "-sources.jar", "-javadoc.jar")) {
      assertThat(Path.of(artifact + suffix)).isNotEmptyFile();
    }
    // Maven can resolve the client only if its POM refers to no artifact outside the tarball.
    assertThat(Files.readString(Path.of(artifact + ".pom")))
        .contains("<artifactId>lumen-client</artifactId>", "<version>" + VERSION + "</version>")
        .doesNotContain("<parent>", "<dependency>");
  }
}
