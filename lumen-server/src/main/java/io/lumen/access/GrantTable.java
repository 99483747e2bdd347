package io.lumen.access;

import static java.util.Objects.requireNonNull;

import io.lumen.audit.AuditLog;
import io.lumen.audit.ConnectionAudit;
import io.lumen.network.NettyConnection;
import io.lumen.protocol.Role;
import io.lumen.security.Reauthentication;
import io.lumen.security.Secret;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.net.SocketAddress;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The secrets that a node accepts, and the connections that have proven one. Thread-safe.
 *
 * <p>Invariant: a watched channel is closed once its secret no longer grants its role and
 * principal. A node moves the connections that it has opened to its first cluster secret, so a
 * rotation closes none.
 */
final class GrantTable {
  private static final Logger LOG = LoggerFactory.getLogger(GrantTable.class);
  private static final AttributeKey<Grant> GRANT = AttributeKey.valueOf(GrantTable.class, "grant");

  private final Set<Channel> watchedChannels = ConcurrentHashMap.newKeySet();
  private final AtomicLong rejectionCount = new AtomicLong();
  private final AtomicLong staleRejectionCount = new AtomicLong();
  private volatile @Nullable RejectedAttempt lastRejection;
  private volatile GrantIndex index = GrantIndex.EMPTY;

  /** The result of {@link #countExpiredGrants} at the last {@link #closeExpiredChannels}. */
  private volatile long expiredCount;

  /** A node logs this as the detail of its problem. */
  record RejectedAttempt(
      Rejection reason, String principal, SocketAddress remoteAddress, SocketAddress localAddress) {
    @Override
    public String toString() {
      return "reason=%s, principal=%s, remoteAddress=%s, localAddress=%s"
          .formatted(reason, principal, remoteAddress, localAddress);
    }
  }

  /** Of two grants with the same secret, the first applies. */
  GrantTable(List<Grant> grants) {
    replaceGrants(grants);
  }

  void replaceGrants(List<Grant> newGrants) {
    index = index.withGrants(newGrants);
    closeRevokedChannels();
    watchedChannels.forEach(GrantTable::proveFirstSecret);
  }

  /** Closes the connections of the tokens that have expired since the last call. */
  void closeExpiredChannels() {
    if (countExpiredGrants() != expiredCount) {
      closeRevokedChannels();
    }
  }

  private long countExpiredGrants() {
    return index.grants.stream().filter(Grant::isExpired).count();
  }

  private void closeRevokedChannels() {
    expiredCount = countExpiredGrants();
    List<Channel> revokedChannels = watchedChannels.stream().filter(this::isRevoked).toList();
    revokedChannels.forEach(GrantTable::closeChannel);
    if (!revokedChannels.isEmpty()) {
      LOG.info(
          "Closed the connections of removed tokens and secrets, or of expired tokens: connectionCount={}",
          revokedChannels.size());
    }
  }

  GrantIndex getIndex() {
    return index;
  }

  List<Secret> getClusterSecrets() {
    return index.clusterSecrets;
  }

  /**
   * Gives the channel the grant that it has proven, or counts a rejection. It audits either.
   *
   * @param grant from {@link #getIndex}; null if the channel has proven none
   * @param username null if the client has sent none
   * @return null after success
   */
  @Nullable Rejection authenticateChannel(
      Channel channel, @Nullable Grant grant, @Nullable String username) {
    Rejection rejection = grant == null ? Rejection.INVALID_TOKEN : findRejection(grant, username);
    String principal = grant == null ? AuditLog.ANONYMOUS : grant.getPrincipal();
    ConnectionAudit audit = ConnectionAudit.forChannel(channel);
    if (rejection != null) {
      audit.logAuthenticationFailure(principal, rejection.name());
      lastRejection =
          new RejectedAttempt(
              rejection, principal, channel.remoteAddress(), channel.localAddress());
      if (rejection == Rejection.REVOKED_TOKEN || rejection == Rejection.EXPIRED_TOKEN) {
        staleRejectionCount.incrementAndGet();
      }
      rejectionCount.incrementAndGet();
      return rejection;
    }
    audit.logAuthentication(principal);
    channel.attr(NettyConnection.ROLE).set(requireNonNull(grant).role());
    channel.attr(GRANT).set(grant);
    // A concurrent replacement may have inspected the channel before it had this grant.
    if (watchedChannels.contains(channel) && isRevoked(channel)) {
      closeChannel(channel);
    }
    return null;
  }

  private @Nullable Rejection findRejection(Grant grant, @Nullable String username) {
    if (index.isRevoked(grant)) {
      return Rejection.REVOKED_TOKEN;
    } else if (grant.isExpired()) {
      return Rejection.EXPIRED_TOKEN;
    }
    return grant.acceptsUsername(username) ? null : Rejection.WRONG_USERNAME;
  }

  void watchChannel(Channel channel) {
    watchedChannels.add(channel);
    channel.closeFuture().addListener(_ -> watchedChannels.remove(channel));
    if (isRevoked(channel)) {
      closeChannel(channel);
    }
  }

  void watchOutboundChannel(Channel channel, Secret clusterSecret) {
    Consumer<Secret> grantSetter = secret -> channel.attr(GRANT).set(new Grant(Role.PEER, secret));
    grantSetter.accept(clusterSecret);
    Supplier<Secret> firstSecret = () -> getClusterSecrets().getFirst();
    var client = new Reauthentication.Client(channel, clusterSecret, firstSecret, grantSetter);
    channel.attr(Reauthentication.KEY).set(client);
    watchChannel(channel);
    // The first secret may have changed during the handshake.
    proveFirstSecret(channel);
  }

  private static void proveFirstSecret(Channel channel) {
    if (channel.attr(Reauthentication.KEY).get() instanceof Reauthentication.Client client) {
      channel.eventLoop().execute(client::proveCurrentSecret);
    }
  }

  /** Lets the node that has opened {@code channel} prove another cluster secret. */
  void allowReauthentication(Channel channel) {
    var server = new Reauthentication.Server(channel, it -> authenticatePeer(channel, it));
    channel.attr(Reauthentication.KEY).set(server);
  }

  private @Nullable Secret authenticatePeer(Channel channel, Predicate<Secret> isProven) {
    Grant proven = index.findByProof(isProven);
    Grant grant = proven != null && proven.role() == Role.PEER ? proven : null;
    return authenticateChannel(channel, grant, null) == null
        ? requireNonNull(grant).secret()
        : null;
  }

  long getRejectionCount() {
    return rejectionCount.get();
  }

  /** Returns the part of {@link #getRejectionCount} whose token was revoked or has expired. */
  long getStaleRejectionCount() {
    return staleRejectionCount.get();
  }

  @Nullable RejectedAttempt getLastRejection() {
    return lastRejection;
  }

  private boolean isRevoked(Channel channel) {
    Grant grant = channel.attr(GRANT).get();
    if (grant == null) {
      return false;
    }
    Grant current = index.findByDigest(grant.secret().computeDigest());
    return current == null
        || !current.hasSameIdentity(grant)
        || findRejection(current, null) != null;
  }

  /** Bypasses TLS, which would go on reading while it waits to send its close_notify. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failed close needs no handling.
  private static void closeChannel(Channel channel) {
    var firstContext = channel.pipeline().firstContext();
    (firstContext == null ? channel : firstContext).close();
  }
}
