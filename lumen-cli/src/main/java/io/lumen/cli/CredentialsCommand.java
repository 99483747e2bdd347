package io.lumen.cli;

import io.lumen.credentials.CredentialsWriter;
import io.lumen.credentials.NamedTokenEditor;
import io.lumen.security.NamedToken;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "credentials",
    description = "Create the certificates and secrets of a cluster; add and revoke tokens.",
    synopsisSubcommandLabel = "COMMAND",
    footer = {"%nExample:", CredentialsCommand.CREATE_EXAMPLE})
final class CredentialsCommand {
  static final String CREATE_EXAMPLE =
      "  lumen credentials create --directory credentials --host '*.lumen.example.com,10.0.0.0/23'";

  private static final int MAX_VALIDITY_DAYS = 7_300;

  private static final String RELOAD_ADVICE =
      "Copy named.tokens to every node, and reload it (SIGHUP).";

  private static Duration toValidity(int validityDays) {
    if (validityDays < 1 || validityDays > MAX_VALIDITY_DAYS) {
      throw new CommandException(
          "--validity-days must be 1 to %d, but is %d".formatted(MAX_VALIDITY_DAYS, validityDays));
    }
    return Duration.ofDays(validityDays);
  }

  static final class TokenOptions {
    @Parameters(paramLabel = "NAME", description = "The token's principal in the audit log.")
    String name;

    @Option(
        names = "--directory",
        required = true,
        paramLabel = "DIR",
        description = "The directory that has the nodes' files.")
    Path directory;
  }

  static final class TargetOptions {
    @Option(
        names = "--directory",
        paramLabel = "DIR",
        description = "The new directory. Default: credentials.")
    Path directory = Path.of("credentials");

    @Option(
        names = "--host",
        paramLabel = "H",
        converter = HostConverter.class,
        split = ",",
        description =
            "Names, wildcards, addresses or IPv4 subnets at which RESP and HTTP clients reach the"
                + " nodes. Nodes and the Java client need none. Default for issue: those of node.crt in"
                + " --from.")
    List<String> hosts = List.of();

    @Option(
        names = "--validity-days",
        paramLabel = "N",
        description = "How long the node certificate is valid. Default: 3650.")
    int validityDays = 3_650;

    CredentialsWriter createWriter() {
      return new CredentialsWriter(directory, hosts, toValidity(validityDays));
    }

    void printResult(Output output, String text) {
      output.printResult(
          Output.createObject().put("directory", directory.toAbsolutePath().toString()),
          () -> text.formatted(directory));
    }
  }

  @Command(
      name = "create",
      description =
          "Create a certificate authority, a certificate for all nodes, the cluster secret, and"
              + " read, write and admin tokens, readable only by their owner.",
      sortOptions = false,
      footer = {"%nExample:", CREATE_EXAMPLE})
  void createCredentials(@Mixin TargetOptions target, @Mixin Output output)
      throws IOException, GeneralSecurityException {
    target.createWriter().createCluster();
    target.printResult(
        output,
        """
        Created credentials in %s. Nodes and commands take them with --credentials DIR.
          Keep offline:     ca.key
          Give each node:   all the other files
          Give a client:    ca.crt, and read.token, write.token or admin.token""");
  }

  @Command(
      name = "issue",
      description =
          "Write a new node.crt and node.key: to renew them, add hosts, or give a node its own"
              + " key. Copy them over the node's; its other files stay the same.",
      sortOptions = false,
      footer = {
        "%nExample:",
        "  lumen credentials issue --from credentials --directory node-7 --host node-7.example.com"
      })
  void issueCertificate(
      @Option(
              names = "--from",
              required = true,
              paramLabel = "DIR",
              description = "The directory that has ca.key.")
          Path sourceDirectory,
      @Mixin TargetOptions target,
      @Mixin Output output)
      throws IOException, GeneralSecurityException {
    target.createWriter().issueForNode(sourceDirectory);
    target.printResult(
        output, "Wrote node.crt and node.key to %s. Copy them over the node's, and reload it.");
  }

  @Command(
      name = "add-token",
      description =
          "Add a named token to the nodes' file named.tokens, and write a directory for its client."
              + " Nodes accept it from their next reload.",
      sortOptions = false,
      footer = {
        "%nExample:",
        "  lumen credentials add-token billing --role read --directory credentials \\",
        "      --output billing-credentials --validity-days 365"
      })
  void addToken(
      @Mixin TokenOptions options,
      @Option(
              names = "--role",
              required = true,
              paramLabel = "ROLE",
              description = "read, write or admin.")
          String role,
      @Option(
              names = "--output",
              required = true,
              paramLabel = "CLIENT_DIR",
              description = "The new directory for ca.crt and ROLE.token.")
          Path clientDirectory,
      @Option(
              names = "--validity-days",
              paramLabel = "N",
              description = "How long the token is valid. Default: until it is revoked.")
          @Nullable Integer validityDays,
      @Mixin Output output)
      throws IOException {
    Instant expiry =
        validityDays == null
            ? null
            : Instant.now().truncatedTo(ChronoUnit.SECONDS).plus(toValidity(validityDays));
    new NamedTokenEditor(options.directory)
        .addToken(options.name, NamedToken.parseRole(role), expiry, clientDirectory);
    output.printResult(
        Output.createObject()
            .put("name", options.name)
            .put("role", role.toLowerCase(Locale.ROOT))
            .put("expiry", expiry == null ? null : expiry.getEpochSecond())
            .put("directory", clientDirectory.toAbsolutePath().toString()),
        () ->
            "Added the token %s, valid until %s. Give %s to its client.%n%s"
                .formatted(
                    options.name,
                    expiry == null ? "it is revoked" : expiry,
                    clientDirectory,
                    RELOAD_ADVICE));
  }

  @Command(
      name = "revoke-token",
      description =
          "Remove a named token from the nodes' file named.tokens. At their next reload, nodes"
              + " refuse it and close its connections.",
      sortOptions = false,
      footer = {"%nExample:", "  lumen credentials revoke-token billing --directory credentials"})
  void revokeToken(@Mixin TokenOptions options, @Mixin Output output) throws IOException {
    new NamedTokenEditor(options.directory).revokeToken(options.name);
    output.printResult(
        Output.createObject().put("name", options.name),
        () -> "Removed the token %s. %s".formatted(options.name, RELOAD_ADVICE));
  }
}
