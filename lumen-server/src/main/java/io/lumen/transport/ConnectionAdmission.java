package io.lumen.transport;

import io.lumen.access.Port;
import io.lumen.membership.RateLimiter;
import io.lumen.network.Connection;
import io.lumen.network.ConnectionHandler;
import io.lumen.network.NettyConnection;
import io.lumen.network.Network;
import io.lumen.network.Scheduler;
import io.lumen.protocol.Frame;
import io.lumen.protocol.Role;
import io.netty.channel.Channel;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps established connections within the {@link DescriptorBudget}.
 *
 * <p>Not thread-safe: the event loop owns it. Only {@link #countHandshakes} is for any thread.
 */
public final class ConnectionAdmission {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionAdmission.class);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final DescriptorBudget budget;
  private final Scheduler scheduler;
  private final RateLimiter logLimiter;
  private final int[] clientCountsByPort = new int[DescriptorBudget.PORT_COUNT];
  private final AtomicInteger peerHandshakeCount = new AtomicInteger();
  private int inboundPeerCount;
  private int outboundPeerCount;

  public ConnectionAdmission(DescriptorBudget budget, Scheduler scheduler) {
    this.budget = budget;
    this.scheduler = scheduler;
    logLimiter = new RateLimiter(scheduler, LOG_INTERVAL_NANOS);
  }

  DescriptorBudget getBudget() {
    return budget;
  }

  /** Adds {@code delta} to the handshakes in progress on {@code port}. */
  void countHandshakes(Port port, int delta) {
    if (port == Port.PEER) {
      peerHandshakeCount.addAndGet(delta);
    }
  }

  public int getPeerHandshakeCount() {
    return peerHandshakeCount.get();
  }

  /** Counts an accepted channel until it closes; returns false if its share is used up. */
  boolean tryAdmit(Port port, Channel channel) {
    if (channel.attr(NettyConnection.ROLE).get() == Role.PEER) {
      if (!checkLimit("inbound peer", inboundPeerCount, budget.maxPeerCount())) {
        return false;
      }
      inboundPeerCount++;
      var _ = channel.closeFuture().addListener(_ -> inboundPeerCount--);
      return true;
    }
    int clientCount = clientCountsByPort[port.ordinal()];
    int limit = budget.getPortClientLimit(Arrays.stream(clientCountsByPort).sum() - clientCount);
    if (!checkLimit(port + " client", clientCount, limit)) {
      return false;
    }
    clientCountsByPort[port.ordinal()]++;
    var _ = channel.closeFuture().addListener(_ -> clientCountsByPort[port.ordinal()]--);
    return true;
  }

  /** Returns a view of {@code network} on which connections beyond the peers' share fail. */
  public Network limitNetwork(Network network) {
    return (address, handler) -> {
      if (checkLimit("outbound peer", outboundPeerCount, budget.maxPeerCount())) {
        outboundPeerCount++;
        network.connect(address, new CountedHandler(handler));
      } else {
        scheduler.execute(() -> handler.onClosed("too many connections: " + budget));
      }
    };
  }

  private boolean checkLimit(String kind, int connectionCount, int limit) {
    if (connectionCount >= limit && logLimiter.tryAcquire()) {
      LOG.warn(
          "Refusing {} connections; raise ulimit -n or add memory: connectionCount={}, descriptorLimit={}",
          kind,
          connectionCount,
          budget.descriptorLimit());
    }
    return connectionCount < limit;
  }

  private final class CountedHandler implements ConnectionHandler {
    private final ConnectionHandler delegate;

    CountedHandler(ConnectionHandler delegate) {
      this.delegate = delegate;
    }

    @Override
    public void onOpened(Connection connection) {
      delegate.onOpened(connection);
    }

    @Override
    public void onFrame(Frame frame) {
      delegate.onFrame(frame);
    }

    @Override
    public void onClosed(String reason) {
      outboundPeerCount--;
      delegate.onClosed(reason);
    }
  }
}
