package io.lumen.cli;

import io.lumen.security.Credentials;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The credentials of a node or a client. No option takes a secret, which ps would show. */
final class CredentialOptions {
  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      defaultValue = "${env:LUMEN_CREDENTIALS}",
      description =
          "Files of 'lumen credentials create'; required off loopback. A client needs ca.crt and"
              + " one token. Default: LUMEN_CREDENTIALS.")
  @Nullable Path directory;

  @Option(
      names = "--plaintext",
      defaultValue = "${env:LUMEN_PLAINTEXT:-false}",
      fallbackValue = "true", // Otherwise picocli sets a switch to the opposite of its default.
      description = "Authenticate without TLS; for trusted networks only.")
  boolean isPlaintext;

  @Nullable Credentials loadForClient() {
    return directory == null ? null : Credentials.load(directory, isPlaintext);
  }
}
