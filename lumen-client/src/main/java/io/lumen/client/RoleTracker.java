package io.lumen.client;

import io.lumen.protocol.Outcome;
import io.lumen.protocol.Role;
import io.lumen.security.Secret;
import io.netty.channel.Channel;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Knows whether a client's token may not write, before any write is answered. Under load, a node's
 * refusal can arrive after the deadline, or the records are never sent. Thread-safe.
 *
 * <p>Invariant: since {@link #readOnlyStartNanos}, every open connection of every worker has used
 * {@link #readOnlyToken}, so no node can have applied a write that began later.
 */
final class RoleTracker {
  private final Map<Channel, Secret> tokensByChannel = new HashMap<>();
  private @Nullable Secret readOnlyToken;
  private long readOnlyStartNanos;

  /** Call it before {@code channel} carries a request. */
  @SuppressWarnings("FutureReturnValueIgnored") // addListener returns the same future.
  synchronized void recordChannel(Channel channel, Secret token) {
    if (readOnlyToken != null && !readOnlyToken.equals(token)) {
      readOnlyToken = null;
    }
    tokensByChannel.put(channel, token);
    channel.closeFuture().addListener(closing -> removeChannel(channel));
  }

  private synchronized void removeChannel(Channel channel) {
    tokensByChannel.remove(channel);
  }

  /** Records the role that a node has reported on one of the open channels. */
  synchronized void recordRole(Role role) {
    if (role.includes(Role.WRITE)) {
      readOnlyToken = null;
    } else if (readOnlyToken == null && tokensByChannel.values().stream().distinct().count() == 1) {
      readOnlyToken = tokensByChannel.values().iterator().next();
      readOnlyStartNanos = System.nanoTime();
    }
  }

  /**
   * Throws if the role is why no record of the write that began at {@code startNanos} succeeded.
   */
  void checkWrite(long startNanos, Outcome... outcomes) {
    if (outcomes.length > 0
        && Arrays.stream(outcomes).allMatch(it -> it.isRefusal() || it == Outcome.TIMEOUT)
        && isReadOnlySince(startNanos)) {
      throw new AdminClient.RefusedException(
          "a write requires the role WRITE, but the token has the role READ");
    }
  }

  private synchronized boolean isReadOnlySince(long startNanos) {
    return readOnlyToken != null && startNanos - readOnlyStartNanos >= 0;
  }
}
