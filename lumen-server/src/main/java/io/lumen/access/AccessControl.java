package io.lumen.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.lumen.membership.DatagramSender;
import io.lumen.network.Scheduler;
import io.lumen.protocol.Role;
import io.lumen.security.CredentialFiles;
import io.lumen.security.Credentials;
import io.netty.channel.Channel;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's credentials, and what they make of each port; docs/operations/security.md describes it.
 * Thread-safe.
 */
public final class AccessControl {
  /** For a node on loopback without credentials: everyone may do everything. */
  public static final AccessControl OPEN = new AccessControl(null, new GrantTable(List.of()), null);

  private final @Nullable CredentialFiles files;
  private final GrantTable grants;
  private volatile @Nullable NodeTls tls;

  private AccessControl(@Nullable CredentialFiles files, GrantTable grants, @Nullable NodeTls tls) {
    this.files = files;
    this.grants = grants;
    this.tls = tls;
  }

  /** Throws {@link IllegalArgumentException}, naming the file, if one is missing or invalid. */
  public static AccessControl load(Path credentialsDirectory, boolean isPlaintext) {
    var files = new CredentialFiles(credentialsDirectory);
    return new AccessControl(
        files, new GrantTable(readGrants(files)), isPlaintext ? null : NodeTls.loadAtStart(files));
  }

  private static List<Grant> readGrants(CredentialFiles files) {
    List<Grant> grants = new ArrayList<>();
    // Least privileged first: a secret that is in two files by mistake gets the lesser role.
    for (Role role : List.of(Role.READ, Role.WRITE, Role.ADMIN, Role.PEER)) {
      files.readSecrets(role).forEach(secret -> grants.add(new Grant(role, secret)));
    }
    return grants;
  }

  /**
   * Reads the files again, and returns the errors. The secrets and the certificates are each
   * replaced as a whole or not at all, so an invalid certificate delays no revocation.
   */
  List<String> reloadFiles() {
    List<String> errors = new ArrayList<>();
    try {
      grants.replaceGrants(readGrants(requireNonNull(files)));
    } catch (IllegalArgumentException e) {
      errors.add(e.getMessage());
    }
    try {
      if (usesTls()) {
        tls = NodeTls.loadVerified(requireNonNull(files));
      }
    } catch (IllegalArgumentException e) {
      errors.add(e.getMessage());
    }
    return errors;
  }

  GrantTable getGrants() {
    return grants;
  }

  /** Returns null without TLS. */
  @Nullable Instant getCertificateExpiry() {
    return usesTls() ? getTls().expiry() : null;
  }

  public boolean usesTls() {
    return tls != null;
  }

  public boolean isOpen() {
    return files == null;
  }

  /** Returns what this node proves to the nodes that it connects to; null if it is open. */
  public @Nullable Credentials getPeerCredentials() {
    return isOpen()
        ? null
        : Credentials.forSuppliers(
            () -> grants.getClusterSecrets().getFirst(),
            usesTls() ? () -> getTls().client() : null,
            grants::watchOutboundChannel);
  }

  /**
   * Returns the role of a token on a RESP or HTTP connection, or {@code NONE}. The cluster secret
   * is not a token.
   */
  public Role authenticateToken(Channel channel, @Nullable String token) {
    if (isOpen()) {
      return Role.ADMIN;
    } else if (token == null || token.isEmpty()) {
      return Role.NONE;
    }
    byte[] bytes = token.getBytes(UTF_8);
    Grant grant =
        grants.authenticateChannel(
            channel,
            candidate -> candidate.role() != Role.PEER && candidate.secret().matches(bytes));
    return grant == null ? Role.NONE : grant.role();
  }

  /**
   * Adds the port's handshakes to an accepted channel, before other handlers. Those see {@code
   * channelActive} only once the handshakes have succeeded.
   */
  public void secureChannel(Port port, Channel channel) {
    if (usesTls()) {
      getTls().server().initializeChannel(channel, port::encodePlaintextRefusal);
    }
    if (port == Port.PEER) {
      channel.pipeline().addLast(isOpen() ? new FirstInputGate() : new ServerHandshake(grants));
    } else if (usesTls()) {
      channel.pipeline().addLast(new ServerTls.CompletionGate());
    }
  }

  /** Makes a revocation close the channel. Call it once the channel is on its final event loop. */
  public void closeOnRevocation(Port port, Channel channel) {
    // Each HTTP request carries its own token.
    if (!isOpen() && port != Port.HTTP) {
      grants.watchChannel(channel);
    }
  }

  /** Returns the signing layer over a datagram socket; null if this node is open. */
  public @Nullable DatagramAuthenticator createDatagramAuthenticator(
      DatagramSender socket, Scheduler scheduler) {
    return isOpen()
        ? null
        : new DatagramAuthenticator(
            grants::getClusterSecrets, socket, scheduler, new SecureRandom());
  }

  private NodeTls getTls() {
    return requireNonNull(tls);
  }
}
