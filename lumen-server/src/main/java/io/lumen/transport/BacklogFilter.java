package io.lumen.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.access.Port;
import io.lumen.network.Link;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;

/**
 * Skips TLS handshakes that would finish after their client's timeout.
 *
 * <p>The kernel's backlog is first in, first out. Once its wait reaches the clients' timeout, every
 * handshake is wasted, and their retries keep it so. A stream of abandoned connections shows how
 * long clients wait; those that have used three quarters of that time are skipped too. Occasional
 * ones, such as health checks during a pause, cause no other connection to be skipped. See
 * journal/decisions/handshake-thread.md.
 *
 * <p>Not thread-safe: the handshake thread owns it.
 */
final class BacklogFilter {
  private static final int TCP_ESTABLISHED = 1;

  /** An earlier close is a port check, or a client that has only closed its sending side. */
  private static final long MIN_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);

  /**
   * This many abandoned connections, arriving within {@link #WINDOW_NANOS}, show an overload. It is
   * far above any rate of health checks, and far below one core's rate of handshakes.
   */
  private static final int MIN_ABANDONED_COUNT = 32;

  private static final long WINDOW_NANOS = MILLISECONDS.toNanos(500);

  /** The timeout of a link is known. */
  private static final long MAX_PEER_WAIT_NANOS = Link.REQUEST_TIMEOUT_NANOS / 10 * 9;

  private long windowEndNanos = Long.MIN_VALUE;
  private int abandonedCount;

  /** Connections that arrived before this time are skipped. */
  private long cutoffNanos = Long.MIN_VALUE;

  /** Returns whether to close a channel that has just been accepted on {@code port}. */
  boolean shouldSkip(Port port, EpollSocketChannel channel, long nowNanos) {
    EpollTcpInfo info = channel.tcpInfo();
    boolean isAbandoned = info.state() != TCP_ESTABLISHED;
    long waitNanos = MILLISECONDS.toNanos(info.lastDataRecv());
    // On the peer port, the kernel probes during a pause would look like clients that timed out.
    return port == Port.PEER
        ? isAbandoned || waitNanos > MAX_PEER_WAIT_NANOS
        : shouldSkip(isAbandoned, waitNanos, nowNanos);
  }

  boolean shouldSkip(boolean isAbandoned, long waitNanos, long nowNanos) {
    long arrivalNanos = nowNanos - waitNanos;
    if (!isAbandoned || waitNanos < MIN_TIMEOUT_NANOS) {
      return arrivalNanos < cutoffNanos;
    }
    if (arrivalNanos > windowEndNanos) {
      windowEndNanos = arrivalNanos + WINDOW_NANOS;
      abandonedCount = 0;
    }
    if (++abandonedCount >= MIN_ABANDONED_COUNT) {
      cutoffNanos = nowNanos - waitNanos / 4 * 3;
    }
    return true;
  }
}
