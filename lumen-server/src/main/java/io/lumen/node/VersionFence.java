package io.lumen.node;

import io.lumen.membership.RateLimiter;
import io.lumen.peer.Call;
import io.lumen.peer.NodeContext;
import io.lumen.protocol.Hello;
import io.lumen.protocol.Versions;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses the clients and nodes that share no protocol version, or lack the ring's feature level.
 */
final class VersionFence {
  private static final Logger LOG = LoggerFactory.getLogger(VersionFence.class);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final NodeContext context;
  private final RateLimiter logLimiter;

  VersionFence(NodeContext context) {
    this.context = context;
    logLimiter = new RateLimiter(context.scheduler, LOG_INTERVAL_NANOS);
  }

  boolean isCompatible(Hello remote) {
    return context.getVersions().isCompatibleWith(remote.versions());
  }

  /** Answers an incompatible handshake so that its sender can report both versions. */
  void refuseHandshake(Call call, Hello own, Hello remote) {
    String remoteName =
        remote.diskId() == 0
            ? "the client"
            : "the peer with disk ID %016x".formatted(remote.diskId());
    String mismatch = own.versions().describeMismatch("the node", remote.versions(), remoteName);
    if (logLimiter.tryAcquire()) {
      LOG.error("Refused a connection: {}", mismatch);
    }
    if (remote.versions().equals(Versions.PROTOCOL_1)) {
      // Protocol 1 does not read the versions in a reply, but shows the text of a refusal.
      call.refuse(mismatch);
    } else {
      call.reply(own.encode());
    }
  }
}
