package io.lumen.resp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;

/** Runs programs in the directory of the client scripts. */
final class ClientScripts {
  private ClientScripts() {}

  /** Installs the packages of the lock file, unless they were installed after its last change. */
  static void installNodePackages() throws IOException, InterruptedException {
    // The lock serializes the test JVMs, because concurrent installations delete each other.
    var manifest = StockClient.SCRIPT_DIRECTORY.resolve("package.json");
    try (var channel = FileChannel.open(manifest, StandardOpenOption.WRITE);
        var _ = channel.lock()) {
      // lastModified is 0 for a missing file.
      if (manifest.resolveSibling("node_modules/.package-lock.json").toFile().lastModified()
          < manifest.resolveSibling("package-lock.json").toFile().lastModified()) {
        runProgram("", "npm", "ci", "--ignore-scripts", "--no-audit", "--no-fund");
      }
    }
  }

  /** Returns standard output and standard error, and fails unless the exit code is 0. */
  static String runProgram(String input, String... command)
      throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(command)
            .directory(StockClient.SCRIPT_DIRECTORY.toFile())
            .redirectErrorStream(true)
            .start();
    try (OutputStream stream = process.getOutputStream()) {
      stream.write(input.getBytes(UTF_8));
    }
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as("%s printed: %s", command[0], output).isZero();
    return output;
  }
}
