package io.lumen.cli;

import static io.lumen.cli.CommandResult.createProcess;
import static io.lumen.cli.CommandResult.runProcess;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The scripts behind {@code scripts/test}. The installer sees only stubs on its PATH. */
class BuildScriptsIT {
  private static final Path CHECKOUT = Path.of(System.getProperty("lumen.checkout"));
  private static final String INSTALLED_PROGRAMS =
      "mvn cc ps nft ip redis-cli node npm curl chromium shellcheck flake8 systemctl";

  @TempDir Path directory;

  private void writeStub(String name, String body) throws IOException {
    Path file = Files.writeString(directory.resolve(name), "#!/bin/sh\n" + body + "\n");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"));
  }

  private CommandResult runInstaller() throws Exception {
    for (String program : INSTALLED_PROGRAMS.split(" ", -1)) {
      writeStub(program, "");
    }
    writeStub("sudo", "exec \"$@\"");
    writeStub("env", "shift; exec \"$@\"");
    var builder = createProcess("/bin/bash", CHECKOUT.resolve("scripts/install-test-dependencies"));
    builder.environment().clear();
    builder.environment().put("PATH", directory.toString());
    return runProcess(builder);
  }

  @Test
  void readmeAndCiRunTheCommandThatInstallsTheDependencies() {
    assertThat(CHECKOUT.resolve("README.md")).content().contains("\nscripts/test ");
    assertThat(CHECKOUT.resolve(".ci/run")).content().hasLineCount(2).contains("scripts/test");
  }

  @Test
  void installerNamesEachMissingProgramWithoutApt() throws Exception {
    CommandResult result = runInstaller().assertFailure("no apt-get", "chromedriver", "promtool");

    assertThat(result.errors()).doesNotContain("shellcheck");
  }

  @Test
  void installerRequestsOnlyMissingPackagesAndReportsAFailure() throws Exception {
    writeStub("apt-get", "echo \"$@\"; exit 100");

    CommandResult result = runInstaller().assertFailure("apt-get failed", "promtool");

    assertThat(result.output()).contains("install").endsWith(" chromium-driver prometheus\n");
    assertThat(result.output()).doesNotContain("maven");
  }

  @Test
  void lintRejectsMissingTypeAnnotations() throws Exception {
    Path checker = CHECKOUT.resolve("scripts/check_annotations.py");
    Path script = directory.resolve("script.py");

    Files.writeString(script, "def add_rows(self, count: int, *rows): pass\n");
    runProcess(createProcess(checker, script))
        .assertFailure("parameter rows of add_rows", "add_rows has no return type");
    Files.writeString(script, "def add_rows(self, count: int, *rows: str) -> None: pass\n");
    runProcess(createProcess(checker, script)).assertSuccess();
  }
}
