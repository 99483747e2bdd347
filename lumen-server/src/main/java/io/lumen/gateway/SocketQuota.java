package io.lumen.gateway;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;

/**
 * A node-wide limit on the kernel's socket buffers, which cgroup v2 counts as the node's memory.
 * See journal/decisions/resource-plan.md.
 *
 * <p>Each socket has buffers of a fixed size, which are charged only while they can stay full: the
 * receive buffer while the node does not read, and the send buffer while the client does not. A
 * quarter of the limit enlarges the receive buffers, by less for each further connection.
 */
final class SocketQuota {
  /** TCP's initial window. A smaller buffer drops packets, at 200 ms for each retransmission. */
  private static final int MIN_RECEIVE_BYTES = 64 << 10;

  private static final int MAX_EXTRA_RECEIVE_BYTES = 1 << 20;

  /** A connection gets this part of the extra bytes that are left. */
  private static final int EXTRA_SHARE_DIVISOR = 64;

  private static final long MAX_UNSENT_BYTES = 32 << 10;

  /** The kernel takes one more segment while it is below {@link #MAX_UNSENT_BYTES}. */
  private static final long SEND_BYTES = MAX_UNSENT_BYTES + (64 << 10);

  private long freeExtraBytes;
  private long freeBytes;

  SocketQuota(long limitBytes) {
    freeExtraBytes = limitBytes / 4;
    freeBytes = limitBytes - freeExtraBytes;
  }

  /** One socket's buffers. */
  final class Share {
    private final int extraBytes;
    private long chargedBytes;

    Share(Channel channel) {
      extraBytes = (int) Math.min(MAX_EXTRA_RECEIVE_BYTES, freeExtraBytes / EXTRA_SHARE_DIVISOR);
      freeExtraBytes -= extraBytes;
      // Linux doubles the value, and counts its own overhead within the result.
      channel.config().setOption(ChannelOption.SO_RCVBUF, (MIN_RECEIVE_BYTES + extraBytes) / 2);
      channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_BYTES);
    }

    /** Returns false, and changes nothing, if the buffers of this state exceed the limit. */
    boolean tryCharge(boolean isInputPaused, boolean isOutputBlocked) {
      long byteCount = (isInputPaused ? MIN_RECEIVE_BYTES : 0) + (isOutputBlocked ? SEND_BYTES : 0);
      if (byteCount - chargedBytes > freeBytes) {
        return false;
      }
      freeBytes -= byteCount - chargedBytes;
      chargedBytes = byteCount;
      return true;
    }

    /** The share must not be used afterwards. */
    void release() {
      freeBytes += chargedBytes;
      freeExtraBytes += extraBytes;
    }
  }
}
