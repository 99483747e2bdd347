package io.lumen.cli;

import io.lumen.credentials.CredentialsWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "credentials",
    description = "Create the certificates, cluster secret and tokens of a cluster.",
    synopsisSubcommandLabel = "COMMAND",
    footer = {"%nExample:", CredentialsCommand.CREATE_EXAMPLE})
final class CredentialsCommand {
  static final String CREATE_EXAMPLE =
      "  lumen credentials create --directory credentials --host '*.lumen.example.com,10.0.0.0/23'";

  static final class TargetOptions {
    private static final int MAX_VALIDITY_DAYS = 7_300;

    @Option(
        names = "--directory",
        paramLabel = "DIR",
        description = "The new directory. Default: credentials.")
    Path directory = Path.of("credentials");

    @Option(
        names = "--host",
        paramLabel = "H",
        split = ",",
        description =
            "Names, wildcards, addresses or IPv4 subnets at which RESP and HTTP clients reach the"
                + " nodes. Nodes and the Java client need none.")
    List<String> hosts = List.of();

    @Option(
        names = "--validity-days",
        paramLabel = "N",
        description = "How long the node certificate is valid. Default: 3650.")
    int validityDays = 3_650;

    CredentialsWriter createWriter() {
      if (validityDays < 1 || validityDays > MAX_VALIDITY_DAYS) {
        throw new CommandException(
            "--validity-days must be 1 to %d, but is %d"
                .formatted(MAX_VALIDITY_DAYS, validityDays));
      }
      return new CredentialsWriter(directory, hosts, Duration.ofDays(validityDays));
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
}
