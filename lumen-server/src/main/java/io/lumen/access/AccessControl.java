package io.lumen.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.lumen.audit.AuditLog;
import io.lumen.audit.ConnectionAudit;
import io.lumen.membership.DatagramSender;
import io.lumen.network.Scheduler;
import io.lumen.protocol.Role;
import io.lumen.security.CredentialFiles;
import io.lumen.security.Credentials;
import io.lumen.security.Secret;
import io.netty.channel.Channel;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A node's credentials, and what they make of each port; docs/operations/security.md describes it.
 * Thread-safe.
 */
public final class AccessControl {
  /** For a node on loopback without credentials: everyone may do everything. */
  public static final AccessControl OPEN = createOpen(new AuditLog(null));

  private final @Nullable CredentialFiles files;
  private final GrantTable grants;
  private final AuditLog auditLog;
  private volatile @Nullable NodeTls tls;

  private AccessControl(
      @Nullable CredentialFiles files,
      List<Grant> grants,
      @Nullable NodeTls tls,
      AuditLog auditLog) {
    this.files = files;
    this.grants = new GrantTable(grants);
    this.tls = tls;
    this.auditLog = auditLog;
  }

  /** As {@link #OPEN}, with an audit log. */
  public static AccessControl createOpen(AuditLog auditLog) {
    return new AccessControl(null, List.of(), null, auditLog);
  }

  /** Throws {@link IllegalArgumentException}, naming the file, if one is missing or invalid. */
  public static AccessControl load(Path credentialsDirectory, boolean isPlaintext) {
    return load(credentialsDirectory, isPlaintext, new AuditLog(null));
  }

  /** The same, with an audit log. */
  public static AccessControl load(
      Path credentialsDirectory, boolean isPlaintext, AuditLog auditLog) {
    var files = new CredentialFiles(credentialsDirectory);
    return new AccessControl(
        files, readGrants(files), isPlaintext ? null : NodeTls.loadAtStart(files), auditLog);
  }

  private static List<Grant> readGrants(CredentialFiles files) {
    List<Grant> grants = new ArrayList<>();
    files.readNamedTokens().forEach(token -> grants.add(new Grant(token)));
    for (Role role : List.of(Role.READ, Role.WRITE, Role.ADMIN, Role.PEER)) {
      files.readAcceptedSecrets(role).forEach(secret -> grants.add(new Grant(role, secret)));
    }
    // A secret that is in two files by mistake gets the lesser role.
    grants.sort(Comparator.comparing(Grant::role));
    return grants;
  }

  /**
   * Reads the files again, and returns the errors. The secrets and the certificates are each
   * replaced as a whole or not at all, so an invalid certificate delays no revocation.
   */
  List<String> reloadFiles() {
    List<String> errors = new ArrayList<>();
    try {
      List<Grant> previous = grants.getIndex().grants;
      grants.replaceGrants(readGrants(requireNonNull(files)));
      auditDifference("revoke-token", previous, grants.getIndex().grants);
      auditDifference("add-token", grants.getIndex().grants, previous);
    } catch (IllegalArgumentException e) {
      errors.add(e.getMessage());
    }
    try {
      if (usesTls()) {
        tls = getTls().reload(requireNonNull(files));
      }
    } catch (IllegalArgumentException e) {
      errors.add(e.getMessage());
    }
    auditLog.logLocalAction("reload", errors.isEmpty() ? ConnectionAudit.OK : "FAILED", null);
    return errors;
  }

  private void auditDifference(String action, List<Grant> included, List<Grant> excluded) {
    Set<Grant> excludedSet = new HashSet<>(excluded);
    included.stream()
        .filter(grant -> !excludedSet.contains(grant))
        .forEach(
            grant -> auditLog.logLocalAction(action, ConnectionAudit.OK, grant.getPrincipal()));
  }

  public AuditLog getAuditLog() {
    return auditLog;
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
   * Checks a token on a RESP or HTTP connection. The cluster secret is not a token.
   *
   * @param username null if the client has sent none
   * @param token null for a connection that has presented none yet, which is no rejection
   */
  public Authentication authenticateToken(
      Channel channel, @Nullable String username, @Nullable String token) {
    if (isOpen()) {
      return Authentication.forRole(Role.ADMIN);
    } else if (token == null) {
      return Authentication.forRole(Role.NONE);
    }
    Grant found = grants.getIndex().findByDigest(Secret.computeDigest(token.getBytes(UTF_8)));
    Grant grant = found != null && found.role() != Role.PEER ? found : null;
    Rejection rejection = grants.authenticateChannel(channel, grant, username);
    return rejection == null
        ? Authentication.forRole(requireNonNull(grant).role())
        : new Authentication(Role.NONE, rejection.message);
  }

  /**
   * Adds the port's handshakes to an accepted channel, before other handlers. Those see {@code
   * channelActive} only once the handshakes have succeeded.
   */
  public void secureChannel(Port port, Channel channel) {
    attachAudit(port, channel);
    if (usesTls()) {
      getTls().server().initializeChannel(channel, port::encodePlaintextRefusal);
    }
    if (port == Port.PEER) {
      channel.pipeline().addLast(isOpen() ? new FirstInputGate() : new ServerHandshake(grants));
    } else if (usesTls()) {
      channel.pipeline().addLast(new ServerTls.CompletionGate());
    }
  }

  /** Makes the audit log show the channel's requests under the protocol of {@code port}. */
  public void attachAudit(Port port, Channel channel) {
    ConnectionAudit.attachToChannel(channel, auditLog, port.name().toLowerCase(Locale.ROOT));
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
