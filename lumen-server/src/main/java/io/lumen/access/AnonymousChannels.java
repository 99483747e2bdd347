package io.lumen.access;

import io.lumen.network.NettyConnection;
import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the number and the age of the connections of one port that have proved no role. At the
 * bound the oldest one is closed, not the newest refused, so idle connections cannot lock out a
 * client that has a token.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A close needs no further handling.
final class AnonymousChannels {
  /** Long enough to paste a token into redis-cli or the status page. */
  private static final int TIMEOUT_SECONDS = 30;

  /** An unfinished TLS handshake holds up to about 64 KiB, and there are three ports. */
  private static final int MAX_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() >> 20, 32, 1_024);

  /** The newest open channels, some of which have authenticated since. Event loop only. */
  private final SequencedSet<Channel> channels = new LinkedHashSet<>();

  void addChannel(Channel channel) {
    channels.add(channel);
    Future<?> timeout =
        channel
            .eventLoop()
            .schedule(() -> closeIfAnonymous(channel), TIMEOUT_SECONDS, TimeUnit.SECONDS);
    channel
        .closeFuture()
        .addListener(
            closed -> {
              channels.remove(channel);
              timeout.cancel(false);
            });
    if (channels.size() > MAX_COUNT) {
      channels.removeIf(AnonymousChannels::isAuthenticated);
    }
    if (channels.size() > MAX_COUNT) {
      channels.removeFirst().close();
    }
  }

  private static void closeIfAnonymous(Channel channel) {
    if (!isAuthenticated(channel)) {
      channel.close();
    }
  }

  private static boolean isAuthenticated(Channel channel) {
    return channel.attr(NettyConnection.ROLE).get() != null;
  }
}
