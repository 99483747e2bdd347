package io.lumen.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.access.AccessControl;
import io.lumen.access.DatagramAuthenticator;
import io.lumen.membership.DatagramSender;
import io.lumen.membership.KernelProbe;
import io.lumen.network.Address;
import io.lumen.network.HostResolver;
import io.lumen.network.NettyScheduler;
import io.lumen.network.Scheduler;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.DatagramPacket;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The heartbeat thread, with the UDP socket on the peer port and the kernel probes. */
public final class HeartbeatThread implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HeartbeatThread.class);
  private static final int RECEIVE_BUFFER_BYTES = 1 << 20;

  /**
   * A probe stays connected for this part of its timeout. A proxy accepts for a dead node too, but
   * then closes the connection, which a paused node cannot do.
   */
  private static final int PROBE_HOLD_DIVISOR = 20;

  private static final String REFUSED_ERROR_TEXT = "error(-111)"; // ECONNREFUSED
  private static final Comparator<KernelProbe.Result> RESULT_PRECEDENCE =
      Comparator.comparingInt(
          List.of(
                  KernelProbe.Result.ACCEPTED,
                  KernelProbe.Result.SILENT,
                  KernelProbe.Result.REFUSED)
              ::indexOf);

  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("lumen-heartbeat"), EpollIoHandler.newFactory());
  private final Scheduler scheduler = new NettyScheduler(group.next());
  private final HostResolver resolver = new HostResolver(group.next());
  private final InetSocketAddress localAddress;

  /** Assigned before the bind, because a datagram can need a reply before the bind returns. */
  private final Channel channel = new EpollDatagramChannel();

  private final @Nullable DatagramAuthenticator authenticator;
  private volatile BiConsumer<Address, ByteBuffer> receiver = (_, _) -> {};

  private HeartbeatThread(Address address, AccessControl access) throws IOException {
    authenticator = access.createDatagramAuthenticator(this::sendDatagram, scheduler);
    localAddress = new InetSocketAddress(address.host(), address.port());
    ChannelFuture bindFuture =
        new Bootstrap()
            .group(group)
            .channelFactory(() -> channel)
            .option(ChannelOption.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
            .handler(new DatagramHandler())
            .bind(localAddress)
            .awaitUninterruptibly();
    if (!bindFuture.isSuccess()) {
      close();
      throw new IOException(
          "Cannot bind UDP address %s: %s".formatted(address, bindFuture.cause().getMessage()),
          bindFuture.cause());
    }
  }

  /** Starts the thread and binds UDP. Datagrams are dropped until {@link #setReceiver}. */
  public static HeartbeatThread start(Address address) throws IOException {
    return start(address, AccessControl.OPEN);
  }

  /** As {@link #start(Address)}; with credentials, datagrams are signed and verified. */
  public static HeartbeatThread start(Address address, AccessControl access) throws IOException {
    return new HeartbeatThread(address, access);
  }

  /** Sets what handles datagrams, on this thread. The buffer is valid only during the call. */
  public void setReceiver(BiConsumer<Address, ByteBuffer> receiver) {
    this.receiver = receiver;
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  public DatagramSender getSender() {
    DatagramSender socket = authenticator == null ? this::sendDatagram : authenticator;
    // A seed's name may stand for several nodes, of which any can be dead.
    return (destination, datagram) -> {
      for (InetAddress target : findTargets(destination)) {
        socket.send(new Address(target.getHostAddress(), destination.port()), datagram);
      }
    };
  }

  public KernelProbe getProbe() {
    return this::probeKernel;
  }

  /** Runs the tasks already submitted, closes the socket and waits for the thread to end. */
  @Override
  public void close() {
    // Shutdown closes channels before it runs queued tasks, which may still have to send.
    group.submit(() -> {}).awaitUninterruptibly();
    group.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
  }

  /** Returns the host's known addresses, except those of a family that this socket lacks. */
  private List<InetAddress> findTargets(Address address) {
    InetAddress source = localAddress.getAddress();
    return resolver.getKnownAddresses(address.host()).stream()
        .filter(target -> source.isAnyLocalAddress() || source.getClass() == target.getClass())
        .toList();
  }

  /** The host of {@code destination} is an IP address. */
  private void sendDatagram(Address destination, ByteBuffer datagram) {
    // Dropping when the socket is full bounds the queue; the protocol tolerates loss.
    if (channel.isWritable()) {
      var target =
          new InetSocketAddress(InetAddress.ofLiteral(destination.host()), destination.port());
      ByteBuf content = channel.alloc().ioBuffer(datagram.remaining()).writeBytes(datagram.slice());
      var _ = channel.writeAndFlush(new DatagramPacket(content, target));
    }
  }

  /** A host with several addresses accepts if any does, and refuses only if all do. */
  private void probeKernel(
      Address address, long timeoutNanos, Consumer<KernelProbe.Result> callback) {
    List<InetAddress> targets = findTargets(address);
    if (targets.isEmpty()) {
      scheduler.execute(() -> callback.accept(KernelProbe.Result.SILENT));
    }
    List<KernelProbe.Result> results = new ArrayList<>();
    for (InetAddress target : targets) {
      probeAddress(
          new InetSocketAddress(target, address.port()),
          timeoutNanos,
          result -> {
            results.add(result);
            if (results.size() == targets.size()) {
              callback.accept(Collections.min(results, RESULT_PRECEDENCE));
            }
          });
    }
  }

  private void probeAddress(
      InetSocketAddress target, long timeoutNanos, Consumer<KernelProbe.Result> callback) {
    ChannelFuture future =
        new Bootstrap()
            .group(group)
            .channel(EpollSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) NANOSECONDS.toMillis(timeoutNanos))
            .handler(new ProbeHandler())
            .connect(target, new InetSocketAddress(localAddress.getAddress(), 0));
    var _ =
        future.addListener(
            _ -> {
              long delayNanos = future.isSuccess() ? timeoutNanos / PROBE_HOLD_DIVISOR : 0;
              scheduler.schedule(
                  delayNanos,
                  () -> {
                    KernelProbe.Result result = classifyResult(future);
                    var _ = future.channel().close();
                    callback.accept(result);
                  });
            });
  }

  private static KernelProbe.Result classifyResult(ChannelFuture future) {
    if (future.isSuccess()) {
      // A live node at its connection limit closes too, so this is no refusal.
      return future.channel().isActive() ? KernelProbe.Result.ACCEPTED : KernelProbe.Result.SILENT;
    }
    // Netty reports most errors as ConnectException, local ones too; only its text has the errno.
    return String.valueOf(future.cause().getMessage()).contains(REFUSED_ERROR_TEXT)
        ? KernelProbe.Result.REFUSED
        : KernelProbe.Result.SILENT;
  }

  private static final class ProbeHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable reset) {
      var _ = context.close();
    }
  }

  private final class DatagramHandler extends SimpleChannelInboundHandler<DatagramPacket> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
      InetSocketAddress sender = packet.sender();
      var source = new Address(sender.getAddress().getHostAddress(), sender.getPort());
      ByteBuffer datagram = packet.content().nioBuffer();
      ByteBuffer payload =
          authenticator == null ? datagram : authenticator.unwrap(source, datagram);
      if (payload != null) {
        receiver.accept(source, payload);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (cause instanceof IOException) {
        LOG.warn("Cannot receive a datagram on {}: {}", localAddress, cause.getMessage());
      } else {
        NettyScheduler.reportUncaught(cause);
      }
    }
  }
}
