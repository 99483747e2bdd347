package io.lumen.transport;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.io.IOException;
import java.util.function.Consumer;

/** Opens a node's TCP ports on its event loop. */
public final class TcpListeners {
  private final EventLoop eventLoop;
  private final String host;

  public TcpListeners(EventLoop eventLoop, String host) {
    this.eventLoop = eventLoop;
    this.host = host;
  }

  /** Binds a port, from a thread other than the event loop, and returns the listening channel. */
  public Channel listen(int port, Consumer<Channel> initializer) throws IOException {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoop)
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    initializer.accept(channel);
                  }
                })
            .bind(host, port)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "Cannot listen on %s:%d: %s".formatted(host, port, binding.cause().getMessage()),
          binding.cause());
    }
    return binding.channel();
  }
}
