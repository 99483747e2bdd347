package io.lumen.access;

import io.lumen.network.NettyConnection;
import io.lumen.protocol.Role;
import io.lumen.security.Reauthentication;
import io.lumen.security.Secret;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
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
 * <p>Invariant: a watched channel is closed once its secret no longer grants its role. A node moves
 * the connections that it has opened to its first cluster secret, so a rotation closes none.
 */
final class GrantTable {
  private static final Logger LOG = LoggerFactory.getLogger(GrantTable.class);
  private static final AttributeKey<Grant> GRANT = AttributeKey.valueOf(GrantTable.class, "grant");

  private final Set<Channel> watchedChannels = ConcurrentHashMap.newKeySet();
  private final AtomicLong rejectionCount = new AtomicLong();
  private volatile String lastRejection = "";
  private volatile List<Grant> grants = List.of();
  private volatile List<Secret> clusterSecrets = List.of();

  /** Of two grants with the same secret, the first applies. */
  GrantTable(List<Grant> grants) {
    replaceGrants(grants);
  }

  void replaceGrants(List<Grant> newGrants) {
    grants = List.copyOf(newGrants);
    clusterSecrets =
        newGrants.stream().filter(grant -> grant.role() == Role.PEER).map(Grant::secret).toList();
    List<Channel> revokedChannels = watchedChannels.stream().filter(this::isRevoked).toList();
    revokedChannels.forEach(GrantTable::closeChannel);
    if (!revokedChannels.isEmpty()) {
      LOG.info(
          "Closed the connections of removed tokens and secrets: connectionCount={}",
          revokedChannels.size());
    }
    watchedChannels.forEach(GrantTable::proveFirstSecret);
  }

  List<Secret> getClusterSecrets() {
    return clusterSecrets;
  }

  /** Gives the channel the first grant that it has proven, or counts a rejection. */
  @Nullable Grant authenticateChannel(Channel channel, Predicate<Grant> isProven) {
    Grant grant = findGrant(isProven);
    if (grant == null) {
      lastRejection =
          "remoteAddress=%s, localAddress=%s"
              .formatted(channel.remoteAddress(), channel.localAddress());
      rejectionCount.incrementAndGet();
      return null;
    }
    channel.attr(NettyConnection.ROLE).set(grant.role());
    channel.attr(GRANT).set(grant);
    // A concurrent replacement may have inspected the channel before it had this grant.
    if (watchedChannels.contains(channel) && isRevoked(channel)) {
      closeChannel(channel);
    }
    return grant;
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
    Supplier<Secret> firstSecret = () -> clusterSecrets.getFirst();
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
    Grant grant =
        authenticateChannel(channel, it -> it.role() == Role.PEER && isProven.test(it.secret()));
    return grant == null ? null : grant.secret();
  }

  long getRejectionCount() {
    return rejectionCount.get();
  }

  /** Returns the addresses of the connection that was rejected last. */
  String getLastRejection() {
    return lastRejection;
  }

  private boolean isRevoked(Channel channel) {
    Grant grant = channel.attr(GRANT).get();
    return grant != null
        && !grant.equals(findGrant(candidate -> candidate.secret().equals(grant.secret())));
  }

  private @Nullable Grant findGrant(Predicate<Grant> predicate) {
    for (Grant grant : grants) {
      if (predicate.test(grant)) {
        return grant;
      }
    }
    return null;
  }

  /** Bypasses TLS, which would go on reading while it waits to send its close_notify. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failed close needs no handling.
  private static void closeChannel(Channel channel) {
    var firstContext = channel.pipeline().firstContext();
    (firstContext == null ? channel : firstContext).close();
  }
}
