package io.lumen.access;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.Role;
import io.lumen.security.CredentialFiles;
import io.lumen.security.Credentials;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevocationTest {
  @Test
  void removingAClusterSecretClosesOnlyItsOutboundConnections(@TempDir Path directory)
      throws IOException {
    var files = new CredentialFiles(directory);
    for (Role role : List.of(Role.READ, Role.WRITE, Role.ADMIN, Role.PEER)) {
      Files.writeString(files.getSecretFile(role), role.name().repeat(10));
    }
    AccessControl access = AccessControl.load(directory, true);
    Channel oldChannel = openChannel(access);
    Path secretFile = files.getSecretFile(Role.PEER);
    String newSecret = "next".repeat(10);

    Files.writeString(secretFile, newSecret + "\n" + Files.readString(secretFile));
    assertThat(access.reloadFiles()).isEmpty();
    assertThat(oldChannel.isOpen()).isTrue();
    Channel newChannel = openChannel(access);

    Files.writeString(secretFile, newSecret);
    assertThat(access.reloadFiles()).isEmpty();
    assertThat(oldChannel.isOpen()).isFalse();
    assertThat(newChannel.isOpen()).isTrue();
  }

  private static Channel openChannel(AccessControl access) {
    var channel = new EmbeddedChannel();
    Credentials credentials = requireNonNull(access.getPeerCredentials());
    credentials.initializeChannel(channel);
    credentials.reportEstablishedChannel(channel);
    return channel;
  }
}
