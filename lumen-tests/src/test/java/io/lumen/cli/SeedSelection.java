package io.lumen.cli;

import io.lumen.client.AdminClient;
import io.lumen.network.Address;
import java.util.List;

/** Exposes the ring commands' selection of a seed to the tests of other packages. */
public final class SeedSelection {
  private SeedSelection() {}

  /** Returns the name of the node that a ring command with these {@code seeds} would use. */
  public static String findSelectedName(List<Address> seeds) {
    var connection = new ConnectionOptions();
    connection.seeds = seeds;
    connection.credentials = new CredentialOptions();
    try (AdminClient admin = connection.connectAdminToMajority()) {
      return VotingView.parseStatus(admin.getStatus()).seedName();
    }
  }
}
