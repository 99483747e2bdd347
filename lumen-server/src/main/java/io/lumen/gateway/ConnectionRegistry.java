package io.lumen.gateway;

import io.netty.channel.Channel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The open connections of one port, for an orderly stop of the node. Event loop only. */
public final class ConnectionRegistry {
  private final Map<Channel, Runnable> endActionsByChannel = new HashMap<>();
  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
  private boolean isStopping;

  /** Registers {@code channel} until it closes. {@code endAction} begins its orderly end. */
  @SuppressWarnings("FutureReturnValueIgnored") // The listener's future is the close future.
  public void addConnection(Channel channel, Runnable endAction) {
    endActionsByChannel.put(channel, endAction);
    channel
        .closeFuture()
        .addListener(
            _ -> {
              endActionsByChannel.remove(channel);
              completeIfEnded();
            });
    if (isStopping) {
      endAction.run();
    }
  }

  public int getConnectionCount() {
    return endActionsByChannel.size();
  }

  /** Ends the present and all later connections. The future completes once none is open. */
  public CompletableFuture<Boolean> endConnections() {
    isStopping = true;
    List.copyOf(endActionsByChannel.values()).forEach(Runnable::run);
    completeIfEnded();
    return ended;
  }

  private void completeIfEnded() {
    if (isStopping && endActionsByChannel.isEmpty()) {
      ended.complete(true);
    }
  }
}
