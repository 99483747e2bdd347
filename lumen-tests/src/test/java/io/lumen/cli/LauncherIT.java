package io.lumen.cli;

import static io.lumen.cli.CommandResult.createProcess;
import static io.lumen.cli.CommandResult.runProcess;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code bin/lumen} in a checkout of its own, with a mock of Maven that supplies the real jars. */
class LauncherIT {
  private static final Path CHECKOUT = Path.of(System.getProperty("lumen.checkout"));
  private static final String MOCK_MAVEN =
      """
      #!/bin/sh
      echo build output
      echo built >> "$MOCK_ROOT/builds"
      [ ! -e "$MOCK_ROOT/broken" ] || exit 1
      sleep 1
      mkdir "$MOCK_ROOT/.launcher/build/lumen-cli/target"
      cp -r "$REAL_JARS" "$MOCK_ROOT/.launcher/build/lumen-cli/target/lib"
      """;

  @TempDir Path root;

  @BeforeEach
  void createCheckout() throws Exception {
    runProcess(createProcess("cp", "-r", CHECKOUT.resolve("bin"), root)).assertSuccess();
    Files.createFile(root.resolve("pom.xml"));
    for (String module : List.of("lumen-core", "lumen-client", "lumen-server", "lumen-cli")) {
      Files.createDirectories(root.resolve(module, "src/main"));
      Files.createFile(root.resolve(module, "pom.xml"));
    }
    Path maven = Files.writeString(root.resolve("bin/mvn"), MOCK_MAVEN);
    assertThat(maven.toFile().setExecutable(true)).isTrue();
  }

  private CommandResult runHelp() throws IOException, InterruptedException {
    return runProcess(addMocks(createProcess(root.resolve("bin/lumen"), "--help")));
  }

  private ProcessBuilder addMocks(ProcessBuilder builder) {
    builder.environment().put("PATH", root.resolve("bin") + ":" + System.getenv("PATH"));
    builder.environment().put("MOCK_ROOT", root.toString());
    builder.environment().put("REAL_JARS", CHECKOUT.resolve("lumen-cli/target/lib").toString());
    return builder;
  }

  @Test
  void hangupDoesNotEndANodeThatIsStarting() throws Exception {
    Files.writeString(root.resolve("bin/mvn"), MOCK_MAVEN + "kill -HUP \"$LAUNCHER_PID\"\n");
    String script = "LAUNCHER_PID=$$ exec \"$0\" node --help";

    CommandResult result =
        runProcess(addMocks(createProcess("sh", "-c", script, root.resolve("bin/lumen"))));

    assertThat(result.assertSuccess().output()).startsWith("Usage: lumen node");
  }

  @Test
  void buildsOncePerVersionOfSourcesAndKeepsOldJars() throws Exception {
    List<Callable<CommandResult>> launches = List.of(this::runHelp, this::runHelp, this::runHelp);
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<CommandResult> launch : executor.invokeAll(launches)) {
        assertThat(launch.get().assertSuccess().output()).startsWith("Usage: lumen");
      }
    }
    assertThat(Files.readAllLines(root.resolve("builds"))).hasSize(1);

    Files.writeString(root.resolve("lumen-server/src/main/Changed.java"), "class Changed {}");

    assertThat(runHelp().assertSuccess().errors()).contains("build output");
    try (Stream<Path> builds = Files.list(root.resolve(".launcher"))) {
      assertThat(builds.filter(build -> Files.exists(build.resolve("lumen-cli.jar")))).hasSize(2);
    }
  }

  @Test
  void reportsFailedBuildAndRetriesIt() throws Exception {
    Path marker = Files.createFile(root.resolve("broken"));
    assertThat(runHelp().assertFailure("the build failed").output()).isEmpty();

    Files.delete(marker);

    runHelp().assertSuccess();
  }

  @Test
  void saysWhatToInstallWhenNoJdkIsRecentEnough() throws Exception {
    Path script = root.resolve("bin/find-jdk");
    Files.writeString(
        script, Files.readString(script).replace("MIN_VERSION=25", "MIN_VERSION=999"));

    runHelp().assertFailure("needs JDK 999", "Install one");
  }
}
