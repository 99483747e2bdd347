package io.lumen.transport;

import io.lumen.access.AccessControl;
import io.lumen.access.Port;
import io.lumen.network.ChannelHandoff;
import io.lumen.network.DeadConnectionDetector;
import io.lumen.network.NettyNetwork;
import io.lumen.network.NettyScheduler;
import io.lumen.network.Scheduler;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Opens a node's TCP ports. The handshake thread accepts connections and runs their handshakes;
 * each connection then moves to the event loop for good. See journal/decisions/handshake-thread.md.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends the connection.
public final class TcpListeners {
  private final EventLoop eventLoop;
  private final EventLoop handshakeLoop;
  private final Scheduler handshakeScheduler;
  private final InetAddress bindAddress;
  private final AccessControl access;
  private final ConnectionAdmission admission;
  private final List<Channel> listeners = new ArrayList<>();

  public TcpListeners(
      EventLoop eventLoop,
      EventLoop handshakeLoop,
      InetAddress bindAddress,
      AccessControl access,
      ConnectionAdmission admission) {
    this.eventLoop = eventLoop;
    this.handshakeLoop = handshakeLoop;
    this.bindAddress = bindAddress;
    this.access = access;
    this.admission = admission;
    handshakeScheduler = new NettyScheduler(handshakeLoop);
  }

  /**
   * Binds a port, from a thread other than the two loops. {@code initializer} adds the protocol's
   * handlers to each admitted channel, on the event loop. Closing the returned channel refuses
   * further connections.
   */
  public Channel listen(Port port, int portNumber, Consumer<Channel> initializer)
      throws IOException {
    return listen(port, portNumber, initializer, null);
  }

  /**
   * The same for a port that also serves RESP, unless {@code respInitializer} is null. Such a
   * client counts as one of the RESP port.
   */
  public Channel listen(
      Port port,
      int portNumber,
      Consumer<Channel> initializer,
      @Nullable Consumer<Channel> respInitializer)
      throws IOException {
    var listener = new EpollServerSocketChannel();
    var anonymous =
        new AnonymousChannels(
            handshakeScheduler,
            admission.getBudget().maxAnonymousCount(),
            listener.config()::setAutoRead);
    var backlog = new BacklogFilter();
    ChannelFuture binding =
        new ServerBootstrap()
            .group(handshakeLoop)
            .channelFactory(() -> listener)
            .option(ChannelOption.SO_REUSEADDR, true)
            // A client that closes its sending side, as netcat does, still gets its replies.
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, port != Port.PEER)
            .childHandler(
                new ChannelInitializer<EpollSocketChannel>() {
                  @Override
                  protected void initChannel(EpollSocketChannel channel) {
                    if (access.usesTls()
                        && backlog.shouldSkip(port, channel, handshakeScheduler.getNanos())) {
                      channel.close();
                    } else {
                      startHandshake(port, channel, anonymous, initializer, respInitializer);
                    }
                  }
                })
            .bind(bindAddress, portNumber)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "Cannot listen on %s:%d: %s"
              .formatted(bindAddress.getHostAddress(), portNumber, binding.cause().getMessage()),
          binding.cause());
    }
    listeners.add(listener);
    return listener;
  }

  /**
   * Closes every port, and only then stops {@code handshakeLoop}, which rejects an accepted channel
   * once its shutdown has begun. Blocks, so call it from a thread other than the two loops.
   */
  public void stopHandshakeLoop() {
    listeners.forEach(listener -> listener.close().awaitUninterruptibly());
    NettyNetwork.stopEventLoop(handshakeLoop);
  }

  private void startHandshake(
      Port port,
      Channel channel,
      AnonymousChannels anonymous,
      Consumer<Channel> initializer,
      @Nullable Consumer<Channel> respInitializer) {
    Runnable removal = () -> handshakeScheduler.execute(() -> anonymous.removeChannel(channel));
    channel.closeFuture().addListener(_ -> removal.run());
    anonymous.addChannel(channel);
    access.secureChannel(port, channel);
    var detector = new ProtocolDetector();
    if (respInitializer != null) {
      channel.pipeline().addLast(detector);
    }
    admission.countHandshakes(port, 1);
    Runnable onMoved =
        () -> {
          admission.countHandshakes(port, -1);
          Port protocol = detector.isResp() ? Port.RESP : port;
          if (!admission.tryAdmit(protocol, channel)) {
            channel.pipeline().addLast(new Refuser(protocol));
            return;
          }
          if (access.isOpen()) {
            removal.run();
          }
          DeadConnectionDetector.watchChannel(
              channel,
              port == Port.PEER
                  ? DeadConnectionDetector.LINK_RETRANSMIT_LIMIT
                  : DeadConnectionDetector.STOCK_CLIENT_RETRANSMIT_LIMIT);
          if (respInitializer != null && detector.isResp()) {
            access.attachAudit(protocol, channel);
            respInitializer.accept(channel);
          } else {
            initializer.accept(channel);
          }
          access.closeOnRevocation(protocol, channel);
        };
    channel
        .pipeline()
        .addLast(new ChannelHandoff(eventLoop, onMoved, _ -> admission.countHandshakes(port, -1)));
  }

  private static final class Refuser extends ChannelInboundHandlerAdapter {
    private final Port port;

    Refuser(Port port) {
      this.port = port;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      context.writeAndFlush(port.encodeLimitRefusal()).addListener(ChannelFutureListener.CLOSE);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      context.close();
    }
  }
}
