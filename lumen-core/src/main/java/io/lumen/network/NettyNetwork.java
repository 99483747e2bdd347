package io.lumen.network;

import io.lumen.security.Credentials;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The TCP {@link Network} of one event loop, on epoll, or on JDK sockets where that does not load.
 * Connections are opened and authenticated on a second thread, and then move to the event loop.
 */
public final class NettyNetwork implements Network {
  private final EventLoop eventLoop;
  private final Scheduler scheduler;
  private final Scheduler handshakeScheduler;
  private final HostResolver resolver;
  private final Bootstrap bootstrap;
  private final @Nullable Credentials credentials;

  /**
   * Creates a network. Stop {@code handshakeLoop} before {@code eventLoop}.
   *
   * @param localAddress where connections leave from, or null for any address
   * @param credentials if not null, a connection opens only once both ends have authenticated
   */
  public NettyNetwork(
      EventLoop eventLoop,
      EventLoop handshakeLoop,
      @Nullable InetAddress localAddress,
      @Nullable Credentials credentials) {
    this.eventLoop = eventLoop;
    this.credentials = credentials;
    scheduler = new NettyScheduler(eventLoop);
    handshakeScheduler = new NettyScheduler(handshakeLoop);
    resolver = new HostResolver(handshakeLoop);
    bootstrap =
        new Bootstrap()
            .group(handshakeLoop)
            .disableResolver()
            .channelFactory(NettyNetwork::createChannel)
            .option(
                ChannelOption.CONNECT_TIMEOUT_MILLIS,
                (int) TimeUnit.NANOSECONDS.toMillis(CONNECT_TIMEOUT_NANOS));
    if (localAddress != null) {
      bootstrap.localAddress(localAddress, 0);
    }
  }

  /** Creates an unconnected socket for a loop of {@link #startEventLoop}. */
  public static Channel createChannel() {
    return Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
  }

  /** Creates an event loop, whose daemon thread starts with its first task. */
  public static EventLoop startEventLoop(String threadName) {
    return startEventLoop(threadName, 0);
  }

  /** The same; it runs its tasks after reading {@code maxSocketsPerTurn}, or all if that is 0. */
  public static EventLoop startEventLoop(String threadName, int maxSocketsPerTurn) {
    var threadFactory = new DefaultThreadFactory(threadName, true);
    var ioFactory =
        Epoll.isAvailable()
            ? HalfCloseEpollHandler.createFactory(maxSocketsPerTurn)
            : NioIoHandler.newFactory();
    return PollingEventLoop.create(threadFactory, ioFactory, null);
  }

  /** Creates the event loop of a node, on epoll. It uses the readers while it is saturated. */
  public static EventLoop startNodeEventLoop(
      String threadName, ReaderPool readers, SaturationDetector detector) {
    if (readers.getThreadCount() == 1) {
      return startEventLoop(threadName, NODE_SOCKETS_PER_TURN);
    }
    IoHandlerFactory epoll = HalfCloseEpollHandler.createFactory(NODE_SOCKETS_PER_TURN);
    return PollingEventLoop.create(
        new DefaultThreadFactory(threadName, true),
        executor -> new ParallelInputHandler(epoll.newHandler(executor), readers, detector),
        detector);
  }

  /** Closes the loop's channels, and waits for its thread to end. */
  public static void stopEventLoop(EventLoop eventLoop) {
    eventLoop.parent().shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  /**
   * Makes the channel carry frames to and from {@code handler}. Only an accepted channel has a
   * {@code budget}.
   */
  public static void initializeChannel(
      Channel channel, ConnectionHandler handler, ClientBufferLimiter.@Nullable Budget budget) {
    channel.pipeline().addLast(new NettyConnection(channel, handler, budget));
  }

  @Override
  public void connect(Address address, ConnectionHandler handler) {
    handshakeScheduler.execute(
        () ->
            resolver.resolveHost(
                address.host(),
                addresses -> {
                  // In a fixed order, a node that accepts but never answers would hide the others.
                  List<InetAddress> targets = new ArrayList<>(addresses);
                  Collections.shuffle(targets);
                  connectToNext(
                      targets.iterator(),
                      address.port(),
                      handler,
                      "unknown host " + address.host());
                }));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The listener handles the failure.
  private void connectToNext(
      Iterator<InetAddress> targets, int port, ConnectionHandler handler, String lastFailure) {
    if (!targets.hasNext()) {
      scheduler.execute(() -> handler.onClosed(lastFailure));
      return;
    }
    var initializer =
        new ChannelInitializer<Channel>() {
          @Override
          protected void initChannel(Channel channel) {
            addHandshakes(channel, handler);
          }
        };
    ChannelFuture future =
        bootstrap.clone().handler(initializer).connect(new InetSocketAddress(targets.next(), port));
    long startNanos = handshakeScheduler.getNanos();
    future.addListener(
        connecting -> {
          if (connecting.isSuccess()) {
            future
                .channel()
                .attr(NettyConnection.CONNECT_NANOS)
                .set(handshakeScheduler.getNanos() - startNanos);
          } else {
            String failure = String.valueOf(connecting.cause().getMessage());
            handshakeScheduler.execute(() -> connectToNext(targets, port, handler, failure));
          }
        });
  }

  private void addHandshakes(Channel channel, ConnectionHandler handler) {
    if (credentials != null) {
      DeadConnectionDetector.watchHandshake(channel);
      credentials.initializeChannel(channel);
    }
    Runnable onMoved =
        () -> {
          DeadConnectionDetector.watchChannel(
              channel, DeadConnectionDetector.LINK_RETRANSMIT_LIMIT);
          initializeChannel(channel, handler, null);
          if (credentials != null) {
            credentials.reportEstablishedChannel(channel);
          }
        };
    channel
        .pipeline()
        .addLast(
            new ChannelHandoff(
                eventLoop,
                onMoved,
                failure -> handler.onClosed(String.valueOf(failure.getMessage()))));
  }
}
