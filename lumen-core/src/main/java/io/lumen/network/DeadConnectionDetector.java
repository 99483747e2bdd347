package io.lumen.network;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.socket.nio.NioChannelOption;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import jdk.net.ExtendedSocketOptions;

/**
 * Closes a connection whose remote kernel has stopped acknowledging, as after a firewall has
 * forgotten it or the machine has vanished. A paused process keeps its connection, because its
 * kernel still answers window probes. {@code TCP_USER_TIMEOUT} cannot tell the two apart; see
 * journal/decisions/dead-connections.md.
 *
 * <p>It polls {@code TCP_INFO} only while output is unacknowledged. TCP keepalive covers idle
 * connections, and is all that JDK sockets offer.
 */
public final class DeadConnectionDetector extends ChannelOutboundHandlerAdapter {
  /** About 1.5 s with Linux's minimum retransmission timeout, and longer on a slow path. */
  public static final int LINK_RETRANSMIT_LIMIT = 3;

  /** About 25 s: a stock client may not repeat its requests on a new connection. */
  public static final int STOCK_CLIENT_RETRANSMIT_LIMIT = 7;

  private static final int HANDSHAKE_KEEPALIVE_SECONDS = 1;
  private static final int KEEPALIVE_IDLE_SECONDS = 15;
  private static final int KEEPALIVE_INTERVAL_SECONDS = 2;
  private static final int KEEPALIVE_PROBE_COUNT = 5;
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** No limit is reached this soon after a flush, so a healthy connection is polled less often. */
  static final long FIRST_CHECK_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EpollSocketChannel socket;
  private final Scheduler scheduler;
  private final int retransmitLimit;
  private boolean isCheckScheduled;

  private DeadConnectionDetector(EpollSocketChannel socket, int retransmitLimit) {
    this.socket = socket;
    this.retransmitLimit = retransmitLimit;
    scheduler = new NettyScheduler(socket.eventLoop());
  }

  /**
   * Watches a channel until {@link #watchChannel}. A link cannot send its own keepalive during the
   * TLS handshake, and would not notice that the remote machine has restarted.
   */
  public static void watchHandshake(Channel channel) {
    enableKeepalive(channel, HANDSHAKE_KEEPALIVE_SECONDS, HANDSHAKE_KEEPALIVE_SECONDS);
  }

  /** Starts to watch a connected channel. Call it on the event loop that keeps the channel. */
  public static void watchChannel(Channel channel, int retransmitLimit) {
    enableKeepalive(channel, KEEPALIVE_IDLE_SECONDS, KEEPALIVE_INTERVAL_SECONDS);
    if (channel instanceof EpollSocketChannel socket) {
      socket.pipeline().addFirst(new DeadConnectionDetector(socket, retransmitLimit));
    }
  }

  private static void enableKeepalive(Channel channel, int idleSeconds, int intervalSeconds) {
    ChannelConfig config = channel.config();
    config.setOption(ChannelOption.SO_KEEPALIVE, true);
    if (channel instanceof EpollSocketChannel socket) {
      socket
          .config()
          .setTcpKeepIdle(idleSeconds)
          .setTcpKeepIntvl(intervalSeconds)
          .setTcpKeepCnt(KEEPALIVE_PROBE_COUNT);
    } else {
      config.setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), idleSeconds);
      config.setOption(
          NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL), intervalSeconds);
      config.setOption(
          NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT), KEEPALIVE_PROBE_COUNT);
    }
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    context.flush();
    if (!isCheckScheduled) {
      scheduleCheck(context, FIRST_CHECK_DELAY_NANOS);
    }
  }

  private void scheduleCheck(ChannelHandlerContext context, long delayNanos) {
    isCheckScheduled = true;
    scheduler.schedule(delayNanos, () -> checkAcknowledgements(context));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed close needs no handling.
  private void checkAcknowledgements(ChannelHandlerContext context) {
    isCheckScheduled = false;
    if (!socket.isActive()) {
      return;
    }
    EpollTcpInfo info = socket.tcpInfo();
    // The kernel resets both counters when the remote kernel answers.
    int unansweredCount = Math.max(info.retransmits(), info.probes());
    if (unansweredCount >= retransmitLimit) {
      // A reset discards the unsent bytes, which would be stale if the path came back.
      socket.config().setSoLinger(0);
      context.fireExceptionCaught(
          new IOException("no acknowledgement after " + unansweredCount + " retransmissions"));
      context.close();
    } else if (unansweredCount > 0) {
      scheduleCheck(context, CHECK_INTERVAL_NANOS);
    } else if (info.unacked() > 0 || info.backoff() > 0) {
      scheduleCheck(context, FIRST_CHECK_DELAY_NANOS);
    }
  }
}
