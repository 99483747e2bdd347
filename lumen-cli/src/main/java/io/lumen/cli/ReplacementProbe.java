package io.lumen.cli;

import io.lumen.client.AdminClient;
import io.lumen.client.ClientOptions;
import io.lumen.network.Address;
import io.lumen.node.NodeConfig;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Role;
import io.lumen.protocol.Status;
import io.lumen.routing.Topology;
import io.lumen.security.CredentialFiles;
import io.lumen.security.Credentials;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Asks the seeds whether an empty node replaces a member. Only the warm-up depends on it. */
final class ReplacementProbe {
  /** For all seeds together, including a cold JVM's first TLS handshake on one CPU. */
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private static final int MAX_SEED_COUNT = 5;

  private ReplacementProbe() {}

  /** Returns whether a seed's ring has a member with this node's name, or false if none answers. */
  static boolean isReplacement(NodeConfig config, CredentialOptions credentials) {
    List<Address> seeds =
        config.seeds().stream()
            .filter(seed -> !seed.equals(config.address()))
            .limit(MAX_SEED_COUNT)
            .toList();
    if (seeds.isEmpty()) {
      return false;
    }
    try (var admin = new AdminClient(createOptions(seeds, credentials))) {
      List<CompletableFuture<Boolean>> answers =
          seeds.stream().map(seed -> querySeed(admin, seed, config.name())).toList();
      return answers.stream().anyMatch(CompletableFuture::join);
    } catch (RuntimeException invalidCredentials) {
      return false; // The node's own start reports them.
    }
  }

  /** Uses the cluster's secret, because a node need not have a client's token. */
  private static ClientOptions createOptions(List<Address> seeds, CredentialOptions credentials) {
    ClientOptions options = ClientOptions.forSeeds(seeds).withTimeout(TIMEOUT);
    return credentials.directory == null
        ? options
        : options.withCredentials(
            Credentials.load(
                new CredentialFiles(credentials.directory), Role.PEER, credentials.isPlaintext));
  }

  private static CompletableFuture<Boolean> querySeed(
      AdminClient admin, Address seed, String name) {
    return admin
        .call(seed, FrameType.GET_TOPOLOGY, Frame.EMPTY_BODY)
        .thenApply(
            reply ->
                reply.status() == Status.OK
                    && Topology.decode(reply.body(), null).ring().findMember(name) != null)
        .exceptionally(_ -> false);
  }
}
