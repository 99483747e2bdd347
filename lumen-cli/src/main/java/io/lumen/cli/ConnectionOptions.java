package io.lumen.cli;

import io.lumen.client.AdminClient;
import io.lumen.client.ClientOptions;
import io.lumen.client.LumenClient;
import io.lumen.network.Address;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * The mixin of every command that talks to a cluster, and the only source of its client settings.
 */
public final class ConnectionOptions {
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

  /** Returns a client that tries {@code preferredSeeds} before those of the option. */
  AdminClient connectAdmin(List<Address> preferredSeeds) {
    return new AdminClient(
        createClientOptions(Stream.concat(preferredSeeds.stream(), seeds.stream()).toList()));
  }
}
