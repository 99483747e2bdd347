package io.lumen.network;

import io.netty.channel.Channel;
import java.util.ArrayDeque;

/**
 * The channels whose output waits for the next poll of a saturated event loop. The loop then
 * encrypts and sends it while the workers process input. Only the event loop uses it.
 */
final class DeferredFlushes {
  private final ArrayDeque<Channel> channels = new ArrayDeque<>();
  private boolean isEnabled;

  void setEnabled(boolean enabled) {
    isEnabled = enabled;
  }

  boolean isEmpty() {
    return channels.isEmpty();
  }

  /** Returns false if the caller must flush the channel itself. */
  boolean tryDeferFlush(Channel channel) {
    if (isEnabled && !channel.equals(channels.peekLast())) {
      channels.add(channel);
    }
    return isEnabled;
  }

  void flushChannels() {
    for (Channel channel; (channel = channels.poll()) != null; ) {
      channel.flush();
    }
  }
}
