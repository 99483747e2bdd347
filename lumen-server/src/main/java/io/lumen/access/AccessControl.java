package io.lumen.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lumen.membership.DatagramSender;
import io.lumen.network.NettyConnection;
import io.lumen.network.Scheduler;
import io.lumen.protocol.Role;
import io.lumen.security.CredentialFiles;
import io.lumen.security.Credentials;
import io.lumen.security.Handshake;
import io.lumen.security.Secret;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node's credentials, and what they make of each port; docs/security.md describes it. */
public final class AccessControl {
  /** For a node on loopback without credentials: everyone may do everything. */
  public static final AccessControl OPEN = new AccessControl(List.of(), null, null);

  private static final String TLS_REQUIRED = "this port requires TLS";

  private final List<Grant> grants;
  private final @Nullable Credentials peerCredentials;
  private final @Nullable ServerTls tls;
  private final AnonymousChannels peerChannels = new AnonymousChannels();
  private final AnonymousChannels respChannels = new AnonymousChannels();
  private final AnonymousChannels httpChannels = new AnonymousChannels();

  private AccessControl(
      List<Grant> grants, @Nullable Credentials peerCredentials, @Nullable ServerTls tls) {
    this.grants = grants;
    this.peerCredentials = peerCredentials;
    this.tls = tls;
  }

  /** Throws {@link IllegalArgumentException}, naming the file, if one is missing or invalid. */
  public static AccessControl load(Path credentialsDirectory, boolean isPlaintext) {
    var files = new CredentialFiles(credentialsDirectory);
    List<Grant> grants = new ArrayList<>();
    // Least privileged first: a secret that is in two files by mistake gets the lesser role.
    for (Role role : List.of(Role.READ, Role.WRITE, Role.ADMIN, Role.PEER)) {
      files.readSecrets(role).forEach(secret -> grants.add(new Grant(role, secret)));
    }
    return new AccessControl(
        List.copyOf(grants),
        Credentials.load(files, Role.PEER, isPlaintext),
        isPlaintext ? null : new ServerTls(files));
  }

  /** Records that a RESP or HTTP connection has presented a token, so it is no longer evicted. */
  public static void markAuthenticated(Channel channel, Role role) {
    channel.attr(NettyConnection.ROLE).set(role);
  }

  public boolean isOpen() {
    return grants.isEmpty();
  }

  /** Returns what this node proves to the nodes that it connects to; null if it is open. */
  public @Nullable Credentials getPeerCredentials() {
    return peerCredentials;
  }

  /** Returns the role of a client token, or {@code NONE}. The cluster secret is not a token. */
  public Role authenticateToken(@Nullable String token) {
    byte[] bytes = token == null ? new byte[0] : token.getBytes(UTF_8);
    for (Grant grant : grants) {
      if (grant.role() != Role.PEER && grant.secret().matches(bytes)) {
        return grant.role();
      }
    }
    return isOpen() ? Role.ADMIN : Role.NONE;
  }

  /** Adds TLS and the handshake to an accepted channel of the peer port, before other handlers. */
  public void securePeerChannel(Channel channel) {
    if (tls != null) {
      String reason =
          TLS_REQUIRED + " and a token; pass --credentials DIRECTORY, without --plaintext";
      tls.initializeChannel(channel, () -> Handshake.encodeRefusal(reason));
    }
    if (!isOpen()) {
      peerChannels.addChannel(channel);
      channel.pipeline().addLast(new ServerHandshake(grants));
    }
  }

  /** Adds TLS to an accepted channel of the RESP port, before other handlers. */
  public void secureRespChannel(Channel channel) {
    secureChannel(channel, respChannels, "-ERR " + TLS_REQUIRED + "\r\n");
  }

  /** Adds TLS to an accepted channel of the HTTP port, before other handlers. */
  public void secureHttpChannel(Channel channel) {
    secureChannel(
        channel,
        httpChannels,
        "HTTP/1.1 400 Bad Request\r\ncontent-type: application/json\r\nconnection: close\r\n\r\n"
            + ("{\"error\":\"" + TLS_REQUIRED + "; use https\"}"));
  }

  private void secureChannel(
      Channel channel, AnonymousChannels anonymous, String plaintextRefusal) {
    if (!isOpen()) {
      anonymous.addChannel(channel);
    }
    if (tls != null) {
      tls.initializeChannel(channel, () -> Unpooled.copiedBuffer(plaintextRefusal, UTF_8));
    }
  }

  /** Returns the signing layer over a datagram socket; null if this node is open. */
  public @Nullable DatagramAuthenticator createDatagramAuthenticator(
      DatagramSender socket, Scheduler scheduler) {
    List<Secret> secrets =
        grants.stream().filter(grant -> grant.role() == Role.PEER).map(Grant::secret).toList();
    return isOpen()
        ? null
        : new DatagramAuthenticator(secrets, socket, scheduler, new SecureRandom());
  }
}
