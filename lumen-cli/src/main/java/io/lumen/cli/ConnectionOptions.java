package io.lumen.cli;

import io.lumen.client.AdminClient;
import io.lumen.client.ClientOptions;
import io.lumen.client.LumenClient;
import io.lumen.network.Address;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * The mixin of every command that talks to a cluster, and the only source of its client settings.
 */
public final class ConnectionOptions {
  private static final int MAX_PROBED_SEED_COUNT = 3;

  @Option(
      names = "--seed",
      paramLabel = "HOST:PORT",
      split = ",",
      defaultValue = "${env:LUMEN_SEED:-127.0.0.1:7400}",
      description = "Peer ports of one or more nodes. Default: LUMEN_SEED, or 127.0.0.1:7400.")
  List<Address> seeds = List.of();

  @Mixin CredentialOptions credentials;

  public ClientOptions getClientOptions() {
    return createClientOptions(seeds);
  }

  private ClientOptions createClientOptions(List<Address> addresses) {
    return ClientOptions.forSeeds(addresses).withCredentials(credentials.loadForClient());
  }

  public LumenClient connectClient() {
    return LumenClient.connect(getClientOptions());
  }

  public AdminClient connectAdmin() {
    return connectAdmin(List.of());
  }

  /** Returns a client for ring changes, which a seed that is cut off can never make. */
  AdminClient connectAdminToMajority() {
    return connectAdminToMajority(seeds);
  }

  /** Tries {@code candidates} first, beginning with those that are also seeds. */
  AdminClient connectAdminToMajority(List<Address> candidates) {
    if (candidates.size() <= 1) {
      return connectAdmin(candidates);
    }
    List<Address> sorted =
        candidates.stream().sorted(Comparator.comparing(it -> !seeds.contains(it))).toList();
    try (AdminClient probe = connectAdmin()) {
      Optional<Address> selected =
          sorted.stream()
              .limit(MAX_PROBED_SEED_COUNT)
              .filter(seed -> reachesMajority(probe, seed))
              .findFirst();
      return connectAdmin(Stream.concat(selected.stream(), sorted.stream()).toList());
    }
  }

  private static boolean reachesMajority(AdminClient admin, Address seed) {
    return admin
        .call(seed, FrameType.GET_STATUS, Frame.EMPTY_BODY)
        .thenApply(
            reply ->
                reply.status() == Status.OK
                    && VotingView.parseStatus(reply.decodeText()).isSeedInMajority())
        .exceptionally(_ -> false)
        .join();
  }

  /** Returns a client that tries {@code preferredSeeds} before those of the option. */
  AdminClient connectAdmin(List<Address> preferredSeeds) {
    return new AdminClient(
        createClientOptions(
            Stream.concat(preferredSeeds.stream(), seeds.stream()).distinct().toList()));
  }
}
